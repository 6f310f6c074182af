package io.fedcat.stores.iceberg.io;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.NoPermissionException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.stores.Outage;
import io.fedcat.stores.location.Location;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** The local disk as Iceberg sees an object store: a file is written once, and is durable when it has been closed. */
public final class LocalFileIO implements SupportsPrefixOperations {
    @Override
    public InputFile newInputFile(String location) {
        return input(path(location));
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return new NewFile(path(location));
    }

    @Override
    public void deleteFile(String location) {
        try {
            DiskFiles.deleteIfExists(path(location));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Lists the files of one directory, with the time at which each was last changed. */
    @Override
    public List<FileInfo> listPrefix(String directory) {
        try {
            return Disk.listFiles(path(directory)).stream()
                    .map(file -> new FileInfo(file.path().toString(), file.bytes(), file.modifiedAtMs()))
                    .toList();
        } catch (AccessDeniedException e) {
            throw new NoPermissionException(path(directory));
        } catch (IOException e) {
            throw new OutOfReachException("could not list " + directory, e);
        }
    }

    @Override
    public void deletePrefix(String directory) {
        listPrefix(directory).forEach(file -> deleteFile(file.location()));
    }

    private static InputFile input(Path path) {
        return new ReachedFile(
                Disk.isWalked(path) || DiskFiles.isDenied(path) ? new WalkedInputFile(path) : new PlainInputFile(path),
                new Outage());
    }

    private static Path path(String location) {
        return new Location(location).path();
    }

    private record NewFile(Path path) implements OutputFile {
        @Override
        public PositionOutputStream create() {
            try {
                return new SyncedStream(path);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Names are never used twice, so there is nothing to overwrite. */
        @Override
        public PositionOutputStream createOrOverwrite() {
            return create();
        }

        @Override
        public String location() {
            return path.toString();
        }

        @Override
        public InputFile toInputFile() {
            return input(path);
        }
    }

    private static final class SyncedStream extends PositionOutputStream {
        private final Path path;
        private final OutputStream out;
        private long position;
        private boolean synced;

        SyncedStream(Path path) throws IOException {
            this.path = path;
            this.out = new BufferedOutputStream(DiskFiles.newOutputStream(path, StandardOpenOption.CREATE_NEW));
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public void write(int oneByte) throws IOException {
            out.write(oneByte);
            position++;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
            position += length;
        }

        @Override
        public void close() throws IOException {
            if (!synced) {
                out.close();
                Disk.syncWithName(path);
                synced = true;
            }
        }
    }
}
