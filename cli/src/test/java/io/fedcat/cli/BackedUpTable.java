package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.awaitility.Awaitility.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** A table on local stores, as the command shows it in one cluster. */
record BackedUpTable(LocalCluster cluster, Path dir, String name) {
    /** The same stores, in a restored cluster. */
    BackedUpTable in(LocalCluster restored) {
        return new BackedUpTable(restored, dir, name);
    }

    BackedUpTable create() {
        String definition = """
                table: %s
                columns: [{name: id, type: long, key: true}, {name: size, type: long}]
                sources:
                  - {name: log, kind: log, lanes: 1, location: "%s"}
                  - {name: rows, kind: rows, lanes: 1, location: "%s"}
                  - {name: files, kind: files, location: "%s"}
                """.formatted(name, place("log"), place("rows"), place("files"));
        run("table create -f", write("table.yaml", definition)).text();
        return this;
    }

    Path place(String store) {
        return dir.resolve(name).resolve(store);
    }

    void ingest(int from, int to) {
        run(
                        "ingest TABLE",
                        write(
                                "rows.csv",
                                IntStream.range(from, to)
                                        .mapToObj(id -> id + "\n")
                                        .collect(joining("", "id\n", ""))))
                .text();
    }

    void move(String from, String to) {
        run("mover TABLE --once --from %s --to %s --leave 0s".formatted(from, to))
                .text();
    }

    void outwaitRetention() {
        try (FedcatClient client = FedcatClient.connect(cluster.catalogUrl())) {
            long version = client.clock().join().version();
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> client.clock().join().horizon() >= version);
        }
    }

    List<String> ids() {
        return run("sql --csv", "SELECT id FROM %s ORDER BY id".formatted(name))
                .text()
                .lines()
                .skip(1)
                .toList();
    }

    double metric(String metric) throws IOException {
        try (InputStream metrics =
                cluster.node(0).url().resolve("/metrics").toURL().openStream()) {
            return new String(metrics.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> line.startsWith(metric + " "))
                    .mapToDouble(line -> Double.parseDouble(line.substring(metric.length())))
                    .findAny()
                    .orElseThrow();
        }
    }

    Path write(String file, String text) {
        try {
            return Files.writeString(dir.resolve(file), text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The word TABLE stands for its name. */
    Run run(String line, Object... more) {
        return Run.of("--catalog " + cluster.catalogUrl() + " " + line.replace("TABLE", name), more);
    }
}
