package io.fedcat.stores.iceberg.metadata;

import io.fedcat.data.error.MissingDataException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;

/** One CRC-32C over several of Iceberg's metadata files, which have no checksums of their own. */
public final class MetadataChecksum {
    private MetadataChecksum() {}

    /** The files are read in parallel. */
    public static int ofFiles(FileIO io, List<String> paths) {
        return combined(
                paths.parallelStream().mapToInt(path -> ofFile(io, path)).toArray());
    }

    static int combined(int... checksums) {
        ByteBuffer all = ByteBuffer.allocate(Integer.BYTES * checksums.length);
        all.asIntBuffer().put(checksums);
        return of(all.array());
    }

    public static int of(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }

    static int ofFile(FileIO io, String path) {
        return ofFile(path, () -> io.newInputFile(path));
    }

    public static int ofFile(String path, Supplier<InputFile> file) {
        try (CheckedInputStream in = new CheckedInputStream(file.get().newStream(), new CRC32C())) {
            in.transferTo(OutputStream.nullOutputStream());
            return (int) in.getChecksum().getValue();
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw MissingDataException.unlessOutOfReach("could not read " + path, e);
        }
    }
}
