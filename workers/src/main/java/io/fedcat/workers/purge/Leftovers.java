package io.fedcat.workers.purge;

import static java.util.stream.Collectors.toSet;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.cache.TableCache;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.OriginRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** One search of a table's stores for the bytes of some dead rows. It goes by what the stores have, and not by what the cut shows. */
final class Leftovers {
    private static final long PAGE = 10_000;

    private enum Found {
        NONE,
        SOME,
        UNREADABLE
    }

    private final Stores stores;
    private final Table table;
    private final Retention retention;
    private final DeadSet dead;
    private final Corrected corrected;
    private final Set<String> clean;
    private final List<String> waiting = new ArrayList<>();
    private final List<String> stuck = new ArrayList<>();
    private final List<String> unreachable = new ArrayList<>();

    /** Whether a retained cut may show one of the rows in a log or a row store, and so in the cache. */
    private boolean isInLanes;

    /** @param clean the paths of the files that are known to hold none of the rows. It gains those that are found to. */
    Leftovers(Stores stores, Table table, Retention retention, DeadSet dead, Corrected corrected, Set<String> clean) {
        this.corrected = corrected;
        this.stores = stores;
        this.table = table;
        this.retention = retention;
        this.dead = dead;
        this.clean = clean;
    }

    /** The stores are searched in the order in which rows move, so that none slips behind the search. */
    Purge.Report report() {
        sources(SourceKind.LOG).forEach(this::searchLog);
        sources(SourceKind.ROWS).forEach(this::searchRows);
        isInLanes = !waiting.isEmpty() || !stuck.isEmpty();
        sources(SourceKind.FILES).forEach(this::searchFiles);
        if (corrected.version() > 0) {
            searchCorrected();
        }
        Stream.concat(
                        retention.stores().stream()
                                .filter(store -> store.tableId() == table.id())
                                .map(Retention.Store::source),
                        retention.departed().stream()
                                .filter(gone -> gone.tableId() == table.id())
                                .map(Retention.Departed::source))
                .filter(name -> table.find(name).isEmpty())
                .distinct()
                .forEach(name -> unreachable.add(
                        "'%s' was detached, and is not searched. A log keeps the records that were discarded with it"
                                .formatted(name)));
        if (!table.edits().ofGraves().isEmpty()) {
            unreachable.add(
                    "the hashes of the latest deleted keys stay among the table's metadata, so that a replay cannot bring their rows back");
        }
        if (retention.paused() && !waiting.isEmpty()) {
            stuck.add(Retention.PAUSE);
        }
        unreachable.add(
                "copies outside the stores, such as their backups, their former locations, a bucket's older versions, exports, the inboxes' files and the SQL servers' local copies, are not searched");
        return new Purge.Report(
                dead.size(), List.copyOf(waiting), stuck.stream().distinct().toList(), List.copyOf(unreachable));
    }

    private Stream<Source> sources(SourceKind kind) {
        return table.sources().stream().filter(source -> source.kind() == kind);
    }

    private void searchLog(Source source) {
        LogStore log = stores.log(table, source);
        LaneVector first = log.firstPositions(source.lanes().count());
        LaneVector retained = Tenancy.of(table, source).lowest(retention, Retention.Store::start);
        long shown = 0;
        long pinned = 0;
        long untrimmed = 0;
        for (int lane = 0; lane < source.lanes().count(); lane++) {
            LaneRange range = LaneRange.shownBy(source, lane);
            long oldest = Math.max(first.get(lane), lane < retained.size() ? retained.get(lane) : 0);
            shown += dead.countIn(source.name(), range);
            pinned += countIn(source, lane, oldest, range.from());
            untrimmed += countIn(source, lane, first.get(lane), Math.min(oldest, range.from()));
        }
        noteShown(source, shown);
        note(waiting, pinned, "that have moved on are in '%s' until the horizon has passed".formatted(source.name()));
        note(
                unreachable,
                untrimmed,
                ("that have moved on are still in the log '%s'. A topic loses them by its own retention, or once fedcat may trim it,"
                                + " and a local log when all of their segment has moved")
                        .formatted(source.name()));
        if (untrimmed > 0) {
            noteKept(source);
        }
    }

    private long countIn(Source log, int lane, long from, long to) {
        return from < to ? dead.countIn(log.name(), LaneRange.of(lane, from, to)) : 0;
    }

