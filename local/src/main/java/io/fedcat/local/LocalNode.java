package io.fedcat.local;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.Credentials;
import io.fedcat.local.disk.DiskDelay;
import io.fedcat.local.disk.SlowDiskAgent;
import io.fedcat.local.net.Port;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}: its process, which comes and goes, and its disk. */
public final class LocalNode {
    private static final Duration STOP_GRACE = Duration.ofSeconds(5);
    private static final Duration PORT_GRACE = Duration.ofSeconds(10);
    /** A little over the time in which a node must say that it has no majority. */
    private static final int ANSWER_MS = 2500;

    private final NodeHome home;
    private final NodeConfig config;
    private final NodeProcess process;
    private final Credentials credentials;
    private final Probe probe;
    private List<String> prefix = List.of();
    private Map<String, String> environment = Map.of();
    private Supplier<Optional<Path>> release = Optional::empty;
    private volatile boolean frozen;
    private int host;

    LocalNode(NodeHome home, @Nullable Reaper reaper, Credentials credentials) {
        this.credentials = credentials;
        this.probe = new Probe(credentials);
        this.home = home;
        this.config = home.readConfig();
        this.process = new NodeProcess(home, reaper);
    }

    public String name() {
        return member().name();
    }

    public Member member() {
        return config.member();
    }

    public URI url() {
        return config.urlOf(member());
    }

    /** Options for a client that talks to this node and no other. */
    public ClientOptions clientOptions() {
        return ClientOptions.of(List.of(url())).withoutDiscovery().withCredentials(credentials);
    }

    public NodeConfig config() {
        return config;
    }

    public boolean isReplica() {
        return config.replica();
    }

    public Path configFile() {
        return home.config();
    }

    public Path dataDir() {
        return home.data();
    }

    /** The output of all its runs. */
    public Path logFile() {
        return home.log();
    }

    /** Whether its process exists, frozen or not. */
    public boolean isRunning() {
        return process.find().isPresent();
    }

    public boolean isFrozen() {
        return frozen;
    }

    /** The JVM, if it is running. */
    public Optional<ProcessHandle> process() {
        return process.find();
    }

    /** The pid of the JVM, which must be running. */
    public long pid() {
        return process.find()
                .orElseThrow(() -> new LocalClusterException(describe()))
                .pid();
    }

    /** How its last run ended, if this JVM started it and it is over. */
    public OptionalInt exitCode() {
        return process.exitCode();
    }

    /** From its next start on, puts words before its command, as {@code taskset -c 0-3}, and adds to its environment. */
    public synchronized void runUnder(List<String> commandPrefix, Map<String, String> extraEnvironment) {
        prefix = List.copyOf(commandPrefix);
        environment = Map.copyOf(extraEnvironment);
    }

    /** At each start from now on, asks for a directory with the jars of another release. Without one it runs this release. */
    public synchronized void runRelease(Supplier<Optional<Path>> jars) {
        release = jars;
    }

    /** Returns once the process is launched, which is before it serves. */
    public synchronized void start() {
        requireDown("start it");
        if (!awaitPortsFree()) {
            throw new LocalClusterException("Cannot start %s: another process listens on port %d or %d"
                    .formatted(name(), member().httpPort(), member().peerPort()));
        }
        frozen = false;
        process.launch(prefix, environment, release.get().map(Jvm::classPathOf).orElseGet(Jvm::classPath));
    }

    /** Sends SIGKILL, if it is running, and waits until it is gone. */
    public synchronized void kill() {
        process.find().ifPresent(jvm -> {
            jvm.destroyForcibly();
            awaitGone();
        });
    }

    /** Sends SIGTERM, if it is running, and waits until it is gone. It is killed if it takes too long. */
    public synchronized void stop() {
        process.find().ifPresent(jvm -> {
            jvm.destroy();
            if (frozen || !Patience.until(STOP_GRACE, () -> !isRunning())) {
                jvm.destroyForcibly();
            }
            awaitGone();
        });
    }

    /** Stops all its threads where they are. Its sockets stay open. */
    public synchronized void freeze() {
        frozen = true;
        Signals.freeze(pid());
    }

    public synchronized void thaw() {
        Signals.thaw(pid());
        frozen = false;
    }

