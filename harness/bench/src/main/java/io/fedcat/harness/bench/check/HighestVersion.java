package io.fedcat.harness.bench.check;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The highest version that has been acknowledged or served to anyone. Any thread may use it. */
public final class HighestVersion {
    private static final VarHandle LONG = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

    private final ByteBuffer memory;

    private HighestVersion(ByteBuffer memory) {
        this.memory = memory;
    }

    public static HighestVersion ofThisProcess() {
        return new HighestVersion(ByteBuffer.allocateDirect(2 * Long.BYTES).alignedSlice(Long.BYTES));
    }

    /** All the processes that name the file have the same one, with no delay. */
    public static HighestVersion sharedThrough(Path file) {
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            return new HighestVersion(channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long get() {
        return (long) LONG.getVolatile(memory, 0);
    }

    public void raiseTo(long version) {
        long known = get();
        while (known < version && !LONG.compareAndSet(memory, 0, known, version)) {
            known = get();
        }
    }
}
