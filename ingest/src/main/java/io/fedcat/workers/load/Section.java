package io.fedcat.workers.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.disk.FileRange;
import io.fedcat.data.util.Sha256;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * Consecutive pieces of a file, which are saved together. All but the largest files are one section.
 *
 * @param content a digest of the file's bytes up to its end. It is the same in every release.
 */
record Section(LoadedFile file, List<LoadedFile.Piece> pieces, String content, boolean isLast) {
    static final long WEIGHT = 512 << 20;

    private static final int BLOCK_BYTES = 4 << 20;
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int DIGEST_BYTES = 12;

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
                sections.add(new Section(file, List.copyOf(pieces), digest, isLast));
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

    static String digestOf(String text) {
        MessageDigest all = Sha256.create();
        all.update(text.getBytes(UTF_8));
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