    /** Makes each sync of its disk take this much longer, until {@link #healDisk}. A restart does not end the delay. */
    public void slowDisk(Duration perSync) {
        if (!SlowDiskAgent.isAmong(home.readJvmOptions())) {
            throw new LocalClusterException("The disk of " + name() + " cannot be slowed; use slowableDisks()");
        }
        DiskDelay.set(home.root(), perSync);
    }

    /** Makes each sync of its disk, and each write to its log file, wait until {@link #healDisk}. */
    public void hangDisk() {
        slowDisk(DiskDelay.FOREVER);
    }

    public void healDisk() {
        slowDisk(Duration.ZERO);
    }

    /** Erases its data directory. It must be down. */
    public synchronized void wipe() {
        requireDown("wipe it");
        Directories.delete(home.data());
    }

    /** Erases its witness, as a reboot of its machine would. It must be down. */
    public synchronized void forgetWitness() {
        requireDown("erase its witness");
        Directories.delete(config.witnessFile());
    }

    /**
     * Acts as if the node had been rescheduled to another machine, with its disk. Its witness stays behind, and it finds
     * the witness that it left on that machine before, if any. It begins on host 0, and must be down.
     */
    public synchronized void moveToHost(int newHost) {
        requireDown("move it");
        try {
            moveIfPresent(config.witnessFile(), witnessLeftOn(host));
            moveIfPresent(witnessLeftOn(newHost), config.witnessFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        host = newHost;
    }

    public synchronized int host() {
        return host;
    }

    /** Copies its data directory, for {@link #restoreDisk}. It must be down or frozen, or the copy could be torn. */
    public synchronized Path copyDisk() {
        if (!frozen) {
            requireDown("copy its disk");
        }
        Path copy = home.root().resolve("copy-" + UUID.randomUUID());
        Directories.copy(home.data(), copy);
        return copy;
    }

    /** Rolls its data directory back to a copy, which stays as it is. It must be down. */
    public synchronized void restoreDisk(Path copy) {
        wipe();
        Directories.copy(copy, home.data());
    }

    /** What it says of itself, if it answers. */
    public Optional<NodeStatus> status() {
        return get("/v1/node").map(body -> Json.readReply(body, NodeStatus.class));
    }

    /** Whether it can serve a cut now. */
    public boolean isServing() {
        return get("/readyz").isPresent();
    }

    /** Waits until it can serve a cut. */
    public void awaitServing() {
        if (!Patience.until(Patience.LONG, () -> !isRunning() || isServing()) || !isRunning()) {
            throw new LocalClusterException("Expected " + name() + " to serve, but " + describe());
        }
    }

    @Override
    public String toString() {
        return name();
    }

    /** Its state, in words for someone who waited for it in vain. */
    String describe() {
        if (!isRunning()) {
            return name() + " is down; " + home.logTail();
        }
        return status().map(status -> "%s is %s in term %d%s"
                        .formatted(
                                name(),
                                status.role(),
                                status.term(),
                                status.waitingFor() == null ? "" : ": " + status.waitingFor()))
                .orElseGet(() -> name() + (frozen ? " is frozen" : " does not answer; " + home.logTail()));
    }

    private Path witnessLeftOn(int formerHost) {
        return home.root().resolve("witness-on-host-" + formerHost);
    }

    private static void moveIfPresent(Path from, Path to) throws IOException {
        if (Files.exists(from)) {
            Files.move(from, to, StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private Optional<byte[]> get(String path) {
        return frozen ? Optional.empty() : probe.get(url().resolve(path), ANSWER_MS);
    }

    private void requireDown(String action) {
        if (isRunning()) {
            throw new LocalClusterException(name() + " is running; stop it before you " + action);
        }
    }

    private void awaitGone() {
        if (!Patience.until(Patience.LONG, () -> !isRunning())) {
            throw new LocalClusterException(name() + " outlived SIGKILL");
        }
        awaitPortsFree();
        frozen = false;
    }

    /** A dying process loses its command line first, and its sockets and file locks last. */
    private boolean awaitPortsFree() {
        return Patience.until(PORT_GRACE, () -> Port.isFree(member().httpPort()) && Port.isFree(member().peerPort()));
    }
}
