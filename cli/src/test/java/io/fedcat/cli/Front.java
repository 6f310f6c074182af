package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.local.LocalCluster;
import io.fedcat.local.net.Port;
import java.io.IOException;
import java.time.Duration;

/** A {@code fedcat iceberg-rest} process, which can be killed and started again at the same address. */
final class Front implements AutoCloseable {
    private final Port port = Port.reserveAny();
    private final LocalCluster cluster;
    private final String options;
    private final String[] jvmFlags;
    private FedcatProcess process;

    Front(LocalCluster cluster, String options, String... jvmFlags) throws IOException {
        this.cluster = cluster;
        this.options = options;
        this.jvmFlags = jvmFlags;
        this.process = launch();
    }

    String url() {
        return (options.contains("--certificate") ? "https://" : "http://") + Port.HOST + ":" + port.number();
    }

    ProcessHandle handle() {
        return process.handle();
    }

    void killAndRestart() throws IOException {
        process.close();
        process = launch();
    }

    @Override
    public void close() {
        process.close();
        port.close();
    }

    private FedcatProcess launch() throws IOException {
        String line = "iceberg-rest --port " + port.number() + " " + options;
        FedcatProcess started = new FedcatProcess(cluster, line.strip(), jvmFlags);
        await().atMost(Duration.ofMinutes(2))
                .failFast(() -> assertThat(started.handle().isAlive())
                        .as(started.output())
                        .isTrue())
                .until(() -> started.output().contains(url()));
        return started;
    }
}
