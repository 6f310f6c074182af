package io.fedcat.harness.bench.check;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableSet;

import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * One table's log, row store and files. They hold ranges of positions in place of rows, and only the collector deletes.
 *
 * <p>A run writes tens of millions of manifests, so a manifest's range is spelled in its name and is not stored. A manifest
 * exists unless a collection found its token ended and its name missing from the retention.
 */
public final class SimulatedStores {
    private static final String DIRECTORY = "metadata/";
    private static final String MANIFEST_SUFFIX = ".avro";
    private static final int UUID_CHARS = 36;
    private static final int LENGTH_BITS = 40;

    /** A manifest's rows: a range of a partition, or of the row store's one lane. */
    private record Copy(boolean ofRows, LaneRange range) {
        UUID toId() {
            long lane = 2L * range.lane() + (ofRows ? 1 : 0);
            return new UUID(range.from(), (lane << LENGTH_BITS) + (range.to() - range.from()));
        }

        static Copy of(UUID id) {
            long from = id.getMostSignificantBits();
            long lane = id.getLeastSignificantBits() >> LENGTH_BITS;
            long length = id.getLeastSignificantBits() - (lane << LENGTH_BITS);
            return new Copy(lane % 2 == 1, LaneRange.of((int) (lane / 2), from, from + length));
        }
    }

    /** The rows of a snapshot: each lane's, from its first position up to these. */
    private record Reach(LaneVector log, long rows) {}

    private final Reach empty;
    private final Map<String, Reach> snapshots = new HashMap<>();

    /** Which tokens the last collection found ended, and the manifests of those tokens that every collection has spared. */
    private LongPredicate hasEnded = token -> false;

    private Set<String> sparedManifests = Set.of();
    private List<Snapshot> lastNamedSnapshots = List.of();
    private Reach deleted;
    private long oldestRevision;
    private long lastToken;

    public SimulatedStores(Table created) {
        empty = new Reach(created.source(TablePlan.LOG).lanes().start(), 0);
        deleted = empty;
    }

    /** The name of the manifest that holds a range. It is as long as the names that real movers give. */
    public static String manifestOf(long token, String source, LaneRange range) {
        return DIRECTORY
                + FileToken.prefix(token)
                + new Copy(source.equals(TablePlan.ROWS), range).toId()
                + MANIFEST_SUFFIX;
    }

    public static String newSnapshotName(long token, SplittableRandom random) {
        return DIRECTORY + FileToken.prefix(token) + new UUID(random.nextLong(), random.nextLong()) + ".metadata.json";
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

    /**
     * Deletes all that the catalog allows.
     *
     * @throws CatalogException if a token that an earlier retention showed as ended has not ended in this retention
     */
    public synchronized void collect(Retention retention) {
        requireNoRevivedToken(retention);
        lastToken = retention.lastToken();
        for (Retention.Store store : retention.stores()) {
            switch (store.kind()) {
                case LOG -> deleted = new Reach(store.start(), deleted.rows);
                case ROWS -> {
                    deleted = new Reach(deleted.log, store.start().get(0));
                    oldestRevision = store.revision().get(0);
                }
                case FILES -> collectFiles(store, retention.lastToken(), retention.liveTokens());
            }
        }
    }

    /** Either a claim lives again (promise 4.3), or the collector was allowed to delete a live or future claim's files (5.6). */
    private void requireNoRevivedToken(Retention retention) {
        require(
                retention.lastToken() >= lastToken,
                "the last token fell from " + lastToken + " to " + retention.lastToken());
        for (long token : retention.liveTokens()) {
            require(!hasEnded.test(token), "the token " + token + " had ended, and is live again");
        }
    }

    private void collectFiles(Retention.Store needed, long newLastToken, List<Long> liveTokens) {
        LongPredicate endedNow = token -> token <= newLastToken && !liveTokens.contains(token);
        sparedManifests = needed.manifests().stream()
                .filter(path -> endedNow.test(Snapshot.tokenIn(path)) && exists(path))
                .collect(toUnmodifiableSet());
        hasEnded = endedNow;

        Set<String> named = needed.snapshots().stream().map(Snapshot::metadata).collect(toUnmodifiableSet());
        snapshots.keySet().removeIf(path -> !named.contains(path) && endedNow.test(Snapshot.tokenIn(path)));
        // A real collector would wait for the folder's claim to end, but here that claim lasts for the whole run.
        lastNamedSnapshots.stream()
                .map(Snapshot::metadata)
                .filter(path -> !named.contains(path))
                .forEach(snapshots::remove);
        lastNamedSnapshots = needed.snapshots();
    }

    private boolean exists(String manifest) {
        return !hasEnded.test(Snapshot.tokenIn(manifest)) || sparedManifests.contains(manifest);
    }

    private Copy read(String manifest) {
        if (!exists(manifest)) {
            throw gone(manifest);
        }
        int end = manifest.length() - MANIFEST_SUFFIX.length();
        return Copy.of(UUID.fromString(manifest.substring(end - UUID_CHARS, end)));
    }

    private Reach reachOf(FileBounds files) {
        Snapshot snapshot = files.snapshot();
        Reach base = snapshot == null ? empty : snapshots.get(snapshot.metadata());
        if (base == null) {
            throw gone(requireNonNull(snapshot).metadata());
        }
        LaneVector.Editor log = base.log.edit(base.log.size());
        long rows = base.rows;
        for (Manifest manifest : files.manifests()) {
            Copy copy = read(manifest.path());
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

    private static CatalogException gone(String path) {
        return ErrorCode.BELOW_HORIZON.exception("the file %s is gone", path);
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw ErrorCode.BELOW_HORIZON.exception("%s", otherwise);
        }
    }
}
