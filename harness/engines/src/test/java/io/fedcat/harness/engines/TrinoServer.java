package io.fedcat.harness.engines;

import io.fedcat.data.disk.Disk;
import io.fedcat.local.Exits;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.net.Port;
import io.fedcat.stores.location.AllowedLocations;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A coordinator that scans nothing, and two workers, each with other {@link HostSettings}. The packaged plugin is all that
 * any of them has of fedcat.
 */
final class TrinoServer implements AutoCloseable {
    static final Optional<Path> JDK =
            Optional.ofNullable(System.getenv("JAVA25_HOME")).map(Path::of);

    private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();
    private static final Path LIB = ROOT.resolve("harness/trino/target/lib");

    private static final List<HostSettings> HOSTS =
            List.of(HostSettings.NEW_YORK, HostSettings.TURKISH_ON_LORD_HOWE, HostSettings.NO_LOCALE);

    private record Node(Port port, Process process) {}

    private final Path home;
    private final List<Node> nodes = new ArrayList<>();

    /** Returns before they serve. */
    TrinoServer(LocalCluster catalog, Path storeSettings, Path home) throws IOException {
        this.home = home;
        unzip(ROOT.resolve("engines/trino/target/fedcat-trino.zip"), Files.createDirectories(home.resolve("plugin")));
        if (Files.exists(LIB.resolve("trino-hive-483.jar"))) {
            installHive(home.resolve("plugin/hive"));
        }
        write(home.resolve("etc/catalog/fedcat.properties"), """
                connector.name=fedcat
                fedcat.url=%s
                fedcat.stores-file=%s
                fedcat.negative-zero=allow
                """.formatted(catalog.catalogUrl(), storeSettings));
        // The tests compare the sign of zero too, so only this one has the default settings.
        write(home.resolve("etc/catalog/strict.properties"), """
                connector.name=fedcat
                fedcat.url=%s
                fedcat.stores-file=%s
                """.formatted(catalog.catalogUrl(), storeSettings));
        for (int i = 0; i < 3; i++) {
            catalog.own(start(i).toHandle());
        }
    }

    String jdbcUrl() {
        return "jdbc:trino://%s:%d?user=test&timezone=UTC"
                .formatted(Port.HOST, nodes.get(0).port.number());
    }

    List<Process> workers() {
        return nodes.stream().skip(1).map(Node::process).toList();
    }

    /** The log of a node that has ended, if one has. */
    Optional<String> failure() throws IOException {
        for (int i = 0; i < nodes.size(); i++) {
            if (!nodes.get(i).process.isAlive()) {
                return Optional.of(Files.readString(home.resolve(i + ".log")));
            }
        }
        return Optional.empty();
    }

    @Override
    public void close() {
        for (Node node : nodes) {
            Exits.kill(node.process);
            node.port.close();
        }
    }

    private Process start(int index) throws IOException {
        Port port = Port.reserveAny();
        Port coordinator = index == 0 ? port : nodes.get(0).port;
        String role = index == 0
                ? "node-scheduler.include-coordinator=false"
                : "coordinator=false\ntask.max-worker-threads=2";
        Path config = write(home.resolve("etc/" + index + ".properties"), """
                node.environment=test
                node.id=node%d
                node.bind-ip=127.0.0.1
                node.internal-address=127.0.0.1
                http-server.http.port=%d
                http-server.log.enabled=false
                discovery.uri=http://127.0.0.1:%d
                catalog.management=dynamic
                task.concurrency=2
                %s
                """.formatted(
                        index, port.number(), coordinator.number(), role));
        ProcessBuilder builder = new ProcessBuilder(
                        JDK.orElseThrow().resolve("bin/java").toString(),
                        "-Xmx2g",
                        "-XX:ActiveProcessorCount=4",
                        "--add-modules=jdk.incubator.vector",
                        "--enable-native-access=ALL-UNNAMED",
                        "-Djava.io.tmpdir=" + home,
                        "-Dconfig=" + config,
                        "-cp",
                        LIB + "/*",
                        ROOT.resolve("harness/trino/Start.java").toString())
                .directory(home.toFile())
                .redirectErrorStream(true)
                .redirectOutput(home.resolve(index + ".log").toFile());
        builder.environment().put(AllowedLocations.VARIABLE, "*");
        Process process = HOSTS.get(index).applyTo(builder).start();
        nodes.add(new Node(port, process));
        return process;
    }

    /** Maven has its jars, but not the plugin that they make. */
    private static void installHive(Path plugin) throws IOException {
        write(plugin.resolve("services/META-INF/services/io.trino.spi.Plugin"), "io.trino.plugin.hive.HivePlugin");
        for (Path jar : Disk.list(LIB)) {
            Files.createSymbolicLink(plugin.resolve(jar.getFileName()), jar);
        }
    }

    private static void unzip(Path archive, Path into) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive);
                Stream<Path> entries = Files.walk(zip.getPath(""))) {
            for (Path entry : entries.skip(1).toList()) {
                Files.copy(entry, into.resolve(entry.toString()));
            }
        }
    }

    private static Path write(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }
}
