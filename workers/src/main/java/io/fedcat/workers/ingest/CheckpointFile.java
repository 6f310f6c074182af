package io.fedcat.workers.ingest;

import io.fedcat.model.codec.Json;
import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A file of {@link Checkpoint}s, one JSON line each, of which the last whole line counts. One process at a time holds it. */
final class CheckpointFile implements AutoCloseable {
    private final Path path;
    private final FileChannel channel;
    private @Nullable Checkpoint found;

    CheckpointFile(Path directory, String name) throws IOException {
        Disk.createDirectories(directory);
        path = directory.resolve(name);
        channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            lock();
            Disk.sync(directory);
            // Through this channel, since closing another one would release the lock.
            String text = new String(Channels.newInputStream(channel).readAllBytes(), StandardCharsets.ISO_8859_1);
            int end = text.lastIndexOf('\n') + 1;
            channel.truncate(end);
            if (end > 0) {
                String last = text.substring(text.lastIndexOf('\n', end - 2) + 1, end);
                found = Json.readReply(last.getBytes(StandardCharsets.ISO_8859_1), Checkpoint.class);
            }
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    Path path() {
        return path;
    }

    /** The last checkpoint of an earlier run. */
    Optional<Checkpoint> found() {
        return Optional.ofNullable(found);
    }

    /** Returns once the checkpoint is durable. */
    void append(Checkpoint checkpoint) {
        byte[] json = Json.write(checkpoint);
        ByteBuffer line =
                ByteBuffer.allocate(json.length + 1).put(json).put((byte) '\n').flip();
        try {
            while (line.hasRemaining()) {
                channel.write(line);
            }
            channel.force(true);
        } catch (IOException e) {
            throw new StoreException("could not write the checkpoint " + path, e);
        }
    }

    /** Forgets all checkpoints. */
    void clear() throws IOException {
        channel.truncate(0);
        channel.force(true);
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            if (channel.size() == 0) {
                Files.deleteIfExists(path);
            }
        }
    }

    private void lock() throws IOException {
        try {
            if (channel.tryLock() != null) {
                return;
            }
        } catch (OverlappingFileLockException heldInThisProcess) {
            // That is the same conflict.
        }
        throw new StoreException("an ingest of the same rows is still running, and holds " + path);
    }
}