    private void searchRows(Source source) {
        RowStore store = stores.rows(table, source);
        long shown = 0;
        long moved = 0;
        for (int lane = 0; lane < source.lanes().count(); lane++) {
            LaneRange range = LaneRange.shownBy(source, lane);
            for (long from = range.to() == 0 ? 0 : store.firstPosition(lane); from < range.to(); from += PAGE) {
                for (OriginRun run : store.origins(
                        new LaneRange(lane, from, Math.min(range.to(), from + PAGE), range.revision()), true)) {
                    LaneRange entered = run.entered();
                    long left = Math.max(0, Math.min(run.length(), range.from() - run.position()));
                    moved += dead.countIn(run.first().source(), entered.upTo(entered.from() + left));
                    shown += dead.countIn(run.first().source(), entered.onFrom(entered.from() + left));
                }
            }
        }
        noteShown(source, shown);
        note(waiting, moved, "that have moved on are in '%s' until the horizon has passed".formatted(source.name()));
        if (moved > 0) {
            noteKept(source);
        }
        unreachable.add(
                "the database of '%s' may keep erased rows in its free pages and its own log".formatted(source.name()));
    }

    private void searchCorrected() {
        if (retention.horizon() < corrected.version() || retention.paused()) {
            waiting.add(
                    "the row store holds what corrections replaced until the horizon has passed. It is at version %d, and the last one was at %d"
                            .formatted(retention.horizon(), corrected.version()));
        }
        sources(SourceKind.ROWS).forEach(this::noteKept);
        long cached = TableCache.homeOf(table)
                .map(home -> corrected.eraseFromCache(
                        stores, table, stores.files(table, home).cache(), retention.horizon()))
                .orElse(0L);
        if (cached > 0) {
            waiting.add("%d cached files may hold what corrections replaced until the horizon has passed"
                    .formatted(cached));
        }
        sources(SourceKind.LOG)
                .forEach(log -> unreachable.add(
                        "the log '%s' has the first form of rows that were corrected in the row store, until it loses those records"
                                .formatted(log.name())));
    }

    private void noteShown(Source source, long rows) {
        if (source.move() == null) {
            note(
                    stuck,
                    rows,
                    "are in '%1$s', which no policy moves. Run: fedcat mover %2$s --from %1$s --to %3$s --leave 0s --every 0s --once"
                            .formatted(
                                    source.name(),
                                    table.name(),
                                    table.editStore().map(Source::name).orElse("FILES")));
        } else {
            note(
                    waiting,
                    rows,
                    "are in '%s' until a pool moves them, after %s"
                            .formatted(source.name(), source.move().leave()));
        }
    }

    private void searchFiles(Source source) {
        if (source.showsAttachedTable()) {
            unreachable.add("'%s' is attached history, whose rows only its owner can erase".formatted(source.name()));
            return;
        }
        FileStore store = stores.files(table, source);
        int ofBadRecords = store.badRecords().names().size();
        if (ofBadRecords > 0) {
            unreachable.add(
                    "%d files of '%s' hold bad records, which no statement can match. To erase them: fedcat bad-records %s --move-to FILE"
                            .formatted(ofBadRecords, source.name(), table.name()));
        }
        // A file that could not be read may have been half written, or have gone since. So it gets a second look.
        Set<String> suspects = store.everyFileOfRows().stream()
                .filter(path -> look(store, path) != Found.NONE)
                .collect(toSet());
        Map<String, String> cached = new HashMap<>();
        if (!isInLanes) {
            store.cache()
                    .listFiles()
                    .keySet()
                    .forEach(name -> cached.put(store.cache().pathOf(name), name));
        }
        long holding = 0;
        for (String path : suspects.isEmpty() ? List.<String>of() : store.everyFileOfRows()) {
            Found found = suspects.contains(path) ? look(store, path) : Found.NONE;
            if (found == Found.SOME && cached.containsKey(path)) {
                // No retained cut wants all of it, and whoever wants a part reads that from its store instead.
                store.cache().deleteFiles(List.of(cached.get(path)));
            } else if (found != Found.NONE) {
                holding++;
            }
        }
        if (holding > 0) {
            waiting.add(
                    "%d files of '%s' or its cache hold some until the horizon has passed. It is at version %d, and the table last changed at %d"
                            .formatted(holding, source.name(), retention.horizon(), table.changedAt()));
            noteKept(source);
        }
    }

    private Found look(FileStore store, String path) {
        if (dead.isEmpty() || clean.contains(path)) {
            return Found.NONE;
        }
        try (BatchReader origins = store.originsIn(path)) {
            for (Batch batch = origins.next(); batch != null; batch = origins.next()) {
                if (dead.dropFrom(batch).size() < batch.size()) {
                    return Found.SOME;
                }
            }
        } catch (StoreException e) {
            return Found.UNREADABLE;
        }
        clean.add(path);
        return Found.NONE;
    }

    private void noteKept(Source source) {
        stores.open(table, source)
                .kept()
                .forEach(what -> stuck.add("in '%s', %s. To free that: fedcat backup discard %s"
                        .formatted(source.name(), what, table.name())));
    }

    private static void note(List<String> into, long rows, String what) {
        if (rows > 0) {
            into.add(rows + " rows " + what);
        }
    }
}
