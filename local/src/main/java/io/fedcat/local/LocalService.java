package io.fedcat.local;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A process that runs beside a local cluster and outlives the JVM that started it, such as a worker pool. Its directory holds
 * its log, its process id and its URL. A shell script, its keeper, starts it again when it crashes.
 */
public final class LocalService {
    private static final String KEEPER_SCRIPT = "keep-running.sh";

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
        return namedIn("pid").filter(this::isService);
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
        // A keeper may be about to start it too.
        stop();
        ProcessBuilder builder = new ProcessBuilder(
                        Jvm.detacher(), "/bin/sh", keeperScript().toString(), Jvm.JAVA.toString(), home.toString())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile().toFile()));
        builder.environment().putAll(environment);
        List<String> command = Jvm.command(jvmFlags, main, arguments.toArray(String[]::new));
        try (InputStream script = requireNonNull(LocalService.class.getResourceAsStream(KEEPER_SCRIPT))) {
            Files.createDirectories(home);
            Files.copy(script, keeperScript(), StandardCopyOption.REPLACE_EXISTING);
            Files.deleteIfExists(home.resolve("pid"));
            Files.writeString(argumentFile(), NodeHome.quoted(command.subList(1, command.size())));
            if (url != null) {
                Files.writeString(home.resolve("url"), url + "\n");
            }
            Process keeper = builder.start();
            Patience.until(Patience.LONG, () -> !keeper.isAlive() || hasBegunOrEnded());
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
            stop();
            throw new LocalClusterException(
                    "Expected " + home.getFileName() + " to start; " + NodeHome.tailOf(logFile()));
        }
    }

    /** Sends SIGTERM, so that a worker pool releases its claims, and kills a process that takes too long. */
    public void stop() {
        Optional<ProcessHandle> keeper = namedIn("keeper").filter(this::isKeeper);
        try {
            Files.deleteIfExists(home.resolve("keeper"));
        } catch (IOException e) {
            throw new LocalClusterException("Could not stop " + home.getFileName() + ": " + e.getMessage(), e);
        }
        // The keeper may have been starting the service just then.
        Patience.until(Patience.LONG, () -> {
            process().ifPresent(this::end);
            return keeper.filter(this::isKeeper).isEmpty();
        });
    }

    private void end(ProcessHandle service) {
        service.destroy();
        if (!Patience.until(Duration.ofSeconds(8), () -> !isService(service))) {
            service.destroyForcibly();
            Patience.until(Patience.LONG, () -> !isService(service));
        }
    }

    private boolean hasBegunOrEnded() {
        return read("pid").isPresent() && namedIn("pid").map(this::isService).orElse(true);
    }

    private Optional<ProcessHandle> namedIn(String file) {
        return read(file).flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)));
    }

    private Path keeperScript() {
        return home.resolve(KEEPER_SCRIPT);
    }

    private boolean isKeeper(ProcessHandle process) {
        return process.info()
                .arguments()
                .filter(arguments -> List.of(arguments).contains(keeperScript().toString()))
                .isPresent();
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
