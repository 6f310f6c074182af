package io.fedcat.server.storage;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.runtime.Halt;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Generations} on this node's disk. They only rise, and change only when a member reboots or moves. */
public final class GenerationStore {
    private static final String FILE = "generations";
    private static final Logger LOG = LoggerFactory.getLogger(GenerationStore.class);

    /** A read replica's certificate proves only a name, under which a thief could otherwise announce addresses without end. */
    static final int MAX_ADDRESSES_OF_A_NAME = 100;

    private final Consumer<Generations> durableWrite;
    private final Executor writer;
    private volatile Generations stored;
    private boolean warned;

    /** @param writer runs one write at a time, so that no caller waits for the disk */
    public GenerationStore(Generations stored, Consumer<Generations> durableWrite, Executor writer) {
        this.stored = stored;
        this.durableWrite = durableWrite;
        this.writer = writer;
    }

    public static GenerationStore in(Path directory) throws IOException {
        Path file = directory.resolve(FILE);
        return new GenerationStore(
                Files.exists(file) ? read(file) : Generations.NONE,
                generations -> write(file, generations),
                Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-generations", true)));
    }

    /** Shows only what is durable. */
    public Generations stored() {
        return stored;
    }

    /** Completes once the disk holds at least these generations. It is complete on return if they are not news. */
    public CompletableFuture<Void> record(Generations heard) {
        return stored.covers(heard)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(() -> store(heard), writer);
    }

    /** Likewise, for what any node says of itself. It fails if that node's name has had too many addresses. */
    public CompletableFuture<Void> recordAnnounced(Member member, long generation) {
        Generations announced = Generations.of(member, generation);
        return stored.covers(announced)
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(
                        () -> {
                            requireRoomFor(member);
                            store(announced);
                        },
                        writer);
    }

    private void requireRoomFor(Member member) {
        if (stored.get(member) == 0 && stored.namesakesOf(member) >= MAX_ADDRESSES_OF_A_NAME) {
            CatalogException refusal = ErrorCode.BAD_MEMBERSHIP.exception(
                    "expected a name that has had fewer than %s addresses; found %s. Give that node another name",
                    MAX_ADDRESSES_OF_A_NAME, member);
            if (!warned) {
                warned = true;
                LOG.warn("A node cannot join: {}", refusal.getMessage());
            }
            throw refusal;
        }
    }

    private void store(Generations heard) {
        if (!stored.covers(heard)) {
            Generations merged = stored.merge(heard);
            durableWrite.accept(merged);
            stored = merged;
        }
    }

    private static Generations read(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int length = bytes.length - Integer.BYTES;
        if (length < 0 || ByteBuffer.wrap(bytes).getInt(length) != checksum(bytes, length)) {
            throw Halt.because(file + " is damaged", null);
        }
        return Generations.read(new ByteReader(bytes));
    }

    private static void write(Path file, Generations generations) {
        byte[] table = generations.write(new ByteWriter()).toArray();
        byte[] bytes = Arrays.copyOf(table, table.length + Integer.BYTES);
        ByteBuffer.wrap(bytes).putInt(table.length, checksum(bytes, table.length));
        try {
            DataDirectory.replace(file, bytes);
        } catch (IOException e) {
            throw Halt.because(file + " cannot be written", e);
        }
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
