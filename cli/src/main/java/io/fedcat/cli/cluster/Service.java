package io.fedcat.cli.cluster;

import io.fedcat.local.Keyring;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalService;
import io.fedcat.local.net.Port;
import io.fedcat.model.cluster.SecurityConfig;
import io.fedcat.stores.location.AllowedLocations;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The processes that {@code fedcat up} runs beside a local cluster. Each is another {@code fedcat} command. */
enum Service {
    WORKERS("workers", "-XX:+ExitOnOutOfMemoryError"),
    ICEBERG_REST("iceberg-rest", "-XX:+ExitOnOutOfMemoryError"),
    SQL_SERVER("sql-server", "--add-opens=java.base/java.nio=ALL-UNNAMED", "-XX:MaxNewSize=48m");

    private static final List<String> JVM_FLAGS = List.of(
            "-Xmx2g",
            "-Dfedcat.log=INFO",
            "--enable-native-access=ALL-UNNAMED",
            "-Dsun.misc.unsafe.memory.access=allow");

    private final String command;

    @SuppressWarnings("ImmutableEnumChecker") // It comes from List.of.
    private final List<String> jvmFlags;

    Service(String command, String... jvmFlags) {
        this.command = command;
        this.jvmFlags = List.of(jvmFlags);
    }

    String command() {
        return command;
    }

    LocalService in(LocalCluster cluster) {
        return new LocalService(cluster.dir(), command);
    }

    /** Starts those that are not running, side by side, and waits until all listen. */
    static void startAll(LocalCluster cluster, Class<?> main, Set<Service> services, boolean unconfined) {
        List<Port> reserved = new ArrayList<>();
        try {
            for (Service service : services) {
                if (service.in(cluster).process().isEmpty()) {
                    service.launch(cluster, main, reserved, unconfined);
                }
            }
            services.forEach(service -> service.in(cluster).awaitListening());
        } finally {
            reserved.forEach(Port::close);
        }
    }

    static void stopAll(LocalCluster cluster) {
        Stream.of(values()).parallel().forEach(service -> service.in(cluster).stop());
    }

    private void launch(LocalCluster cluster, Class<?> main, List<Port> reserved, boolean unconfined) {
        SecurityConfig security = cluster.node(0).config().security();
        URI url = switch (this) {
            case WORKERS -> null;
            case ICEBERG_REST -> reserve(cluster, security == null ? "http" : "https", 8181, reserved);
            case SQL_SERVER -> reserve(cluster, security == null ? "grpc" : "grpc+tls", 32010, reserved);
        };
        List<String> arguments = new ArrayList<>(List.of(command, "--catalog", cluster.catalogUrlWithoutOutsiders()));
        if (url != null) {
            arguments.addAll(
                    this == SQL_SERVER
                            ? List.of("--listen", url.getAuthority())
                            : List.of("--port", Integer.toString(url.getPort())));
        }
        if (url != null && security != null) {
            // A node's certificate names the same host, and the cluster's clients already trust it.
            arguments.addAll(List.of("--certificate", security.certificate(), "--private-key", security.privateKey()));
        }
        if (this == SQL_SERVER && unconfined) {
            arguments.add("--unconfined-runners");
        } else if (this == SQL_SERVER && security != null) {
            secretsOf(cluster).forEach(secret -> arguments.addAll(List.of("--hide", secret.toString())));
        }
        List<String> flags =
                Stream.concat(JVM_FLAGS.stream(), jvmFlags.stream()).toList();
        Map<String, String> environment =
                new HashMap<>(cluster.keyring().map(Keyring::environment).orElse(Map.of()));
        if (security != null) {
            environment.put(AllowedLocations.VARIABLE, LocationsFile.read(cluster));
            // If the file is empty, the shell's list for another cluster must not take its place.
            environment.put(
                    AllowedLocations.FILE_VARIABLE, LocationsFile.of(cluster).toString());
        }
        in(cluster).launch(flags, main, arguments, environment, url);
    }

    private static Stream<Path> secretsOf(LocalCluster cluster) {
        return Stream.concat(
                        cluster.keyring().stream().map(Keyring::dir),
                        cluster.nodes().stream()
                                .flatMap(node -> Stream.concat(
                                        Stream.of(node.dataDir()),
                                        Stream.ofNullable(node.config().backupDir())
                                                .map(Path::of))))
                .distinct();
    }

    /** The port that the service had before, or else its usual port, or else any. */
    private URI reserve(LocalCluster cluster, String scheme, int usualPort, List<Port> reserved) {
        Port port = Port.reserve(in(cluster).url().map(URI::getPort).orElse(usualPort))
                .orElseGet(Port::reserveAny);
        reserved.add(port);
        return URI.create(scheme + "://" + Port.HOST + ":" + port.number());
    }
}
