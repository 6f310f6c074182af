package io.fedcat.local.stores;

import io.fedcat.local.LocalClusterException;
import io.fedcat.local.Patience;
import io.fedcat.local.Signals;
import io.fedcat.local.net.Port;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.XZInputStream;

/** PostgreSQL, syncing its writes as it does by default. It has the database {@code postgres}. */
public final class PostgresServer extends StoreServer {
    private static final String USER = "fedcat";

    private final String password;
    private final @Nullable PostgresServer primary;

    public PostgresServer(Path dir) {
        this(dir, UUID.randomUUID().toString(), null);
    }

    private PostgresServer(Path dir, String password, @Nullable PostgresServer primary) {
        super("PostgreSQL", dir);
        this.password = password;
        this.primary = primary;
    }

    /**
     * A standby that streams from this server, asynchronously. Its first start copies this server's files, so this server must
     * be down at that moment. {@code SELECT pg_promote()} makes the standby a primary.
     */
    public PostgresServer standby(Path standbyDir) {
        return new PostgresServer(standbyDir, password, this);
    }

    @Override
    public String location() {
        return "postgresql://" + address();
    }

    @Override
    public Map<String, String> settings() {
        return Map.of("user", USER, "password", password);
    }

    @Override
    List<String> install() throws IOException {
        unpack(Artifacts.classPath("postgres", dir));
        if (primary == null) {
            createData();
        } else {
            copyData(primary);
        }
        return server();
    }

    private void copyData(PostgresServer from) throws IOException {
        Path data = dir.resolve("data");
        ProcessBuilder copy =
                new ProcessBuilder("cp", "-Rp", from.dir.resolve("data").toString(), data.toString());
        run("Copying PostgreSQL's data directory", copy, dir.resolve("cp.log"));
        Files.deleteIfExists(data.resolve("postmaster.pid"));
        Files.createFile(data.resolve("standby.signal"));
        Files.writeString(
                data.resolve("postgresql.auto.conf"),
                "wal_retrieve_retry_interval = 100ms\nprimary_conninfo = 'host=%s port=%s user=%s password=%s'\n"
                        .formatted(Port.HOST, from.port.number(), USER, password));
    }

    private void createData() throws IOException {
        Path passwordFile = Files.writeString(Files.createTempFile(dir, "password", ""), password);
        List<String> init = program(
                "initdb",
                "--no-sync",
                "--no-locale",
                "-EUTF8",
                "-Ascram-sha-256",
                "-U" + USER,
                "--pwfile=" + passwordFile);
        run("Making PostgreSQL's data directory", new ProcessBuilder(init), dir.resolve("initdb.log"));
        Files.delete(passwordFile);
    }

    private List<String> server() {
        return program(
                "postgres",
                "-h" + Port.HOST,
                "-p" + port.number(),
                "--unix_socket_directories=",
                "--max_connections=200",
                "--shared_buffers=" + (isSizedForLoad() ? "4GB" : "128MB"),
                "--max_wal_size=" + (isSizedForLoad() ? "3GB" : "1GB"),
                // The usual kind would stay in /dev/shm after SIGKILL.
                "--dynamic_shared_memory_type=mmap");
    }

    @Override
    String readyLine() {
        return "ready to accept ";
    }

    /** PostgreSQL refuses to start if any process has the id in this file, and on a busy machine an id is reused within seconds. */
    @Override
    void tidyAfterKill() throws IOException {
        Files.deleteIfExists(dir.resolve("data").resolve("postmaster.pid"));
    }

    /** It then waits for its own processes, and gives back its shared memory. */
    @Override
    void stopTidily(Process running) {
        try {
            Signals.quit(running.pid());
        } catch (LocalClusterException endedByCtrlC) {
            return;
        }
        Patience.until(Patience.LONG, () -> !running.isAlive());
    }

    private void unpack(String jar) throws IOException {
        Path archive = dir.resolve("postgres.tar");
        try (ZipFile zip = new ZipFile(jar)) {
            ZipEntry packed = zip.stream()
                    .filter(entry -> entry.getName().endsWith(".txz"))
                    .findFirst()
                    .orElseThrow();
            try (InputStream tar = new XZInputStream(zip.getInputStream(packed))) {
                Files.copy(tar, archive);
            }
        }
        ProcessBuilder untar = new ProcessBuilder("tar", "-xof", archive.toString(), "-C", dir.toString());
        run("Unpacking PostgreSQL", untar, dir.resolve("tar.log"));
        Files.delete(archive);
    }

    private List<String> program(String name, String... arguments) {
        // PostgreSQL does not run as root. In a user namespace of its own it is nobody, and still owns its files.
        boolean root = System.getProperty("user.name").equals("root");
        List<String> command = new ArrayList<>(root ? List.of("unshare", "--user") : List.of());
        command.addAll(List.of(dir.resolve("bin").resolve(name).toString(), "-D" + dir.resolve("data")));
        command.addAll(List.of(arguments));
        return command;
    }
}
