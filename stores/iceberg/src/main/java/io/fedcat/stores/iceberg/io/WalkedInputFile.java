package io.fedcat.stores.iceberg.io;

import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.NoPermissionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/** A local file that is reached without following links. Iceberg's own opens a file by its name. */
record WalkedInputFile(Path path) implements InputFile {
    @Override
    public long getLength() {
        return DiskFiles.size(path);
    }

    @Override
    public SeekableInputStream newStream() {
        try {
            return new ChannelStream(DiskFiles.open(path, StandardOpenOption.READ));
        } catch (NoSuchFileException e) {
            throw new NotFoundException(e, "Failed to read file: %s", path);
        } catch (AccessDeniedException e) {
            throw new NoPermissionException(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public String location() {
        return path.toString();
    }

    @Override
    public boolean exists() {
        return DiskFiles.exists(path);
    }

    private static final class ChannelStream extends SeekableInputStream {
        private final FileChannel channel;
        private long position;

        ChannelStream(FileChannel channel) {
            this.channel = channel;
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public void seek(long newPosition) {
            position = newPosition;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int count = channel.read(ByteBuffer.wrap(bytes, offset, length), position);
            position += Math.max(0, count);
            return count;
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
