package io.fedcat.local;

import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A process that runs beside a local cluster and outlives the JVM that started it, such as a worker pool. Its directory holds
 * its log, its process id and its URL.
 */
public final class LocalService {
    private final Path home;

    public LocalService(Path clusterDir, String name) {
        this.home = clusterDir.resolve("services").resolve(name);
    }

    /** Whether it has ever been started in this cluster. */
    public boolean exists() {
        return Files.isDirectory(home);
    }

    public Path logFile() {
        return home.resolve("service.log");
    }

    /** The running JVM. A process id alone does not show that, as it may be a stranger's by now. */
    public Optional<ProcessHandle> process() {
        return read("pid").flatMap(pid -> ProcessHandle.of(Long.parseLong(pid))).filter(this::isService);
    }

    /** Where it listens, or listened when it last ran. */
    public Optional<URI> url() {
        return read("url").map(URI::create);
    }

    /**
     * Launches a main class of this JVM's class path. It returns before the process listens.
     *
     * @param url where the arguments make it listen, if anywhere
     */
    public void launch(
            List<String> jvmFlags,
            Class<?> main,
            List<String> arguments,
            Map<String, String> environment,
            @Nullable URI url) {
        ProcessBuilder builder = new ProcessBuilder(Jvm.detacher(), Jvm.JAVA.toString(), "@" + argumentFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile().toFile()));
        builder.environment().putAll(environment);
        List<String> command = Jvm.command(jvmFlags, main, arguments.toArray(String[]::new));
        try {
            Files.createDirectories(home);
            Files.writeString(argumentFile(), NodeHome.quoted(command.subList(1, command.size())));
            if (url != null) {
                Files.writeString(home.resolve("url"), url + "\n");
            }
            Process process = builder.start();
            Files.writeString(home.resolve("pid"), process.pid() + "\n");
            Patience.until(Patience.LONG, () -> !process.isAlive() || isService(process.toHandle()));
        } catch (IOException e) {
            throw new LocalClusterException("Could not launch " + home.getFileName() + ": " + e.getMessage(), e);
        }
    }

    /** Waits until it takes connections, if it has a URL, and fails if it has ended. */
    public void awaitListening() {
        if (!Patience.until(
                        Patience.LONG,
                        () -> process().isEmpty()
                                || url().map(LocalService::accepts).orElse(true))
                || process().isEmpty()) {
            throw new LocalClusterException(
                    "Expected " + home.getFileName() + " to start; " + NodeHome.tailOf(logFile()));
        }
    }

    /** Sends SIGTERM, so that a worker pool releases its claims, and kills a process that takes too long. */
    public void stop() {
        process().ifPresent(ProcessHandle::destroy);
        Patience.until(Duration.ofSeconds(8), () -> process().isEmpty());
        process().ifPresent(ProcessHandle::destroyForcibly);
        Patience.until(Patience.LONG, () -> process().isEmpty());
    }

    /** In a file, the arguments keep the command line short enough to be read back from the kernel. */
    private Path argumentFile() {
        return home.resolve("java.options");
    }

    private boolean isService(ProcessHandle process) {
        return process.info()
                .arguments()
                .map(List::of)
                .filter(List.of("@" + argumentFile())::equals)
                .isPresent();
    }

    private Optional<String> read(String file) {
        try {
            return Optional.of(Files.readString(home.resolve(file)).strip()).filter(text -> !text.isEmpty());
        } catch (IOException neverWritten) {
            return Optional.empty();
        }
    }

    private static boolean accepts(URI url) {
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            return socket.isConnected();
        } catch (IOException notYet) {
            return false;
        }
    }
}
