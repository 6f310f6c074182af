package io.fedcat.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.local.Directories;
import io.fedcat.local.Exits;
import io.fedcat.local.Jvm;
import io.fedcat.local.Keyring;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.local.net.Port;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.awaitility.core.ConditionFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands, used as a script would use them: by what they print, and by pids and directories. */
class ClusterCommandsIT {
    private static final Path EXAMPLE = Path.of("..", "examples", "shipment_events.yaml");

    @TempDir
    Path dir;

    private @Nullable LocalCluster founded;
    private String urls = "";

    @AfterEach
    void stopWhatIsLeft() {
        if (LocalCluster.existsIn(dir)) {
            LocalCluster.open(dir).close();
        }
        if (founded != null) {
            founded.close();
        }
    }

    @Test
    void aNewClusterServesAsSoonAsItIsUp() {
        String exported = Run.of("cluster up --nodes 1 --replicas 0 --retention 20m --dir", dir)
                .text();

        JsonNode node = status().at("/nodes/0");
        assertThat(node.fieldNames()).toIterable().contains("name", "url", "pid", "role", "data_dir");
        assertThat(roles()).containsExactly("leader");
        urls = node.get("url").asText();
        assertThat(exported).endsWith("export FEDCAT_URL=" + urls + "\n");
        assertThat(fedcat("clock").text()).contains("20m");
    }

    @Test
    void aClusterOutlivesAnErasedDiskAndARestart() {
        up();
        fedcat("table create --no-check -f", EXAMPLE).text();
        JsonNode victim = status().at("/nodes/1");

        ProcessHandle.of(victim.get("pid").asLong()).orElseThrow().destroyForcibly();
        patiently().until(() -> roles().get(1).equals("down"));
        assertThat(fedcat("cluster status").text()).contains("n2 down");
        Directories.delete(Path.of(victim.get("data_dir").asText()));
        Run.of("cluster start-node n2 --dir", dir).text();
        patiently().until(() -> status().at("/nodes/1/version").asLong() == 1);

        long running = status().at("/nodes/1/pid").asLong();
        assertThat(Run.of("cluster start-node n2 --json --dir", dir)
                        .json()
                        .get("pid")
                        .asLong())
                .isNotEqualTo(running);

        Run.of("cluster down --dir", dir).text();
        assertThat(roles()).containsExactly("down", "down", "down");
        fedcat("table list --timeout 200ms").assertFailed(ExitCode.UNAVAILABLE, "unavailable");
        Run.of("cluster up --nodes 5 --dir", dir).assertFailed(ExitCode.USAGE, "--nodes");
        Run.of("cluster up --dir", dir).text();
        assertThat(fedcat("table list").text()).contains("tidewater.shipment_events");
    }

    @Test
    void aRebootedMajorityWaitsUntilVouchedForAndThenReplacesItsLostVoter() {
        up();
        fedcat("table create --no-check -f", EXAMPLE).text();
        Run.of("cluster down --dir", dir).text();
        Run.of("cluster start-node n1 --dir", dir).text();
        Run.of("cluster start-node n2 --dir", dir).text();

        patiently()
                .untilAsserted(() -> assertThat(
                                status().findValuesAsText("waiting_for").subList(0, 2))
                        .allMatch(reason -> reason.contains("[n3]")));
        assertThat(fedcat("node status n1").text()).contains("role closed", "[n3]");
        assertThat(fedcat("cluster status").text()).contains("n1 waits for: answers from");
        fedcat("node vouch n1 --yes").text();
        Run.of("node vouch --yes", status().at("/nodes/1/url").asText()).text();
        assertThat(fedcat("table list --timeout 1m").text()).contains("tidewater.shipment_events");

        String member = Run.of("cluster add-node --json --dir", dir)
                .json()
                .get("member")
                .asText();
        fedcat("voter replace n9 " + member).assertFailed(ExitCode.REFUSED, "n9");
        fedcat("voter replace n3 " + member).text();
        assertThat(fedcat("voter list").text()).contains("n1", "n2", member).doesNotContain("n3");

        assertThat(fedcat("voter remove n4").text()).doesNotContain(member);
        assertThat(fedcat("voter add " + member).text()).contains(member);
        assertThat(fedcat("node snapshot n1").text()).contains("version 1");
    }

    @Test
    void aServerRunsFromAConfigFileOnceFounded() throws IOException {
        try (Port http = Port.reserveAny();
                Port peer = Port.reserveAny()) {
            Path config = Files.writeString(
                    dir.resolve("node.yaml"), """
                    cluster: by-hand
                    member: solo@127.0.0.1:%d:%d
                    data_dir: %s
                    witness_dir: %s
                    """.formatted(http.number(), peer.number(), dir.resolve("data"), dir));
            Run.of("cluster found --config", config).text();
            Run.of("cluster found --config", config).assertFailed(ExitCode.FAILED, "Founding happens once");
            Run.of("cluster up --base-port " + http.number() + " --dir", dir).assertFailed(ExitCode.FAILED, "in use");

            ProcessBuilder command =
                    new ProcessBuilder(Jvm.command(List.of(), Fedcat.class, "server", "--config", config.toString()));
            Process server = command.redirectError(dir.resolve("log").toFile()).start();
            try {
                urls = "http://127.0.0.1:" + http.number();
                assertThat(fedcat("voter list --timeout 1m").text()).contains("solo leader");
            } finally {
                Exits.kill(server);
            }
        }
    }

    @Test
    void aSecuredServerRunsFromAPipe() throws IOException {
        try (LocalCluster cluster = LocalCluster.in(dir).nodes(1).secured().found()) {
            LocalNode node = cluster.node(0);
            Process server = new ProcessBuilder(
                            Jvm.command(List.of(), Fedcat.class, "server", "--config", "/dev/stdin"))
                    .redirectError(dir.resolve("log").toFile())
                    .start();
            try {
                try (OutputStream pipe = server.getOutputStream()) {
                    Files.copy(node.configFile(), pipe);
                }
                Keyring keys = cluster.keyring().orElseThrow();
                urls = cluster.catalogUrl();
                assertThat(fedcat(
                                        "voter list --timeout 1m --ca-file",
                                        keys.authority(),
                                        "--credential-file",
                                        keys.operatorSecret())
                                .text())
                        .contains("leader");
            } finally {
                Exits.kill(server);
            }
        }
    }

    /** Founded here, so that its ports stay reserved while it is down and other tests run. */
    private void up() {
        founded = LocalCluster.in(dir).heap("256m").detached().found();
        urls = founded.catalogUrl();
        Run.of("cluster up --dir", dir).text();
    }

    private JsonNode status() {
        return Run.of("cluster status --json --dir", dir).json();
    }

    private List<String> roles() {
        return status().findValuesAsText("role");
    }

    private Run fedcat(String line, Object... more) {
        return Run.of("--catalog " + urls + " " + line, more);
    }

    private static ConditionFactory patiently() {
        return await().atMost(Duration.ofSeconds(90));
    }
}
