package io.fedcat.server.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fedcat.catalog.SnapshotLayout;
import io.fedcat.server.state.Applied;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes and loads this voter's snapshots, each of which shares what it can with the one before. The library does one of the two at
 * a time. The snapshot on disk is read in the background from the start, while the library and the log are set up.
 */
final class SnapshotFiles {
    private static final String PREFIX = "snapshot_";

    private record Prefetch(long index, FutureTask<SnapshotFile.Contents> decoded) {}

    private final Set<String> damaged = ConcurrentHashMap.newKeySet();
    private volatile SnapshotLayout layout = SnapshotLayout.NONE;
    private volatile @Nullable Prefetch prefetch;

    /** Starts to decode the newest snapshot, which is the one that the library will ask for. */
    SnapshotFiles(Path snapshots) throws IOException {
        newestIndexIn(snapshots).ifPresent(index -> {
            Path file = snapshots.resolve(PREFIX + index).resolve(SnapshotFile.NAME);
            FutureTask<SnapshotFile.Contents> decoded = new FutureTask<>(() -> SnapshotFile.read(index, file));
            prefetch = new Prefetch(index, decoded);
            new DefaultThreadFactory("fedcat-snapshot-load", true)
                    .newThread(decoded)
                    .start();
        });
    }

    Applied load(long index, Path file) throws IOException, ExecutionException, InterruptedException {
        Prefetch started = prefetch;
        prefetch = null;
        SnapshotFile.Contents loaded =
                started != null && started.index == index ? started.decoded.get() : SnapshotFile.read(index, file);
        layout = loaded.layout();
        return loaded.applied();
    }

    /** Writes and lists all but the files of history. */
    void write(Applied applied, SnapshotWriter writer, SnapshotStore store) throws IOException {
        try (SnapshotReader last = store.openIfSound()) {
            Map<String, String> shareable = new HashMap<>(
                    last == null ? Map.of() : SnapshotDescription.read(last).files());
            for (String name : List.copyOf(shareable.keySet())) {
                if (damaged.remove(name)
                        || !Files.exists(Path.of(requireNonNull(last).getPath(), name))) {
                    shareable.remove(name);
                }
            }
            layout = SnapshotFile.write(applied.hash(), applied.catalog(), writer, layout, shareable::containsKey);
            for (String name : layout.partNames()) {
                if (!writer.listFiles().contains(name)) {
                    Files.createLink(
                            Path.of(writer.getPath(), name),
                            Path.of(requireNonNull(last).getPath(), name));
                    SnapshotStore.addFile(writer, name, Integer.parseInt(requireNonNull(shareable.get(name))));
                }
            }
        }
    }

    /** Those of the last snapshot. */
    long partBytes() {
        return layout.partBytes();
    }

    /** The next snapshot does not share these. */
    void foundDamaged(List<String> names) {
        damaged.addAll(names);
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
