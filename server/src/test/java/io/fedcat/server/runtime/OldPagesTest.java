package io.fedcat.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.time.Duration;
import java.util.List;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class OldPagesTest {
    @Test
    void thePagesAboveTheOldGenerationAreSuppliedAndNoOthers() throws IOException, InterruptedException {
        assumeTrue(Version.parse(System.getProperty("os.version").split("[-+]", -1)[0])
                        .compareTo(Version.parse("5.14"))
                >= 0);

        FreshJvm.run(List.of("-XX:+UseG1GC", "-Xms512m", "-Xmx512m"), InAnUntouchedHeap.class);
    }

    static final class InAnUntouchedHeap {
        private static final int MIB = 1 << 20;

        private interface C extends Library {
            int mincore(long address, long bytes, byte[] resident);
        }

        private static final C LIBRARY = Native.load(Platform.C_LIBRARY_NAME, C.class);

        public static void main(String[] args) {
            long heap = OldPages.addressOfG1Heap().orElseThrow();
            byte[] tooLargeToBeYoung = new byte[100 * MIB];
            assertThat(isResident(heap + 116 * MIB)).isFalse();

            OldPages.supplyAhead();

            Awaitility.await().atMost(Duration.ofMinutes(1)).until(() -> isResident(heap + 116 * MIB));
            assertThat(isResident(heap + 160 * MIB)).isFalse();
            assertThat(tooLargeToBeYoung).isNotEmpty();
        }

        private static boolean isResident(long address) {
            byte[] resident = new byte[1];
            assertThat(LIBRARY.mincore(address, 1, resident)).isZero();
            return (resident[0] & 1) == 1;
        }
    }
}
