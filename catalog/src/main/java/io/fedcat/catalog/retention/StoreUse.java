package io.fedcat.catalog.retention;

import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.codec.PackedList;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.retention.StoreKey;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Adds up what some versions of a table use of each store. Give it neighbouring versions in turn: they share most. */
public final class StoreUse {
    /** A string, its place in a set, and its place in the list that is made of the set. */
    private static final int BYTES_BESIDE_A_NAME = 96;

    private static final int BYTES_OF_A_STORE = 512;
    private static final int BYTES_OF_A_LANE = 2 * Long.BYTES;

    private final Map<StoreKey, Use> uses = new LinkedHashMap<>();

    private final @Nullable TableState newest;

    private final LongConsumer gathered;

    private boolean sourcesChanged;

    /**
     * @param newest the table as it is now, or null if it was dropped
     * @param gathered is told of each addition to the heap that this holds
     */
    public StoreUse(@Nullable TableState newest, LongConsumer gathered) {
        this.gathered = gathered;
        this.newest = newest;
    }

    public void add(Table table) {
        sourcesChanged |= newest == null || !hasSameStores(table, newest.table());
        for (Source source : table.sources()) {
            uses.computeIfAbsent(StoreKey.of(table, source), Use::new).add(source);
        }
    }

    /** Whether a version that was added had other sources than the table has now, or had them elsewhere. */
    public boolean sourcesChanged() {
        return sourcesChanged;
    }

    private static boolean hasSameStores(Table earlier, Table now) {
        boolean same = earlier.id() == now.id()
                && earlier.sources().size() == now.sources().size();
        for (int i = 0; same && i < now.sources().size(); i++) {
            Source was = earlier.sources().get(i);
            Source is = now.sources().get(i);
            same = was.name().equals(is.name())
                    && was.kind() == is.kind()
                    && was.location().equals(is.location());
        }
        return same;
    }

    public List<Retention.Store> stores() {
        return uses.values().stream()
                .map(use -> use.toStore(attachedAt(use.key)))
                .toList();
    }

    private LaneVector attachedAt(StoreKey key) {
        if (newest == null || key.kind() != SourceKind.LOG) {
            return LaneVector.EMPTY;
        }
        Table table = newest.table();
        return table.sources().stream()
                .filter(source -> key.equals(StoreKey.of(table, source)))
                .findAny()
                .map(newest.intake()::attachedAt)
                .orElse(LaneVector.EMPTY);
    }

    private final class Use {
        private final StoreKey key;
        private final Set<String> fields = new LinkedHashSet<>();
        private final Set<Snapshot> snapshots = new LinkedHashSet<>();
        private final Set<String> manifests = new LinkedHashSet<>();
        private final Set<String> deadFiles = new LinkedHashSet<>();
        private LaneVector start = LaneVector.EMPTY;
        private LaneVector revision = LaneVector.EMPTY;
        private PackedList<Field> lastMapping = PackedList.of(Field.PACKING, List.of());
        private List<Manifest> lastManifests = List.of();

        Use(StoreKey key) {
            this.key = key;
            gathered.accept(BYTES_OF_A_STORE + key.location().length());
        }

        @SuppressWarnings("ReferenceEquality") // A list that did not change is the same instance, and need not be read.
        void add(Source source) {
            if (source.mapping() != lastMapping) {
                PackedList<Field> mapping = PackedList.of(Field.PACKING, source.mapping());
                mapping.itemsBeyond(lastMapping).forEach(field -> gather(fields, field.name(), field.name()));
                lastMapping = mapping;
            }
            if (source.bounds() instanceof LaneBounds lanes) {
                gathered.accept((long) BYTES_OF_A_LANE * Math.max(0, lanes.count() - start.size()));
                start = start.lowest(lanes.start());
                revision = revision.lowest(lanes.revision());
                return;
            }
            FileBounds files = source.files();
            if (files.snapshot() != null) {
                gather(snapshots, files.snapshot(), files.snapshot().metadata());
            }
            files.edits().dead().forEach(file -> gather(deadFiles, file.path(), file.path()));
            if (files.manifests() != lastManifests) {
                lastManifests = files.manifests();
                lastManifests.forEach(manifest -> gather(manifests, manifest.path(), manifest.path()));
            }
        }

        private <T> void gather(Set<T> into, T item, String name) {
            if (into.add(item)) {
                gathered.accept(BYTES_BESIDE_A_NAME + name.length());
            }
        }

        Retention.Store toStore(LaneVector attachedAt) {
            return new Retention.Store(
                    key.tableId(),
                    key.source(),
                    key.kind(),
                    key.location(),
                    key.identity(),
                    start,
                    revision,
                    List.copyOf(fields),
                    List.copyOf(snapshots),
                    List.copyOf(manifests),
                    attachedAt,
                    List.copyOf(deadFiles));
        }
    }
}
