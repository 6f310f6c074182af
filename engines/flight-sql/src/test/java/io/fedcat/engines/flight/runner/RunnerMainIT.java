package io.fedcat.engines.flight.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.engines.duckdb.CopySharing;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.flight.arrow.ArrowMemory;
import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.flight.link.Setup;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RunnerMainIT {
    /** Standard input stays open, as it does for a moment when a killed server's socket is reset first. */
    @Test
    @Timeout(value = 5, unit = MINUTES)
    void aRunnerOutlivesSigtermAndDeletesItsDirectoryWhenItFails(@TempDir Path dir)
            throws IOException, InterruptedException {
        Path own = Files.createDirectory(dir.resolve("runner"));
        Setup setup = new Setup(
                List.of(),
                1,
                null,
                List.of(dir.toString()),
                SqlOptions.forThreads(1),
                SqlOptions.forThreads(1),
                1,
                1,
                CopySharing.Room.in(Files.createDirectory(dir.resolve("copies")), 1));
        try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            Path socket = dir.resolve("s");
            server.bind(UnixDomainSocketAddress.of(socket));
            Process runner = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            ArrowMemory.JVM_OPTION,
                            "-Djava.io.tmpdir=" + own,
                            "-cp",
                            System.getProperty("java.class.path"),
                            RunnerMain.class.getName(),
                            own.toString(),
                            socket.toString())
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.DISCARD)
                    .start();
            try {
                runner.getOutputStream().write((setup.line() + "\n").getBytes(UTF_8));
                runner.getOutputStream().flush();
                Link link = new Link(server.accept());
                link.readLength();
                link.readEnding();

                runner.toHandle().destroy();
                link.write(new Request("no such method", Map.of(), List.of()));

                assertThat(runner.waitFor()).isEqualTo(1);
                assertThat(own).doesNotExist();
                link.close();
            } finally {
                runner.destroyForcibly();
            }
        }
    }
}
