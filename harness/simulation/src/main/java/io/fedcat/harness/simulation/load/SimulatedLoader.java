package io.fedcat.harness.simulation.load;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Loads the whole class path anew, and passes the classes of fedcat and Iceberg through the {@link Rewriter}. */
public final class SimulatedLoader extends URLClassLoader {
    static {
        registerAsParallelCapable();
    }

    public SimulatedLoader() {
        super("simulated", classPath(), ClassLoader.getPlatformClassLoader());
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        boolean ours = name.startsWith("io.fedcat.") && !name.startsWith("io.fedcat.harness.simulation.");
        if (!ours && !name.startsWith("org.apache.iceberg.")) {
            return super.findClass(name);
        }
        try (InputStream in = getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = Rewriter.rewrite(in.readAllBytes());
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private static URL[] classPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(SimulatedLoader::urlOf)
                .toArray(URL[]::new);
    }

    private static URL urlOf(String entry) {
        try {
            return Path.of(entry).toUri().toURL();
        } catch (MalformedURLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
