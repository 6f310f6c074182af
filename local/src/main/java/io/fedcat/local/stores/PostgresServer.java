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
import org.tukaani.xz.XZInputStream;

/** PostgreSQL, syncing its writes as it does by default. It has the database {@code postgres}. */
public final class PostgresServer extends StoreServer {
    private static final String USER = "fedcat";

    private final String password = UUID.randomUUID().toString();

    public PostgresServer(Path dir) {
        super("PostgreSQL", dir);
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
        return program(
                "postgres",
                "-h" + Port.HOST,
                "-p" + port.number(),
                "--unix_socket_directories=",
                "--max_connections=200",
                // The usual kind would stay in /dev/shm after SIGKILL.
                "--dynamic_shared_memory_type=mmap");
    }

    @Override
    String readyLine() {
        return "ready to accept connections";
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
