package io.fedcat.harness.engines.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.harness.engines.HostSettings;
import io.fedcat.local.Exits;
import io.fedcat.local.LocalCluster;
import io.fedcat.stores.StoreSettings;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs {@code bin/fedcat} as a user would, in a new process each time. */
record FedcatCommand(Path home, LocalCluster catalog, Path storeSettings, HostSettings host) {
    /** A release does not have the libraries with which the test plays an Iceberg table's owner and a JDBC client. */
    private static final Pattern NOT_RELEASED = Pattern.compile(
            "(hadoop|parquet(?!-format-structures)|iceberg-parquet|flight-sql-jdbc-driver|fedcat-engines-jdbc)-.*|.*(?<!\\.jar)");

    record Running(Process process, Path output) {}

    /** Lays out the launcher and this build's jars as a release does, so that the launcher has nothing to build. */
    static Path install(Path home) throws IOException {
        Path lib = Files.createDirectories(home.resolve("lib"));
        Files.createDirectories(home.resolve("tmp"));
        Files.copy(
                Path.of("../../bin/fedcat"),
                Files.createDirectories(home.resolve("bin")).resolve("fedcat"),
                StandardCopyOption.COPY_ATTRIBUTES);
        String[] classPath = System.getProperty("java.class.path").split(File.pathSeparator, -1);
        for (int i = 0; i < classPath.length; i++) {
            Path jar = Path.of(classPath[i]);
            if (!NOT_RELEASED.matcher(String.valueOf(jar.getFileName())).matches()) {
                Files.createSymbolicLink(lib.resolve(i + "-" + jar.getFileName()), jar);
            }
        }
        return home;
    }

    /** Returns what the command printed, and throws if it failed. */
    String run(String... arguments) {
        return runWithInput(List.of(), arguments);
    }

    String runWithInput(List<String> lines, String... arguments) {
        try {
            Path dir = Files.createTempDirectory(home.resolve("tmp"), arguments[0]);
            Process process = launch(dir, lines, arguments);
            int code = Exits.await(process);
            if (code != 0) {
                throw new IllegalStateException("fedcat %.200s exited with %d:%n%s"
                        .formatted(
                                String.join(" ", arguments),
                                code,
                                new String(Files.readAllBytes(dir.resolve("err")), UTF_8)));
            }
            return Files.readString(dir.resolve("out"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts a command that runs until the caller ends it. */
    Running start(String... arguments) throws IOException {
        Path dir = Files.createTempDirectory(home.resolve("tmp"), arguments[0]);
        return new Running(launch(dir, List.of(), arguments), dir.resolve("out"));
    }

    /** Stops the command when the action has ended. */
    void runDuring(Runnable action, String... arguments) {
        try {
            Process process = start(arguments).process();
            try {
                action.run();
            } finally {
                process.destroy();
                Exits.await(process);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Process launch(Path dir, List<String> lines, String... arguments) throws IOException {
        // Java would encode the arguments by the locale of this JVM. A script passes them on as UTF-8.
        Path script = Files.writeString(dir.resolve("script"), script(arguments));
        ProcessBuilder builder = new ProcessBuilder("sh", script.toString())
                .redirectInput(Files.write(dir.resolve("in"), lines).toFile())
                .redirectOutput(dir.resolve("out").toFile())
                .redirectError(dir.resolve("err").toFile());
        builder.environment().putAll(environment(dir));
        Process process = host.applyTo(builder).start();
        catalog.own(process.toHandle());
        return process;
    }

    private Map<String, String> environment(Path tmp) {
        return Map.of(
                "JAVA_HOME",
                System.getProperty("java.home"),
                "FEDCAT_URL",
                catalog.catalogUrl(),
                "FEDCAT_JAVA_OPTS",
                "-Xmx512m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UsePerfData -Djava.io.tmpdir=" + tmp,
                StoreSettings.VARIABLE,
                storeSettings.toString());
    }

    private String script(String... arguments) {
        return Stream.concat(Stream.of(home.resolve("bin/fedcat").toString()), Stream.of(arguments))
                .map(word -> " '" + word.replace("'", "'\\''") + "'")
                .reduce("exec", String::concat);
    }
}
