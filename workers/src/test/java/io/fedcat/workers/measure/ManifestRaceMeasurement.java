package io.fedcat.workers.measure;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.local.Directories;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.fixture.SharedCluster;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.turn.Lanes;
import io.fedcat.workers.turn.Turn;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * What it costs movers of different lanes to commit at the same moment. Either each adds a manifest, as fedcat's do, or
 * each swaps the snapshot that it read for one with its files, as writers of a plain Iceberg table do. The swap is played
 * by a fold in the hand-off's commit, under a token that all movers share, so that only the fold's base can refuse it.
 */
@ExtendWith(SharedCluster.class)
class ManifestRaceMeasurement {
    private static final int ROWS_PER_LANE = 100;

    private enum Way {
        MANIFESTS,
        SWAP_RETRYING_AT_ONCE,
        /** For a random time of up to 100 ms, doubled after each refusal. */
        SWAP_BACKING_OFF
    }

    @Test
    void measure(LocalCluster cluster, @TempDir Path dir) {
        System.out.println("| Movers | Way | Commits sent | Median wait, ms | Longest wait, ms | Closing fold, ms |");
        for (int movers : new int[] {16, 64, 256}) {
            for (Way way : Way.values()) {
                try (Shipments shipments = new Shipments(cluster, dir.resolve("trial"), movers, 1)) {
                    new Race(shipments, movers, way).run();
                }
                Directories.delete(dir.resolve("trial"));
            }
        }
    }

    private static final class Race {
        private final Shipments shipments;
        private final int movers;
        private final Way way;
        private final WorkerContext context;
        private final Phaser allHaveCopied;
        private final AtomicLong commits = new AtomicLong();

        Race(Shipments shipments, int movers, Way way) {
            this.shipments = shipments;
            this.movers = movers;
            this.way = way;
            this.context = shipments.context("mover", event -> {}).withClaimTtl(Duration.ofMinutes(1));
            this.allHaveCopied = new Phaser(movers);
        }

        void run() {
            shipments.ingest(LOG, movers * ROWS_PER_LANE);
            long[] waits;
            try (Turn shared = Turn.await(context, FILES, ClaimKind.WRITE, LaneSet.NONE)) {
                List<CompletableFuture<Long>> moves = IntStream.range(0, movers)
                        .mapToObj(lane -> CompletableFuture.supplyAsync(
                                () -> move(lane, shared.token()), task -> new Thread(task).start()))
                        .toList();
                waits = moves.stream()
                        .mapToLong(CompletableFuture::join)
                        .sorted()
                        .toArray();
            }
            long start = System.nanoTime();
            new Folder(context, FILES, Duration.ZERO, 0).drain();
            long foldMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
            shipments.assertExact();
            System.out.printf(
                    "| %d | %s | %d | %d | %d | %d |%n",
                    movers, way, commits.get(), waits[movers / 2], waits[movers - 1], foldMs);
        }

        /** Returns the milliseconds from when all copies were durable until this one was saved. */
        private long move(int lane, long foldToken) {
            try (Turn turn = Turn.await(context, LOG, ClaimKind.MOVE, LaneSet.of(lane))) {
                Table table = turn.table();
                LaneRange range = Lanes.visible(table.source(LOG), lane);
                Manifest manifest = copy(table, range, turn.token());
                Destination into = new Destination.ToFiles(FILES, manifest.path(), manifest.rows());
                Change handOff = new HandOff(
                        table.name(), LOG, turn.token(), table.schema().id(), List.of(range), into);
                allHaveCopied.arriveAndAwaitAdvance();
                long start = System.nanoTime();
                for (int refusals = 0; ; refusals++) {
                    commits.incrementAndGet();
                    List<Change> changes = way == Way.MANIFESTS
                            ? List.of(handOff)
                            : List.of(handOff, swap(turn.table(), manifest, foldToken));
                    Optional<Problem> refusal = turn.commit(changes, manifest.rows(), "");
                    if (refusal.isEmpty()) {
                        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);
                    }
                    assertThat(refusal.get().code()).isEqualTo(ErrorCode.SNAPSHOT_MOVED);
                    backOff(refusals);
                }
            }
        }

        private Manifest copy(Table table, LaneRange range, long token) {
            Source log = table.source(LOG);
            try (RowReader rows = shipments.stores().log(table, log).read(range, Projection.all(table, log))) {
                return files(table)
                        .write(token, Projection.all(table, table.source(FILES)), rows)
                        .orElseThrow();
            }
        }

        private Fold swap(Table table, Manifest manifest, long token) {
            Snapshot base = table.source(FILES).files().snapshot();
            Snapshot next = files(table)
                    .fold(token, Projection.all(table, table.source(FILES)), new FileBounds(base, List.of(manifest)));
            return new Fold(
                    table.name(),
                    FILES,
                    token,
                    table.schema().id(),
                    base == null ? null : base.id(),
                    List.of(manifest.path()),
                    next.id(),
                    next.metadata());
        }

        private void backOff(int refusals) {
            if (way == Way.SWAP_BACKING_OFF) {
                long longestMs = Math.min(60_000, 100L << Math.min(refusals, 10));
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(TimeUnit.MILLISECONDS.toNanos(longestMs)));
            }
        }

        private FileStore files(Table table) {
            return shipments.stores().files(table, table.source(FILES));
        }
    }
}
