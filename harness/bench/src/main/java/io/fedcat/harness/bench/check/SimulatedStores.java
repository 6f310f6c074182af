package io.fedcat.harness.bench.check;

import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One table's log, row store and files. They hold ranges of positions in place of rows, and only the collector deletes. */
public final class SimulatedStores {
    /** A manifest's rows: a range of a partition, or of the row store's one lane. */
    private record Copy(boolean ofRows, LaneRange range) {}

    /** The rows of a snapshot: each lane's, from its first position up to these. */
    private record Reach(LaneVector log, long rows) {}

    private final Reach empty;
    private final Map<String, Copy> manifests = new HashMap<>();
    private final Map<String, Reach> snapshots = new HashMap<>();
    private Reach deleted;
    private long oldestRevision;

    public SimulatedStores(Table created) {
        empty = new Reach(created.source(TablePlan.LOG).lanes().start(), 0);
        deleted = empty;
    }

    public synchronized void writeManifest(String path, String source, LaneRange range) {
        manifests.put(path, new Copy(source.equals(TablePlan.ROWS), range));
    }

    /** @throws CatalogException if the files are missing, or have a gap or an overlap */
    public synchronized void writeSnapshot(String metadata, FileBounds of) {
        snapshots.put(metadata, reachOf(of));
    }

    /** @throws CatalogException unless the cut shows every row once, and all of its data is still there */
    public synchronized void scan(Table cut) {
        LaneVector logStart = cut.source(TablePlan.LOG).lanes().start();
        LaneBounds rows = cut.source(TablePlan.ROWS).lanes();
        Reach files = reachOf(cut.source(TablePlan.FILES).files());
        require(files.equals(new Reach(logStart, rows.start().get(0))), "the files do not end where the lanes start");
        require(
                IntStream.range(0, logStart.size()).allMatch(lane -> deleted.log.get(lane) <= logStart.get(lane)),
                "part of the log is gone");
        require(
                deleted.rows <= rows.start().get(0)
                        && oldestRevision <= rows.revision().get(0),
                "part of the row store is gone");
    }

    /** Deletes all that the catalog allows. */
    public synchronized void collect(Retention retention) {
        for (Retention.Store store : retention.stores()) {
            switch (store.kind()) {
                case LOG -> deleted = new Reach(store.start(), deleted.rows);
                case ROWS -> {
                    deleted = new Reach(deleted.log, store.start().get(0));
                    oldestRevision = store.revision().get(0);
                }
                case FILES -> {
                    Set<String> needed = new HashSet<>(store.manifests());
                    store.snapshots().forEach(snapshot -> needed.add(snapshot.metadata()));
                    Predicate<String> orphan = path -> !needed.contains(path)
                            && retention.hasEnded(FileToken.of(path).orElseThrow());
                    manifests.keySet().removeIf(orphan);
                    snapshots.keySet().removeIf(orphan);
                }
            }
        }
    }

    private Reach reachOf(FileBounds files) {
        Snapshot snapshot = files.snapshot();
        Reach base = snapshot == null ? empty : find(snapshots, snapshot.metadata());
        LaneVector.Editor log = base.log.edit(base.log.size());
        long rows = base.rows;
        for (Manifest manifest : files.manifests()) {
            Copy copy = find(manifests, manifest.path());
            require(
                    copy.range.from() == (copy.ofRows ? rows : log.get(copy.range.lane())),
                    "the files have a gap or an overlap");
            if (copy.ofRows) {
                rows = copy.range.to();
            } else {
                log.set(copy.range.lane(), copy.range.to());
            }
        }
        return new Reach(log.build(), rows);
    }

    private static <T> T find(Map<String, T> files, String path) {
        T file = files.get(path);
        if (file == null) {
            throw ErrorCode.BELOW_HORIZON.exception("the file %s is gone", path);
        }
        return file;
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw ErrorCode.BELOW_HORIZON.exception("%s", otherwise);
        }
    }
}
