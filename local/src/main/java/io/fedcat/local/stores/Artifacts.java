package io.fedcat.local.stores;

import static java.util.Objects.requireNonNull;

import io.fedcat.local.LocalClusterException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;

/** Has Maven fetch a server's jars. They are no module's dependency, so only those who start a server download it. */
public final class Artifacts {
    private static final String GOAL = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath";

    private Artifacts() {}

    /** The class path of the dependencies in the resource {@code NAME.pom}. */
    static String classPath(String name, Path dir) throws IOException {
        return classPath(Artifacts.class, name, dir);
    }

    /** The same for a resource of another package. Maven's files are left in {@code dir}. */
    public static String classPath(Class<?> owner, String name, Path dir) throws IOException {
        Path pom = dir.resolve(name + ".pom");
        try (InputStream resource = requireNonNull(owner.getResourceAsStream(name + ".pom"))) {
            Files.write(pom, resource.readAllBytes());
        }
        Path classPath = dir.resolve("classpath");
        ProcessBuilder maven = new ProcessBuilder(
                maven(),
                "--batch-mode",
                "--quiet",
                "--file",
                pom.toString(),
                "-Dplatform=" + platform(),
                "-Dmdep.outputFile=" + classPath,
                GOAL);
        maven.environment().put("JAVA_HOME", System.getProperty("java.home"));
        StoreServer.run("Fetching " + name + " with Maven", maven, dir.resolve("maven.log"));
        return Files.readString(classPath).strip();
    }

    /** The wrapper of the source tree that we run from, or else whichever Maven is installed. */
    private static String maven() {
        Path start = Path.of(System.getProperty("fedcat.home", "")).toAbsolutePath();
        return Stream.iterate(start, Objects::nonNull, Path::getParent)
                .map(directory -> directory.resolve("mvnw"))
                .filter(Files::isExecutable)
                .map(Path::toString)
                .findFirst()
                .orElse("mvn");
    }

    private static String platform() {
        String system = System.getProperty("os.name");
        String processor = System.getProperty("os.arch").equals("aarch64") ? "arm64v8" : "amd64";
        return switch (system) {
            case "Linux" -> "linux-" + processor;
            case "Mac OS X" -> "darwin-" + processor;
            default -> throw new LocalClusterException("Expected Linux or macOS; found " + system);
        };
    }
}
