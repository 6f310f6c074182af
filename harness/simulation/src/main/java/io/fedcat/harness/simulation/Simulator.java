package io.fedcat.harness.simulation;

import io.fedcat.harness.simulation.load.SimulatedLoader;
import io.fedcat.local.Directories;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.BiFunction;

/** Plays seeds, one at a time, on a copy of the product's classes that has the simulated machine injected. */
public final class Simulator {
    /** A native library can be loaded only once, so a JVM has only one. */
    private static final ClassLoader LOADER = new SimulatedLoader();

    private static final File MEMORY = new File("/dev/shm");

    static {
        System.getProperties().putIfAbsent("logback.configurationFile", "simulation-logback.xml");
    }

    private Simulator() {}

    public static synchronized Result play(long seed) {
        Thread thread = Thread.currentThread();
        ClassLoader usual = thread.getContextClassLoader();
        Path dir = newDirectory();
        thread.setContextClassLoader(LOADER);
        try {
            return Result.of(history().apply(seed, dir));
        } finally {
            thread.setContextClassLoader(usual);
            Directories.delete(dir);
        }
    }

    /** Its name always has the same length, since the stores' files hold their paths. */
    private static Path newDirectory() {
        try {
            return Files.createDirectory(scratch().resolve("fedcat-simulation-" + UUID.randomUUID()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** No power is lost in a history, so its syncs are only a cost. */
    private static Path scratch() {
        return MEMORY.canWrite() && MEMORY.getUsableSpace() > 1L << 30
                ? MEMORY.toPath()
                : Path.of(System.getProperty("java.io.tmpdir"));
    }

    @SuppressWarnings("unchecked") // It is the class History of the other loader.
    private static BiFunction<Long, Path, List<Object>> history() {
        try {
            return (BiFunction<Long, Path, List<Object>>)
                    LOADER.loadClass(History.class.getName()).getConstructor().newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }
}
