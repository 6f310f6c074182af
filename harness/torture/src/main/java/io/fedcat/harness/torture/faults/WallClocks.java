package io.fedcat.harness.torture.faults;

import io.fedcat.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Sets the wall clocks of running nodes, through libfaketime. Their monotonic clocks are left alone. */
public final class WallClocks {
    private static final List<Path> LIBRARIES = Stream.of(
                    "/usr/lib/x86_64-linux-gnu",
                    "/usr/lib/aarch64-linux-gnu",
                    "/usr/lib64",
                    "/usr/lib",
                    "/usr/local/lib")
            .map(dir -> Path.of(dir, "faketime", "libfaketimeMT.so.1"))
            .toList();

    private WallClocks() {}

    static Optional<Path> library() {
        return LIBRARIES.stream().filter(Files::exists).findFirst();
    }

    /** Makes a node's clock settable from its next start on, if that can be done on this machine. */
    public static void prepare(LocalNode node) {
        library().ifPresent(library -> {
            shift(node, Duration.ZERO);
            node.runUnder(
                    List.of(),
                    Map.of(
                            "LD_PRELOAD", library.toString(),
                            "FAKETIME_TIMESTAMP_FILE", file(node).toString(),
                            "FAKETIME_CACHE_DURATION", "1",
                            "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                            // With this workaround of libfaketime's, the JVM's timed waits return at once.
                            "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                            "NO_FAKE_STAT", "1"));
        });
    }

    /** It takes effect within two seconds. */
    static void shift(LocalNode node, Duration offset) {
        try {
            Path draft = file(node).resolveSibling("wall-clock.new");
            Files.writeString(draft, String.format(Locale.ROOT, "%+d%n", offset.toSeconds()));
            Files.move(draft, file(node), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path file(LocalNode node) {
        return node.configFile().resolveSibling("wall-clock");
    }
}
