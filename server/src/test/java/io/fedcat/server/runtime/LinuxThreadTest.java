package io.fedcat.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class LinuxThreadTest {
    @Test
    void oneThreadIsKeptToOneCoreAndLetGoAgain() throws IOException {
        assumeTrue(LinuxThread.isSupported());
        int id = Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                .getFileName()
                .toString());
        LinuxThread self = LinuxThread.all().stream()
                .filter(thread -> thread.id() == id)
                .findAny()
                .orElseThrow();
        BitSet all = CpuLoad.allowedCores();
        String before = allowedCores();
        BitSet last = new BitSet();
        last.set(all.length() - 1);

        try {
            self.keepTo(last);
            assertThat(allowedCores()).isEqualTo(Integer.toString(all.length() - 1));
        } finally {
            self.keepTo(all);
        }

        assertThat(allowedCores()).isEqualTo(before);
    }

    private static String allowedCores() throws IOException {
        return Files.readString(Path.of("/proc/thread-self/status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1");
    }
}
