package io.fedcat.server.runtime;

import com.sun.jna.LastErrorException;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** A thread of this process as Linux knows it. What it asks of the scheduler needs no privilege. */
record LinuxThread(int id, String name) {
    private static final int MASK_BYTES = 128;

    // The C library has no functions for these two before 2.41. The layout is that of struct sched_attr.
    private static final int GET_ATTRIBUTES = Platform.isARM() ? 275 : 315;
    private static final int SET_ATTRIBUTES = Platform.isARM() ? 274 : 314;
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int FLAGS_AT = 8;
    private static final int SLICE_AT = 24;
    private static final long NOT_INHERITED = 1;

    private interface C extends Library {
        C LIBRARY = Native.load(Platform.C_LIBRARY_NAME, C.class);

        long syscall(long number, long thread, byte[] attributes, long third, long fourth) throws LastErrorException;

        int sched_setaffinity(int thread, long bytes, byte[] mask) throws LastErrorException;
    }

    static boolean isSupported() {
        return Platform.isLinux() && Platform.is64Bit() && (Platform.isIntel() || Platform.isARM());
    }

    /** Linux keeps the first 15 characters of a name. */
    static List<LinuxThread> all() throws IOException {
        List<LinuxThread> threads = new ArrayList<>();
        try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
            for (Path task : tasks.toList()) {
                try {
                    threads.add(new LinuxThread(
                            Integer.parseInt(task.getFileName().toString()),
                            Files.readString(task.resolve("comm")).strip()));
                } catch (IOException e) {
                    // It has just ended.
                }
            }
        }
        return threads;
    }

    /** How long it has had a core. It is 0 where the kernel does not count that. */
    long ranNanos() {
        return schedulerCount(0);
    }

    /** Likewise, how long it has been ready to run, but without a core. */
    long waitedNanos() {
        return schedulerCount(1);
    }

    private long schedulerCount(int place) {
        try {
            return Long.parseLong(Files.readString(Path.of("/proc/self/task/" + id + "/schedstat"))
                    .split(" ", -1)[place]);
        } catch (IOException notCounted) {
            return 0;
        }
    }

    void keepTo(BitSet cores) {
        C.LIBRARY.sched_setaffinity(id, MASK_BYTES, Arrays.copyOf(cores.toByteArray(), MASK_BYTES));
    }

    /** When it wakes, it goes before threads with longer slices. It gets no more time. Kernels before 6.12 ignore this. */
    void useSlice(Duration slice) {
        ByteBuffer attributes = ByteBuffer.allocate(ATTRIBUTES_BYTES).order(ByteOrder.nativeOrder());
        C.LIBRARY.syscall(GET_ATTRIBUTES, id, attributes.array(), ATTRIBUTES_BYTES, 0);
        attributes.putLong(FLAGS_AT, NOT_INHERITED).putLong(SLICE_AT, slice.toNanos());
        C.LIBRARY.syscall(SET_ATTRIBUTES, id, attributes.array(), 0, 0);
    }
}
