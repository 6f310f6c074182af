package io.fedcat.harness.bench.subject;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** Identifies the build of fedcat that is running the benchmark. */
public final class Build {
    private Build() {}

    /** The release number, followed by the commit if the build was launched from a checkout. */
    public static String version() {
        String release = requireNonNullElse(Build.class.getPackage().getImplementationVersion(), "unpackaged");
        return release + commit().map(commit -> "+" + commit).orElse("");
    }

    private static Optional<String> commit() {
        String home = System.getProperty("fedcat.home");
        if (home == null || !Files.exists(Path.of(home, ".git"))) {
            return Optional.empty();
        }
        try {
            Process git = new ProcessBuilder("git", "-C", home, "describe", "--always", "--dirty")
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            return new String(git.getInputStream().readAllBytes(), UTF_8)
                    .lines()
                    .findFirst();
        } catch (IOException noGit) {
            return Optional.empty();
        }
    }
}
