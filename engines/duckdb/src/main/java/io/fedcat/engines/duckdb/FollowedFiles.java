package io.fedcat.engines.duckdb;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells how one file store has changed from cut to cut. It reads only the manifests that are new, so a long history costs nothing. */
final class FollowedFiles {
    /** @param went their paths */
    record Change(List<DataFile> came, Set<String> went) {}

    private @Nullable Source last;

    /** The paths of its files that its snapshot lacked. */
    private Set<String> loose = Set.of();

    /** It is empty for the first cut, after a failure or a relocation, and for another snapshot of an attached table. */
    Optional<Change> advance(Stores stores, Table table, Source source) {
        Source before = last;
        FileBounds bounds = source.files();
        Snapshot to = bounds.snapshot();
        boolean isSameStore = before != null && before.location().equals(source.location());
        if (before != null && isSameStore && before.files().equals(bounds)) {
            return Optional.of(new Change(List.of(), Set.of()));
        }
        last = null;
        FileStore store = stores.files(table, source);
        Projection none = Projection.of(table, source, List.of());
        Map<String, DataFile> came = new HashMap<>();
        addAll(store, new FileBounds(null, bounds.manifests()), none, came);
        Set<String> went = new HashSet<>(loose);
        loose = Set.copyOf(came.keySet());
        if (before == null || !isSameStore || before.showsAttachedTable() || source.showsAttachedTable()) {
            last = source;
            return Optional.empty();
        }
        Snapshot from = before.files().snapshot();
        if (from == null || to == null) {
            addAll(store, new FileBounds(to, List.of()), none, came);
        } else if (!from.equals(to)) {
            FileStore.Difference folded = store.difference(from, to, none);
            folded.added().forEach(file -> came.put(file.path(), file));
            went.addAll(folded.removed());
        }
        List<DataFile> fresh = came.values().stream()
                .filter(file -> !went.contains(file.path()))
                .toList();
        went.removeAll(came.keySet());
        last = source;
        return from != null && to == null ? Optional.empty() : Optional.of(new Change(fresh, went));
    }

    private static void addAll(FileStore store, FileBounds bounds, Projection none, Map<String, DataFile> byPath) {
        try (Stream<DataFile> files = store.plan(bounds, none, none, any -> true)) {
            files.forEach(file -> byPath.put(file.path(), file));
        }
    }
}
