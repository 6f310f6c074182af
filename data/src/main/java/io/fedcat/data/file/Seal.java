package io.fedcat.data.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * The checksums of those bytes of a Parquet file that an engine reads and does not verify: the footer, and the headers of pages whose
 * content has a checksum of its own. They are a few of each ten thousand, so every query can afford to check them.
 */
public record Seal(long fileBytes, List<Stretch> stretches) {
    /** @param field the id of the column to which it belongs, or a negative number */
    public record Stretch(int field, long start, int length, int crc32c) {}

    public Seal {
        stretches = List.copyOf(stretches);
    }

    /** For an engine that will not read these fields. */
    public Seal without(Set<Integer> fields) {
        return new Seal(
                fileBytes,
                stretches.stream()
                        .filter(stretch -> !fields.contains(stretch.field()))
                        .toList());
    }

    /** @param buffer of any size */
    public boolean holdsFor(FileChannel file, ByteBuffer buffer) throws IOException {
        CRC32C found = new CRC32C();
        for (Stretch stretch : stretches) {
            found.reset();
            for (int done = 0; done < stretch.length(); done += buffer.limit()) {
                buffer.clear().limit(Math.min(buffer.capacity(), stretch.length() - done));
                if (file.read(buffer, stretch.start() + done) < 0) {
                    return false;
                }
                found.update(buffer.flip());
            }
            if ((int) found.getValue() != stretch.crc32c()) {
                return false;
            }
        }
        return file.size() == fileBytes;
    }
}
