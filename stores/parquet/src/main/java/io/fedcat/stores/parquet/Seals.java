package io.fedcat.stores.parquet;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.file.Seal;
import io.fedcat.stores.parquet.Checksums.Part;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.Files;
import org.apache.parquet.format.Util;

/** Makes the {@link Seal} of a local copy of one of fedcat's files, from bytes that have just passed their {@link Checksums}. */
public final class Seals {
    private static final int MAX_HEADER_BYTES = 256;

    /** A Zstandard frame begins with this number, and then with a byte that says whether it has a checksum. */
    private static final int FRAME_MAGIC = 0x28B52FFD;

    private static final int HAS_CHECKSUM = 4;
    private static final int FRAME_START_BYTES = Integer.BYTES + 1;
    private static final int MAX_FRAME_HEADER_BYTES = 18;

    private interface Source {
        void read(long position, byte[] into, int offset, int count);
    }

    private Seals() {}

    /** For bytes that are being written at this place. */
    static Seal.Stretch stretchOf(long start, byte[] bytes) {
        return new Seal.Stretch(Checksums.EVERY_FIELD, start, bytes.length, Checksums.of(bytes, bytes.length));
    }

    /** The same, but only for their headers if they are pages. */
    static List<Seal.Stretch> headersOf(long start, byte[] bytes) {
        Source source = (at, into, offset, count) -> System.arraycopy(bytes, (int) (at - start), into, offset, count);
        return headersIn(source, new Part(Checksums.EVERY_FIELD, start, bytes.length, 0))
                .orElseGet(() -> List.of(stretchOf(start, bytes)));
    }

    /** Empty if the copy lacks one of these fields or is damaged, or if the file has none of fedcat's checksums. */
    public static Optional<Seal> of(Path copy, long bytes, List<FileField> fields) {
        if (copy.toFile().length() != bytes
                || Checksums.tailOf(copy.toString(), bytes).isEmpty()) {
            return Optional.empty();
        }
        try (CheckedFile file = CheckedFile.open(Files.localInput(copy.toFile()))) {
            List<Seal.Stretch> stretches = new ArrayList<>();
            Part before = null;
            for (Part part : file.partsOf(fields)) {
                // Reading a byte checks the whole part.
                file.read(part.start(), new byte[1], 0, Math.min(1, part.length()));
                boolean beginsAChunk = part.field() != Checksums.EVERY_FIELD
                        && (before == null || before.length() != Checksums.MAX_PART_BYTES);
                before = part;
                stretches.addAll((beginsAChunk ? headersIn(file::read, part) : Optional.<List<Seal.Stretch>>empty())
                        .orElseGet(() ->
                                List.of(new Seal.Stretch(part.field(), part.start(), part.length(), part.checksum()))));
            }
            return Optional.of(new Seal(bytes, stretches));
        } catch (MissingDataException absentOrDamaged) {
            return Optional.empty();
        }
    }

    /** Empty unless the part consists of whole pages, each a frame with a checksum. */
    private static Optional<List<Seal.Stretch>> headersIn(Source file, Part part) {
        List<Seal.Stretch> headers = new ArrayList<>();
        byte[] bytes = new byte[MAX_HEADER_BYTES];
        long end = part.start() + part.length();
        long at = part.start();
        while (at < end) {
            int count = (int) Math.min(bytes.length, end - at);
            file.read(at, bytes, 0, count);
            ByteArrayInputStream in = new ByteArrayInputStream(bytes, 0, count);
            int content;
            try {
                content = Util.readPageHeader(in).getCompressed_page_size();
            } catch (IOException longerHeader) {
                return Optional.empty();
            }
            int header = count - in.available();
            if (Math.min(in.available(), content) < FRAME_START_BYTES
                    || ByteBuffer.wrap(bytes).getInt(header) != FRAME_MAGIC
                    || (bytes[header + Integer.BYTES] & HAS_CHECKSUM) == 0) {
                return Optional.empty();
            }
            int length = Math.min(count, header + MAX_FRAME_HEADER_BYTES);
            headers.add(new Seal.Stretch(part.field(), at, length, Checksums.of(bytes, length)));
            at += (long) header + content;
        }
        return at == end ? Optional.of(headers) : Optional.empty();
    }
}
