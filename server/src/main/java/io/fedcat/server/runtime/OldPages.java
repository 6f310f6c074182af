package io.fedcat.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.management.ManagementFactory;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the kernel supply the pages that the old generation is about to grow into. Otherwise the collector touches them
 * first, while the node stands still, and that is over half of a pause.
 *
 * <p>G1 gives the old generation the lowest free regions, so those pages lie just above as many bytes as it holds now.
 * Asking for a page changes nothing in it, so a wrong guess can only waste memory.
 */
public final class OldPages {
    private static final Logger LOG = LoggerFactory.getLogger(OldPages.class);
    private static final long CHECK_MS = 100;

    /** A huge page. Others who change the process's mappings wait while one is fetched. */
    private static final long STEP_BYTES = 2 << 20;

    /** A large catalog promotes more at a time, so it is a share of the old generation besides. */
    private static final long AHEAD_BYTES = 16 << 20;

    private static final int AHEAD_SHARE = 32;

    /** Linux 5.14 and later know it. */
    private static final int MADV_POPULATE_WRITE = 23;

    private static final Pattern G1_RANGE = Pattern.compile("garbage-first heap.*\\[0x(\\p{XDigit}+), ");

    private interface C extends Library {
        C LIBRARY = Native.load(Platform.C_LIBRARY_NAME, C.class);

        int madvise(long address, long bytes, int advice);
    }

    private final long heapAddress;
    private long suppliedBytes;

    private OldPages(long heapAddress) {
        this.heapAddress = heapAddress;
    }

    public static void supplyAhead() {
        if (!Platform.isLinux() || !Platform.is64Bit()) {
            return;
        }
        ScheduledExecutorService thread =
                Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-old-pages", true));
        thread.execute(() -> addressOfG1Heap()
                .ifPresent(address ->
                        thread.scheduleWithFixedDelay(new OldPages(address)::supply, 0, CHECK_MS, MILLISECONDS)));
    }

    private void supply() {
        long used = OldHeap.OF_THIS_PROCESS.usedBytes();
        long wanted = (used + AHEAD_BYTES + used / AHEAD_SHARE) / STEP_BYTES * STEP_BYTES;
        // After a collection of the old generation, G1 may have given pages back.
        suppliedBytes = Math.min(suppliedBytes, wanted);
        // It fails, and does no harm, for a region that G1 has not committed.
        for (; suppliedBytes < wanted; suppliedBytes += STEP_BYTES) {
            C.LIBRARY.madvise(heapAddress + suppliedBytes, STEP_BYTES, MADV_POPULATE_WRITE);
        }
    }

    /** Empty under another collector. */
    static OptionalLong addressOfG1Heap() {
        try {
            Object info = ManagementFactory.getPlatformMBeanServer()
                    .invoke(new ObjectName("com.sun.management:type=DiagnosticCommand"), "gcHeapInfo", null, null);
            Matcher range = G1_RANGE.matcher(String.valueOf(info));
            return range.find() ? OptionalLong.of(Long.parseUnsignedLong(range.group(1), 16)) : OptionalLong.empty();
        } catch (JMException e) {
            LOG.info("This JVM does not say where its heap is, so its pauses may be longer: {}", e.toString());
            return OptionalLong.empty();
        }
    }
}
