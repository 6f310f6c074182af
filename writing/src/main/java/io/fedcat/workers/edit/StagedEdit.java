package io.fedcat.workers.edit;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Edit;
import io.fedcat.model.table.Author;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Early;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.GraveFiles;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.SettledDeaths;
import io.fedcat.stores.key.Graves;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Writes the files of an {@link Edit} of one cut. Nothing shows them until it has been saved. An {@link EditTurn} gives one out. */
public final class StagedEdit {
    private final Stores stores;
    private final Table table;
    private final long token;
    private final FormatLevel level;
    private final Author author;

    /** @param level as read after the table */
    StagedEdit(Stores stores, Table table, long token, FormatLevel level) {
        this(stores, table, token, level, Author.STATEMENT);
    }

    private StagedEdit(Stores stores, Table table, long token, FormatLevel level, Author author) {
        this.level = level;
        this.author = author;
        this.stores = stores;
        this.table = table;
        this.token = token;
    }

    /** For a salvage, which holds every claim and has made the checks that a damaged store can pass. */
    public static StagedEdit ofSalvage(Stores stores, Table left, long token, FormatLevel level) {
        return new StagedEdit(stores, left, token, level);
    }

    /** The same for another author than a statement. Below format level 14 that makes no difference. */
    public StagedEdit by(Author other) {
        return level.has(FormatLevel.LEVEL_14) ? new StagedEdit(stores, table, token, level, other) : this;
    }

    /** That of one of the rows that it adds, by its number among them. */
    public Origin originOf(long row) {
        return new Origin(Edits.SOURCE, author.lane(), table.edits().written() + row);
    }

    /** As read under the edit claim. */
    public Table table() {
        return table;
    }

    /** As {@link #killing}, for bad records. Their file {@linkplain DeadFile#wasScreened counts as screened}, so publishers absorb it. */
    public Edit settingAside(DeadSet records) {
        Source home = table.editStore().orElseThrow();
        DeadFile dead = stores.files(table, home).deadFiles().writeScreened(token, records);
        Edit edit = killing(DeadSet.NONE).withDead(dead);
        return level.has(FormatLevel.LEVEL_15) ? edit.ofBadRecords() : edit;
    }

    /** @param killed none of which is dead in the table */
    public Edit killing(DeadSet killed) {
        return of(killed, Optional.empty(), 0, Graves.of(table.schema()));
    }

    /**
     * @param killed none of which is dead in the table
     * @param added with all of the table's columns. Their origins are replaced.
     * @param readAt see {@link Edit#readAt}
     * @param graves of the keys that it deletes from a keyed table
     */
    public Edit of(DeadSet killed, Optional<BatchReader> added, long readAt, Graves graves) {
        return write(
                killed,
                store -> added.flatMap(rows -> store.write(
                        token, Projection.all(table, table.editStore().orElseThrow()), numbered(rows))),
                readAt,
                graves);
    }

    /** @param writing gives its rows the origins from {@link #originOf} */
    public Edit adding(Function<FileStore, Optional<Manifest>> writing) {
        return write(DeadSet.NONE, writing, 0, Graves.of(table.schema()));
    }

    private Edit write(DeadSet killed, Function<FileStore, Optional<Manifest>> writing, long readAt, Graves graves) {
        Source home = table.editStore().orElseThrow();
        FileStore store = stores.files(table, home);
        Edits edits = table.edits();
        List<DeadFile> absorbed = unscreenedAbsorbedBy(killed.size(), edits.ofOrigins());
        AtomicReference<@Nullable DeadFile> dead = new AtomicReference<>();
        AtomicReference<UnaryOperator<Edit>> withGraves = new AtomicReference<>(UnaryOperator.identity());
        Runnable killing = () -> dead.set(killed.isEmpty() ? null : writeDead(store, killed, absorbed));
        Graves kept = level.has(FormatLevel.LEVEL_14) ? graves : graves.ofFirstFormat();
        if (kept.size() == 0) {
            killing.run();
        } else {
            Early.at(home).both(killing, () -> withGraves.set(writeGraves(kept)));
        }
        Optional<Manifest> manifest = writing.apply(store);
        Edit unnamed = new Edit(
                table.name(),
                home.name(),
                token,
                table.schema().id(),
                edits.count(),
                readAt,
                absorbed.stream().map(DeadFile::path).toList(),
                dead.get(),
                manifest.map(Manifest::path).orElse(null),
                manifest.map(Manifest::rows).orElse(0L),
                false,
                null);
        Edit edit = level.has(FormatLevel.LEVEL_14) ? unnamed.by(author) : unnamed;
        return requireNonNull(withGraves.get()).apply(edit);
    }

    private DeadFile writeDead(FileStore store, DeadSet killed, List<DeadFile> absorbed) {
        DeadSet origins = killed.plus(stores.deadRows().of(table, absorbed));
        List<SettledDeaths> masks = stores.deadRows().stored().ofEdit(table, killed, absorbed);
        if (masks.isEmpty()) {
            return store.deadFiles().write(token, origins);
        }
        DeadFile dead = store.deadFiles().writePlaced(token, origins);
        store.maskFiles().write(dead, masks);
        return dead;
    }

    static Optional<BatchReader> readerOf(List<Batch> batches) {
        return batches.isEmpty() ? Optional.empty() : Optional.of(new ArrayDeque<>(batches)::poll);
    }

    /** A file that is full replaces all the others, which forgets the oldest graves. */
    private UnaryOperator<Edit> writeGraves(Graves graves) {
        GraveFiles files = GraveFiles.of(stores, table);
        List<DeadFile> absorbed = absorbedBy(graves.size(), files.inForce(), files.store()::countGraves);
        Graves all = absorbed.isEmpty() ? graves : files.before(graves, absorbed);
        String path = files.write(token, all, level);
        return edit -> edit.withGraves(path, absorbed);
    }

    private static List<DeadFile> unscreenedAbsorbedBy(long origins, List<DeadFile> listed) {
        return absorbedAmong(
                origins, listed.stream().filter(file -> !file.wasScreened()).toList());
    }

    public static List<DeadFile> absorbedAmong(long origins, List<DeadFile> listed) {
        return absorbedBy(origins, listed, DeadFile::origins);
    }

    /** Each file stays at least twice as large as the next, so there are few, and an origin is written again only a few times. */
    private static List<DeadFile> absorbedBy(long origins, List<DeadFile> listed, ToLongFunction<DeadFile> sizeOf) {
        int kept = listed.size();
        for (long size = origins; kept > 0 && sizeOf.applyAsLong(listed.get(kept - 1)) < 2 * size; kept--) {
            size += sizeOf.applyAsLong(listed.get(kept - 1));
        }
        return listed.subList(kept, listed.size());
    }

    private BatchReader numbered(BatchReader rows) {
        AtomicLong next = new AtomicLong();
        return rows.map(batch -> batch.numbered(originOf(next.getAndAdd(batch.size()))));
    }
}
