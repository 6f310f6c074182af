package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Version;
import io.fedcat.model.change.Edit;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.GraveFiles;
import io.fedcat.stores.core.key.GraveMap;
import io.fedcat.stores.core.key.KeyMap;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.KeyMemory;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Knows the live row and the grave of each key of a keyed table, as of one cut. It lies in the heap and is made from the table itself, so
 * losing it changes no answer. A dead origin counts as absent, so statements never need to touch it. One thread at a time may use it.
 */
public final class KeyIndex implements AutoCloseable {
    /** A table that did not fit is read again once there is more room, or after this time, since rows may have been deleted. */
    private static final Duration REFUSED_FOR = Duration.ofMinutes(5);

    private final Stores stores;
    private final KeyMemory memory;
    private final Set<String> graveFiles = new HashSet<>();

    private KeyMap rows = new KeyMap(0);
    private GraveMap graves = new GraveMap(new KeyMap(0));
    private DeadSet dead = DeadSet.NONE;

    /** The cut all of whose live rows it has. */
    private @Nullable Table seen;

    private KeyMemory.Share share;
    private long refusedBytes;
    private long refusedAtNanos;

    public KeyIndex(Stores stores, KeyMemory memory) {
        this.stores = stores;
        this.memory = memory;
        this.share = memory.reserve(0);
    }

    /** Brings it to a cut. That reads the rows that others have added, or all of them if it cannot tell which those are. */
    public void follow(Table table) {
        grow(() -> catchUp(table));
    }

    /** Takes in a resolution of the last cut that it followed, once that has been saved. */
    public void apply(Resolution saved, Edit edit) {
        grow(() -> takeIn(saved, edit));
    }

    /** Gives its memory back. If it follows a cut again, it reads all rows. */
    @Override
    public void close() {
        seen = null;
        dead = DeadSet.NONE;
        rows = new KeyMap(0);
        graves = new GraveMap(new KeyMap(0));
        share.close();
        share = memory.reserve(0);
    }

    /** One that is refused room, or is left half made, must not keep its memory from the other tables. */
    private void grow(Runnable change) {
        try {
            change.run();
        } catch (RuntimeException e) {
            if (share.refused() > 0) {
                refusedBytes = share.refused();
                refusedAtNanos = System.nanoTime();
                seen = null;
            }
            if (seen == null) {
                close();
            }
            throw e;
        }
    }

    private void catchUp(Table table) {
        LiveRows live = LiveRows.keysOf(stores, table);
        Table last = seen;
        if (last != null && continues(last, table)) {
            if (last.schema().id() != table.schema().id()) {
                // Deletes are forgotten only with a change of the definition.
                forgetGraves(table);
            }
            dead = stores.deadRows().of(table);
            live.forThose(LiveRows.between(last, table), live.eachKey(rows::put));
        } else {
            close();
            if (System.nanoTime() - refusedAtNanos < REFUSED_FOR.toNanos()) {
                share = memory.reserve(refusedBytes + refusedBytes / 4);
            }
            rows = new KeyMap(table.schema().orderColumns().size(), share, origin -> dead.contains(origin));
            forgetGraves(table);
            live.forAll(live.eachKey(rows::put));
            dead = stores.deadRows().of(table);
        }
        followGraves(table);
        share.settle();
        refusedBytes = 0;
        seen = table;
    }

    private void takeIn(Resolution saved, Edit edit) {
        seen = null;
        rows.putRowsOf(saved.rows());
        saved.graves().forEach(graves::bury);
        if (edit.graves() != null) {
            graveFiles.add(edit.graves());
        }
        seen = saved.tableAfter(edit);
    }

    void prefetch(List<Key> keys) {
        rows.prefetch(keys);
        graves.versions().prefetch(keys);
    }

    DeadSet dead() {
        return dead;
    }

    @Nullable
    Version liveRow(Key key) {
        Version version = rows.get(key);
        return version == null || dead.contains(version.origin()) ? null : version;
    }

    @Nullable
    Grave grave(Key key) {
        return graves.get(key);
    }

    void forEachGrave(Consumer<Grave> action) {
        graves.forEach(action);
    }

    /** Some of them may be dead. */
    void forEachRow(BiConsumer<Key, Version> action) {
        rows.forEach(action);
    }

    private void followGraves(Table table) {
        GraveFiles files = GraveFiles.of(stores, table);
        List<DeadFile> listed = files.inForce();
        if (graves.versions().size()
                > 2 * listed.stream().mapToLong(files.store()::countGraves).sum()) {
            forgetGraves(table);
        }
        try {
            for (DeadFile file : listed) {
                if (!graveFiles.contains(file.path())) {
                    files.read(file, graves::bury);
                }
            }
        } catch (StoreException e) {
            forgetGraves(table);
            throw e;
        }
        graveFiles.clear();
        listed.forEach(file -> graveFiles.add(file.path()));
    }

    private void forgetGraves(Table table) {
        share.add(-graves.versions().bytes());
        graves = new GraveMap(new KeyMap(table.schema().orderColumns().size(), share, origin -> false));
        graveFiles.clear();
    }

    /** Whether the later cut has only added origins and deaths. A restore issues origins again, and a salvage or a detach takes rows away. */
    private static boolean continues(Table earlier, Table later) {
        return lineageOf(earlier).equals(lineageOf(later))
                && later.edits().count() >= earlier.edits().count()
                && later.edits().written() >= earlier.edits().written()
                && logsOf(later)
                        .allMatch(log -> log.lanes()
                                .end()
                                .hasReached(earlier.source(log.name()).lanes().end()));
    }

    /** A log's key fields tell when it was attached. */
    private static List<?> lineageOf(Table table) {
        Set<Integer> deciding =
                KeyReader.columnsOf(table.schema()).stream().map(Column::id).collect(Collectors.toSet());
        return List.of(
                table.catalogId(),
                table.id(),
                table.restoredAt(),
                table.edits().resetAt(),
                requireNonNull(table.schema().upsert()),
                logsOf(table)
                        .flatMap(log -> log.mapping().stream())
                        .filter(field -> deciding.contains(field.column()))
                        .toList());
    }

    private static Stream<Source> logsOf(Table table) {
        return table.sources().stream().filter(source -> source.kind() == SourceKind.LOG);
    }
}
