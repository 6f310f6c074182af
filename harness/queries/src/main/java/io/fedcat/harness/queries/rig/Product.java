package io.fedcat.harness.queries.rig;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.local.Exits;
import io.fedcat.local.Patience;
import io.fedcat.local.Reaper;
import io.fedcat.local.net.Port;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** The build that is measured. It is run only through its command, so it may be another release. Its processes end with this JVM. */
public final class Product implements AutoCloseable {
    private static final int USUAL_PORT = 7400;

    /** The launcher of the build that this code is part of. */
    public static Path ownLauncher() {
        return Path.of(System.getProperty("fedcat.home", ""), "bin", "fedcat");
    }

    public record Node(String name, String url, long pid, boolean isLeader) {}

    private final Path launcher;
    private final Path dir;
    private final Path logs;
    private final Reaper reaper;
    private final Map<String, String> environment = new HashMap<>();
    private final Map<String, ProcessBuilder> services = new ConcurrentHashMap<>();
    private final Map<String, ProcessHandle> processes = new ConcurrentHashMap<>();

    public Product(Path launcher, Path dir, Path logs, Path storeSettings) throws IOException {
        this.launcher = launcher.toAbsolutePath();
        this.dir = dir;
        this.logs = Files.createDirectories(logs);
        this.reaper = new Reaper(dir.resolve("tmp").resolve("lib"));
        environment.put("FEDCAT_STORES_FILE", storeSettings.toString());
        environment.put("JAVA_TOOL_OPTIONS", "-Djava.io.tmpdir=" + Files.createDirectories(dir.resolve("tmp")));
    }

    /**
     * Returns the catalog's URLs.
     *
     * @param options further ones for {@code cluster up}
     */
    public String startCatalog(Duration retention, String... options) throws IOException {
        found(retention, options);
        String urls = String.join(",", nodes().stream().map(Node::url).toList());
        environment.put("FEDCAT_URL", urls);
        return urls;
    }

    /** The catalog's nodes that run now. */
    public List<Node> nodes() throws IOException {
        JsonNode status = new ObjectMapper().readTree(run("cluster", "status", "--dir", clusterDir(), "--json"));
        List<Node> nodes = StreamSupport.stream(status.get("nodes").spliterator(), false)
                .filter(node -> node.path("pid").asLong() > 0)
                .map(node -> new Node(
                        node.get("name").asText(),
                        node.get("url").asText(),
                        node.get("pid").asLong(),
                        node.get("role").asText().equals("leader")))
                .toList();
        nodes.forEach(node -> ProcessHandle.of(node.pid()).ifPresent(process -> watch(node.name(), process)));
        return nodes;
    }

    /** @param jvmOptions in which {@code NAME} stands for the service's name */
    public void startService(String name, String jvmOptions, String... arguments) throws IOException {
        startService(List.of(), name, jvmOptions, arguments);
    }

    /** @param wrapper the words of a command that then becomes the service */
    public void startService(List<String> wrapper, String name, String jvmOptions, String... arguments)
            throws IOException {
        ProcessBuilder command = command(arguments).redirectErrorStream(true).redirectOutput(log(name));
        command.command().addAll(0, wrapper);
        command.environment().put("FEDCAT_JAVA_OPTS", jvmOptions.replace("NAME", name));
        services.put(name, command);
        restart(name);
    }

    /** Starts another system's process, which ends with these. */
    public void startPeer(String name, List<String> command) throws IOException {
        services.put(name, new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log(name)));
        restart(name);
    }

    /** Starts a service or a node that has ended. */
    public void restart(String name) throws IOException {
        ProcessBuilder service = services.get(name);
        if (service == null) {
            run("cluster", "start-node", name, "--dir", clusterDir());
            nodes();
        } else {
            watch(name, service.start().toHandle());
        }
    }

    public ProcessHandle process(String name) {
        return Objects.requireNonNull(processes.get(name));
    }

    /** The nodes and the services, by name. */
    public Map<String, ProcessHandle> processes() {
        return Map.copyOf(processes);
    }

    /** Runs a command to its end, and returns its output. */
    public String run(String... arguments) throws IOException {
        Path out = Files.createTempFile(dir, "out", "");
        Path err = Files.createTempFile(dir, "err", "");
        Process process = command(arguments)
                .redirectOutput(out.toFile())
                .redirectError(err.toFile())
                .start();
        if (Exits.await(process) != 0) {
            throw new IOException("fedcat %s failed: %s".formatted(String.join(" ", arguments), Files.readString(err)));
        }
        return Files.readString(out);
    }

    @Override
    public void close() {
        List<ProcessHandle> all = processes.values().stream()
                .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
                .toList();
        all.forEach(ProcessHandle::destroyForcibly);
        Patience.until(Duration.ofSeconds(3), () -> all.stream().noneMatch(ProcessHandle::isAlive));
        reaper.close();
    }

    private void watch(String name, ProcessHandle process) {
        processes.put(name, process);
        reaper.watch(process);
    }

    private ProcessBuilder command(String... arguments) {
        List<String> words = new ArrayList<>(List.of(launcher.toString()));
        words.addAll(List.of(arguments));
        ProcessBuilder command = new ProcessBuilder(words).directory(dir.toFile());
        command.environment()
                .keySet()
                .removeAll(List.of("FEDCAT_JAVA_OPTS", "FEDCAT_URL", "FEDCAT_SQL_URL", "FEDCAT_CREDENTIAL_FILE"));
        command.environment().putAll(environment);
        return command;
    }

    private Redirect log(String name) {
        return Redirect.appendTo(logs.resolve(name + ".log").toFile());
    }

    private String clusterDir() {
        return dir.resolve("catalog").toString();
    }

    /** The usual port is held meanwhile, so that the command chooses others. */
    private void found(Duration retention, String... options) throws IOException {
        Optional<Port> usual = Port.reserve(USUAL_PORT);
        try {
            Stream<String> up =
                    Stream.of("cluster", "up", "--dir", clusterDir(), "--retention", retention.toSeconds() + "s");
            run(Stream.concat(up, Stream.of(options)).toArray(String[]::new));
        } finally {
            usual.ifPresent(Port::close);
        }
    }
}
