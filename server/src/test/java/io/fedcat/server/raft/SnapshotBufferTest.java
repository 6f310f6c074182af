package io.fedcat.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.storage.io.LocalDirReader;
import com.alipay.sofa.jraft.util.ByteBufferCollector;
import com.sun.management.ThreadMXBean;
import io.fedcat.server.runtime.FreshJvm;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The library reads its buffer's size once, when it is first used. So this test needs a JVM that no other has used. */
class SnapshotBufferTest {
    private static final int PIECE = RaftNode.BYTES_PER_MESSAGE;

    /** Left to itself, the library allocates and copies half a gigabyte for each piece, and so sends 6 MB a second. */
    @Test
    void aPieceOfASnapshotIsReadWithoutGrowingABuffer(@TempDir Path directory) throws Exception {
        FreshJvm.run(List.of("-XX:TieredStopAtLevel=1"), getClass(), directory.toString());
    }

    public static void main(String[] arguments) throws Exception {
        // The library's threads would keep this JVM alive.
        Thread.currentThread().setUncaughtExceptionHandler((thread, e) -> {
            System.err.println(e);
            System.exit(1);
        });
        Path directory = Path.of(arguments[0]);
        Files.write(directory.resolve("large"), new byte[2 * PIECE]);
        new Group(directory, 1, 1000).last().start(0);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        int read = new LocalDirReader(directory.toString()).readFile(ByteBufferCollector.allocate(), "large", 0, PIECE);

        long allocated = threads.getCurrentThreadAllocatedBytes() - before;
        assertThat(read).isEqualTo(PIECE);
        assertThat(allocated).as("bytes allocated").isLessThan(4L * PIECE);
        System.exit(0);
    }
}
