package io.fedcat.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a JVM makes of a node's options, on the machines where its own choices did harm. */
class NodeOptionsTest {
    @Test
    void oneCoreDoesNotGetTheCollectorThatPausesForLongerThanAnElection(@TempDir Path directory) throws IOException {
        assertThat(flag("UseSerialGC", "-XX:ActiveProcessorCount=1", directory)).isEqualTo("false");
    }

    @Test
    void theYoungGenerationDoesNotGrowWithTheHeap(@TempDir Path directory) throws IOException {
        assertThat(Long.parseLong(flag("MaxNewSize", "-Xmx8g", directory))).isLessThanOrEqualTo(1L << 30);
    }

    private static String flag(String name, String machine, Path directory) throws IOException {
        Path options = Files.writeString(directory.resolve("options"), Jvm.nodeOptions());
        Process jvm = new ProcessBuilder(
                        Jvm.JAVA.toString(), "@" + options, machine, "-XX:+PrintFlagsFinal", "-version")
                .redirectErrorStream(true)
                .start();
        String flags = new String(jvm.getInputStream().readAllBytes(), UTF_8);
        Matcher value = Pattern.compile(" " + name + " += (\\w+)").matcher(flags);
        assertThat(value.find()).as(flags).isTrue();
        return value.group(1);
    }
}
