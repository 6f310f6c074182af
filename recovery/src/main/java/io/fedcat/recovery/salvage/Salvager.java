package io.fedcat.recovery.salvage;

import static io.fedcat.client.Blocking.await;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.Limits;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.report.History;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.core.cache.LastCopies;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.origin.FittingRows;
import io.fedcat.workers.turn.ConfirmedRows;
import io.fedcat.workers.turn.Note;
import io.fedcat.workers.turn.RowWriter;
import io.fedcat.workers.turn.TableClient;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Puts a row store that has lost writes, or has damaged rows, back into service with the rows that it still has. The table
 * then shows fewer rows than were saved, so only an operator starts it.
 */
public final class Salvager {
    /** The changes that make a staging visible under their own token. */
    private static final Set<String> WRITES = Set.of("publish", "correct");

    private final WorkerContext context;
    private final TableClient catalog;
    private final String source;
    private final RowsElsewhere otherSources;

    /** From before the first lane's salvage, after which a renderer forgets the files that have other lanes' rows too. */
    private @Nullable LastCopies cached;

    public Salvager(WorkerContext context, String source) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.source = source;
        this.otherSources = new RowsElsewhere(context.stores());
    }

    /** Reads the whole store, and returns the lanes that cannot be read, each with the reason. It changes nothing. */
    public SortedMap<Integer, String> findBrokenLanes() {
        // To a catalog that has gone back, a sound lane looks broken.
        ConfirmedRows.requireShown(context, catalog.table());
        SortedMap<Integer, String> broken = new TreeMap<>();
        int lanes = catalog.table().source(source).lanes().count();
        for (int lane = 0; lane < lanes; lane++) {
            Table table = catalog.table();
            try {
                scan(table, lane);
            } catch (MissingDataException e) {
                String place =
                        context.stores().rows(table, table.source(source)).placeOf(lane);
                broken.put(lane, "in %s: %s".formatted(place, e.getMessage()));
            }
        }
        return broken;
    }

    /**
     * The last write that reached a lane before it lost later ones, unless it is known to have been saved. The catalog may have
     * refused it, or have saved it before the horizon.
     */
    public Optional<RowStore.LastWrite> lastWriteInDoubt(int lane) {
        return lastWriteInDoubt(copyOf(catalog.table(), lane));
    }

    /** Says, for people, which rows a broken lane may have that its salvage will give up all the same. */
    public List<String> unwantedRows(int lane) {
        Table table = catalog.table();
        LaneCopy copy = copyOf(table, lane);
        List<String> lines = new ArrayList<>();
        if (!copy.shared().equals(LaneRange.shownBy(table.source(source), lane))) {
            lines.add("lane %d is a copy that went on with a lost catalog, so it goes back to what the backup had"
                    .formatted(lane));
        }
        if (!copy.unknownLosses(true).stretches().isEmpty()) {
            lines.add(
                    ("lane %d is a copy from before its last salvage. The rows that were given up stay out, since they may have been"
                                    + " sent again. If none were, this lets them come back: fedcat ingest %s --forget %s < /dev/null")
                            .formatted(lane, table.name(), GivenUp.noteId(source, lane)));
        }
        return lines;
    }

    /**
     * Says, for people, which records the table's logs still hold although they have moved. They may be the only copy of the rows
     * that the row store lost, so the collector leaves them until a discard.
     */
    public List<String> movedRecords() {
        Table table = catalog.table();
        List<String> found = new ArrayList<>();
        for (Source log : table.sources()) {
            try {
                long moved = log.kind() == SourceKind.LOG ? countMoved(table, log) : 0;
                if (moved > 0) {
                    found.add(
                            ("'%s' still holds up to %d records that have moved, which may include lost rows. After the salvage"
                                            + " they are kept until a discard, and fedcat backup export writes them out")
                                    .formatted(log.name(), moved));
                }
            } catch (StoreException e) {
                found.add(
                        "'%s' may still hold lost rows, but cannot be asked: %s".formatted(log.name(), e.getMessage()));
            }
        }
        return found;
    }

    /**
     * Commits a revision with what is left of a lane, and returns how many positions were given up. The store keeps a copy of
     * whatever this erases.
     *
     * @param keepLastWrite what to do with a {@link #lastWriteInDoubt}. One that the history shows as saved is always kept.
     */
    public long salvage(int lane, boolean keepLastWrite) {
        AtomicLong givenUp = new AtomicLong();
        RowWriter.untilSaved(context, () -> {
            try (RowWriter writer = RowWriter.await(context, catalog.table(), source, List.of(lane))) {
                Table table = writer.table();
                LaneCopy copy = copyOf(table, lane);
                boolean keep = keepLastWrite || lastWriteInDoubt(copy).isEmpty();
                long surviving = copy.store().survivingRevision(copy.shared(), keep);
                Set<Long> positions = writer.salvage(copy.shared(), keep, findUnwanted(writer, copy, keep));
                rescue(writer, lane, (revision, position) -> revision > surviving || positions.contains(position));
                givenUp.set(positions.size());
                LaneRange shown = LaneRange.shownBy(writer.source(), lane);
                // A publish and not a correction, since a hand-off that was copied before the loss has the better rows.
                Publish noRows = new Publish(
                        table.name(),
                        source,
                        writer.turn().token(),
                        table.schema().id(),
                        List.of(shown.onFrom(shown.to())));
                // An unfinished ingest into any source may have rows that had moved here, and that are given up now.
                List<Change> changes = new ArrayList<>(List.of(noRows));
                changes.addAll(SalvageNotes.of(context, "'%s'".formatted(source)));
                if (!positions.isEmpty()) {
                    changes.add(noteGivenUp(shown, writer.turn().token(), positions));
                }
                return writer.turn().commit(changes, givenUp.get(), "salvaged lane " + lane);
            }
        });
        return givenUp.get();
    }

    /**
     * A copy of a lane from before a salvage has the rows that were given up. One from before a restore may have rows that the
     * restored table has in its files, or takes from its log again.
     */
    private Set<Long> findUnwanted(RowWriter writer, LaneCopy copy, boolean keepLastWrite) {
        Table table = writer.table();
        GivenUp earlier = copy.unknownLosses(keepLastWrite);
        boolean mayDouble = table.restoredAt() > 0
                && !writer.store()
                        .confirmedRevisions(table.restoredAt())
                        .containsKey(copy.shared().lane());
        Set<Long> unwanted = new HashSet<>();
        if (!mayDouble && earlier.stretches().isEmpty()) {
            return unwanted;
        }
        writer.turn().rest();
        Projection none = Projection.of(table, writer.source(), List.of());
        try (RowReader rows = copy.store().readSurvivors(copy.shared(), keepLastWrite, none)) {
            Row row = rows.next();
            Predicate<Origin> isElsewhere = row != null && mayDouble ? otherSources.of(table) : any -> false;
            for (; row != null; row = rows.next()) {
                if (earlier.contains(row.position()) || isElsewhere.test(row.origin())) {
                    unwanted.add(row.position());
                }
            }
        }
        writer.turn().resume();
        return unwanted;
    }

    private void rescue(RowWriter writer, int lane, LastCopies.Lost isLost) {
        writer.turn().rest();
        if (cached == null) {
            cached = new LastCopies(context.stores(), writer.table(), writer.source());
        }
        cached.rescue(lane, isLost, revision -> revision);
        writer.turn().resume();
    }

    private Change noteGivenUp(LaneRange shown, long token, Set<Long> positions) {
        ProgressList notes = catalog.progress();
        GivenUp all = GivenUp.in(notes, source, shown.lane())
                .plus(LaneBounds.revisionAfter(shown.revision(), token), positions, shown.from());
        return Note.in(notes, GivenUp.noteId(source, shown.lane()), context).change(all);
    }

    private LaneCopy copyOf(Table table, int lane) {
        return LaneCopy.of(context, table, table.source(source), lane);
    }

    private Optional<RowStore.LastWrite> lastWriteInDoubt(LaneCopy copy) {
        return copy.store()
                .lastWriteInDoubt(copy.shared())
                .filter(write -> write.token() == 0 || !wasSaved(write.token()));
    }

    private boolean wasSaved(long token) {
        Long before = null;
        while (true) {
            List<History.Entry> page = await(context.client().history(context.table(), before, Limits.PAGE_SIZE))
                    .entries();
            if (page.stream()
                    .flatMap(entry -> entry.changes().stream())
                    .anyMatch(change -> change.writeToken() == token
                            || (change.token() == token && WRITES.contains(change.type())))) {
                return true;
            }
            if (page.isEmpty()) {
                return false;
            }
            before = page.get(0).version();
        }
    }

    private long countMoved(Table table, Source log) {
        LaneVector start = log.lanes().start();
        LaneVector floor = context.stores().log(table, log).floor(start.size());
        return IntStream.range(0, start.size())
                .mapToLong(lane -> Math.max(0, start.get(lane) - floor.get(lane)))
                .sum();
    }

    private void scan(Table table, int lane) {
        Source rows = table.source(source);
        RowStore store = context.stores().rows(table, rows);
        LaneRange shown = LaneRange.shownBy(rows, lane);
        store.requireRevision(lane, shown.revision());
        FittingRows.readAll(shown, range -> store.read(range, Projection.all(table, rows)));
    }
}
