package io.fedcat.data.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * The file in which a service finds its classes ready-made. Loading them is most of its start and of its first answer. Which ones it needs
 * depends on the stores in use, so they are taken from a process that has served.
 */
public record ClassArchive(Path file) {
    private static final System.Logger LOG = System.getLogger(ClassArchive.class.getName());

    private static final Duration LOOK_EVERY = Duration.ofSeconds(3);

    /** A list that grows by less between two looks is complete for now. */
    private static final double SETTLED = 1.01;

    private static final double WORTH_RECORDING_AGAIN = 1.25;

    /** The launcher names one that fits its jars and its JDK. It need not exist yet. */
    public static Optional<ClassArchive> ofThisProcess() {
        return Optional.ofNullable(System.getProperty("fedcat.classes"))
                .map(named -> new ClassArchive(Path.of(named).toAbsolutePath()));
    }

    /**
     * Keeps this process's archive up to date in the background, if the launcher has the JVM list its classes.
     *
     * @param isWorthIt whether a quick start is worth ten seconds of a core, and 100 MB
     */
    public static void keepUpToDate(BooleanSupplier isWorthIt) {
        ofThisProcess().ifPresent(archive -> {
            Path list = archive.beside(ProcessHandle.current().pid() + ".loaded");
            if (Files.exists(list)) {
                Thread thread = new Thread(() -> archive.follow(list, isWorthIt), "fedcat-record-classes");
                thread.setDaemon(true);
                thread.start();
            }
        });
    }

    /** Whether to record a JVM's list of its classes, which had these lengths at two looks. */
    public boolean lacksMuchOf(long lengthBefore, long length) {
        long recorded = Files.exists(file) ? beside("list").toFile().length() : 0;
        return length < lengthBefore * SETTLED && length > recorded * WORTH_RECORDING_AGAIN;
    }

    /**
     * Replaces the archive, in a few seconds, unless another process is doing so.
     *
     * @param loaded as {@code -XX:DumpLoadedClassList} writes it. The last line may be unfinished.
     * @param others more lines of such a list
     */
    public void record(String loaded, String others) throws IOException, InterruptedException {
        try (FileChannel turns = FileChannel.open(beside("lock"), CREATE, WRITE);
                FileLock turn = turns.tryLock()) {
            if (turn != null) {
                String whole = loaded.substring(0, loaded.lastIndexOf('\n') + 1);
                dump(whole + others);
                Files.writeString(beside("list"), whole);
            }
        }
    }

    private void dump(String classes) throws IOException, InterruptedException {
        // A JVM that a killed process has left behind may still be writing there.
        Disk.deleteTree(beside("work"));
        Path work = Files.createTempDirectory(Files.createDirectories(beside("work")), "");
        Path made = work.resolve("classes.jsa");
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xshare:dump",
                        "-Xmx256m",
                        "-XX:SharedClassListFile=" + Files.writeString(work.resolve("classes.list"), classes),
                        "-XX:SharedArchiveFile=" + made,
                        "-cp",
                        System.getProperty("java.class.path"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.DISCARD)
                .start();
        try {
            if (jvm.waitFor() != 0) {
                throw new IOException("the JVM ended with the code " + jvm.exitValue());
            }
            // A JVM trusts this file, so no crash may leave half of it.
            Disk.sync(made);
            Files.move(made, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            jvm.destroyForcibly();
            Disk.deleteTree(beside("work"));
        }
    }

    private void follow(Path list, BooleanSupplier isWorthIt) {
        try (FileChannel loaded = FileChannel.open(list)) {
            // The JVM goes on writing it, and no kill leaves it behind.
            Files.delete(list);
            while (true) {
                long before = loaded.size();
                Thread.sleep(LOOK_EVERY.toMillis());
                if (isWorthIt.getAsBoolean() && lacksMuchOf(before, loaded.size())) {
                    record(
                            new String(
                                    Channels.newInputStream(loaded.position(0)).readAllBytes(), UTF_8),
                            "");
                }
            }
        } catch (IOException | InterruptedException e) {
            LOG.log(System.Logger.Level.INFO, "Could not record classes, so the next start is slower: " + e);
        }
    }

    private Path beside(String suffix) {
        return file.resolveSibling(file.getFileName() + "." + suffix);
    }
}
