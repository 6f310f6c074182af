package io.fedcat.stores.iceberg;

import io.fedcat.stores.error.MissingDataException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.apache.iceberg.io.FileIO;

/** One CRC-32C over several of Iceberg's metadata files, which have no checksums of their own. */
final class MetadataChecksum {
    private MetadataChecksum() {}

    /** The files are read in parallel. */
    static int ofFiles(FileIO io, List<String> paths) {
        return combined(
                paths.parallelStream().mapToInt(path -> of(read(io, path))).toArray());
    }

    static int combined(int... checksums) {
        ByteBuffer all = ByteBuffer.allocate(Integer.BYTES * checksums.length);
        all.asIntBuffer().put(checksums);
        return of(all.array());
    }

    static int of(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    static byte[] read(FileIO io, String path) {
        try (InputStream in = io.newInputFile(path).newStream()) {
            return in.readAllBytes();
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new MissingDataException("could not read " + path, e);
        }
    }
}
