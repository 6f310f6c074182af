package io.fedcat.server.raft;

import io.fedcat.server.state.Applied;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loads snapshots. The one on disk is read in the background from the start, while the library and the log are set up. */
final class SnapshotLoader {
    private static final String PREFIX = "snapshot_";

    private record Prefetch(long index, FutureTask<Applied> decoded) {}

    private volatile @Nullable Prefetch prefetch;

    /** Starts to decode the newest snapshot, which is the one that the library will ask for. */
    SnapshotLoader(Path snapshots) throws IOException {
        newestIndexIn(snapshots).ifPresent(index -> {
            Path file = snapshots.resolve(PREFIX + index).resolve(SnapshotFile.NAME);
            FutureTask<Applied> decoded = new FutureTask<>(() -> SnapshotFile.read(index, file));
            prefetch = new Prefetch(index, decoded);
            new DefaultThreadFactory("fedcat-snapshot-load", true)
                    .newThread(decoded)
                    .start();
        });
    }

    Applied load(long index, Path file) throws IOException, ExecutionException, InterruptedException {
        Prefetch started = prefetch;
        prefetch = null;
        return started != null && started.index == index ? started.decoded.get() : SnapshotFile.read(index, file);
    }

    private static Optional<Long> newestIndexIn(Path snapshots) throws IOException {
        try (Stream<Path> entries = Files.list(snapshots)) {
            return entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> name.matches(PREFIX + "\\d{1,18}"))
                    .map(name -> Long.valueOf(name.substring(PREFIX.length())))
                    .max(Comparator.naturalOrder());
        }
    }
}
