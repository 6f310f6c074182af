package io.fedcat.workers.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.schema.Schema;
import io.fedcat.stores.Sha256;
import io.fedcat.stores.disk.FileRange;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Consecutive pieces of a file, which are saved together. All but the largest files are one section.
 *
 * @param digests by any of which it may have been loaded, and first that by which it will be. They are the same in every release.
 */
record Section(LoadedFile file, List<LoadedFile.Piece> pieces, List<String> digests, boolean isLast) {
    static final long WEIGHT = 512 << 20;

    private static final int BLOCK_BYTES = 4 << 20;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int DIGEST_BYTES = 12;

    /** Each has only a digest of the file's bytes up to its end, until it is {@linkplain #identified identified}. */
    static List<Section> of(LoadedFile file, long mostWeight) {
        List<Section> sections = new ArrayList<>();
        List<LoadedFile.Piece> pieces = new ArrayList<>();
        String digest = "";
        long start = 0;
        long weight = 0;
        for (int i = 0; i < file.extents().size(); i++) {
            pieces.add(new LoadedFile.Piece(file, i));
            weight += file.extents().get(i).weight();
            boolean isLast = i == file.extents().size() - 1;
            if (isLast || weight >= mostWeight) {
                long end = isLast
                        ? file.bytes()
                        : Math.max(start, file.extents().get(i).end());
                digest = digestOf(digest, file, start, end);
                sections.add(new Section(file, List.copyOf(pieces), List.of(digest), isLast));
                pieces.clear();
                start = end;
                weight = 0;
            }
        }
        return sections;
    }

    long weight() {
        return pieces.stream().mapToLong(LoadedFile.Piece::weight).sum();
    }

    /**
     * Gives a load's sections the digests of their rows: of their bytes, and of the directories that give them values. Another
     * directory may be renamed, so it must not count. Under an earlier schema any others may have given values, so those digests follow.
     * Equal files that are named together all count, as they would in any query of them.
     *
     * @param salt under another, the same rows are loaded once more
     */
    static List<Section> identified(List<Section> sections, Schema schema, String salt) {
        Map<String, Integer> copies = new HashMap<>();
        Map<String, Integer> earlierCopies = new HashMap<>();
        List<Section> identified = new ArrayList<>();
        for (Section section : sections) {
            StringBuilder now = new StringBuilder(section.digests.get(0));
            List<String> earlier = new ArrayList<>(section.digests);
            section.file.directoryValues().forEach((name, value) -> {
                String directory = "/" + name + value.map("="::concat).orElse("");
                now.append(schema.find(name).isPresent() ? directory : "");
                earlier.addAll(
                        earlier.stream().map(others -> others + directory).toList());
            });
            List<String> digests = new ArrayList<>(List.of(counted(now.toString(), copies, salt)));
            earlier.forEach(rows -> digests.add(counted(rows, earlierCopies, salt)));
            identified.add(new Section(section.file, section.pieces, digests, section.isLast));
        }
        return identified;
    }

    private static String counted(String rows, Map<String, Integer> copies, String salt) {
        MessageDigest all = Sha256.create();
        all.update((rows + "//" + copies.merge(rows, 1, Integer::sum) + salt).getBytes(UTF_8));
        return shortened(all);
    }

    private static String digestOf(String before, LoadedFile file, long start, long end) {
        MessageDigest all = Sha256.create();
        all.update(before.getBytes(UTF_8));
        LongStream.range(0, (end - start + BLOCK_BYTES - 1) / BLOCK_BYTES)
                .parallel()
                .map(block -> start + block * BLOCK_BYTES)
                .mapToObj(from -> file.naming(() -> digestOf(file.path(), from, Math.min(end, from + BLOCK_BYTES))))
                .toList()
                .forEach(all::update);
        return shortened(all);
    }

    /** Two checksums of different polynomials, and the length. Unlike SHA-256, the JVM has them at full speed from its start. */
    private static byte[] digestOf(Path path, long start, long end) throws IOException {
        CRC32 one = new CRC32();
        CRC32C other = new CRC32C();
        try (FileChannel file = FileChannel.open(path)) {
            InputStream in = new FileRange(file, start, end);
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int count = in.read(buffer); count > 0; count = in.read(buffer)) {
                one.update(buffer, 0, count);
                other.update(buffer, 0, count);
            }
        }
        return ByteBuffer.allocate(2 * Long.BYTES)
                .putInt((int) one.getValue())
                .putInt((int) other.getValue())
                .putLong(end - start)
                .array();
    }

    private static String shortened(MessageDigest digest) {
        return Base64.getEncoder().encodeToString(Arrays.copyOf(digest.digest(), DIGEST_BYTES));
    }
}
