package io.fedcat.harness.torture.workload.peak;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * One table of the peak load, with its publisher. Where each lane ends is a function of the number of publishes, so a cut
 * can be checked in full without a record of the commits.
 */
final class PeakTable {
    static final int LANES = 256;
    static final long PERIOD_MICROS = 500_000;

    /** Large steps make each commit leave over a kilobyte of history, so that minutes here stand for hours elsewhere. */
    private static final long STEP = 1L << 32;

    private final TableName name;
    private final FedcatClient client;
    private final PeakTally tally;
    private final Recorder recorder;
    private volatile long token;
    private volatile long sent;
    private volatile long saved;

    /** When the oldest publish that is not saved yet fell due, or when the next will. */
    private volatile long dueAt;

    private volatile boolean publishing;

    PeakTable(TableName name, FedcatClient client, PeakTally tally, Recorder recorder) {
        this.name = name;
        this.client = client;
        this.tally = tally;
        this.recorder = recorder;
    }

    TableName name() {
        return name;
    }

    /** Creates the table and takes its publisher's claim, which outlasts the run. */
    CompletableFuture<Void> create(Tables tables) {
        String home = tables.stores().resolve(name.name()) + "/";
        CreateTable creation = new CreateTable(
                name,
                List.of(new ColumnSpec(Cargo.KEY, ColumnType.of(ColumnType.Kind.LONG), true)),
                List.of(
                        SourceSpec.log(Tables.LOG, home + Tables.LOG, LANES),
                        SourceSpec.files(Tables.FILES, home + Tables.FILES)));
        AcquireClaim claim = new AcquireClaim(
                name,
                Tables.LOG,
                ClaimKind.WRITE,
                LaneSet.NONE,
                "peak",
                Duration.ofHours(1).toMillis(),
                true);
        return save(Commit.of("peak", creation))
                .thenCompose(created -> save(claim))
                .thenAccept(granted -> token = granted.claim().token());
    }

    void startAt(long time) {
        dueAt = time;
    }

    /** Publishes if a period has passed and the last publish is saved. Periods that passed meanwhile are merged. */
    void publishIfDue(long now) {
        if (publishing || now < dueAt) {
            return;
        }
        publishing = true;
        long nextDueAt = now - (now - dueAt) % PERIOD_MICROS + PERIOD_MICROS;
        long number = saved + 1;
        sent = number;
        CompletableFuture.supplyAsync(() -> publish(number), client.eventLoop())
                .thenCompose(this::save)
                .whenComplete((receipt, failure) -> {
                    if (failure != null) {
                        tally.broken(
                                Promise.SAVED_IS_KEPT,
                                "publish %d of %s to follow the one before; found %s".formatted(number, name, failure));
                        return;
                    }
                    tally.saved(recorder.now(), receipt.version());
                    saved = number;
                    dueAt = nextDueAt;
                    publishing = false;
                });
    }

    long lagMicros(long now) {
        return Math.max(0, now - dueAt);
    }

    /** Asks a reader for a cut, and checks it against what was known to be saved before the asking. */
    void read(FedcatClient reader, long intendedAt) {
        long minPublishes = saved;
        long minVersion = tally.highestVersion();
        tally.offered(intendedAt);
        reader.cut(name).whenComplete((cut, failure) -> {
            if (failure != null) {
                if (!Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED)
                        .contains(Problem.of(failure).code())) {
                    tally.broken(Promise.TRUE_ERRORS, "a cut of %s; found %s".formatted(name, failure));
                }
                return;
            }
            tally.served(intendedAt, recorder.now(), cut.version());
            LaneVector ends = cut.table().source(Tables.LOG).lanes().end();
            long publishes = ends.get(0) / STEP;
            if (cut.version() < minVersion || publishes < minPublishes) {
                tally.broken(
                        Promise.CUT_INCLUDES_SAVED,
                        "%s at version %d with %d publishes, or later; found version %d with %d"
                                .formatted(name, minVersion, minPublishes, cut.version(), publishes));
            }
            if (publishes > sent
                    || IntStream.range(0, LANES).anyMatch(lane -> ends.get(lane) != end(lane, publishes))) {
                tally.broken(
                        Promise.ONE_VERSION,
                        "the ends that %d publishes left in %s; found %s".formatted(publishes, name, ends));
            }
        });
    }

    private Commit publish(long number) {
        List<LaneRange> ranges = IntStream.range(0, LANES)
                .mapToObj(lane -> LaneRange.of(lane, end(lane, number - 1), end(lane, number)))
                .toList();
        return Commit.of("peak", new Publish(name, Tables.LOG, token, 0, ranges));
    }

    /** The upper half counts the publishes. The lower half is a hash, so that no encoding can predict a step. */
    private long end(int lane, long publishes) {
        return publishes == 0
                ? 0
                : publishes * STEP
                        + new SplittableRandom(name.hashCode() * STEP + publishes * LANES + lane).nextLong(STEP);
    }

    /** Sends a request under one id until it has an outcome. It fails if the request is refused or forgotten. */
    private <R extends Receipt> CompletableFuture<R> save(Request<R> request) {
        return client.newRequestId()
                .handle((id, failure) -> id == null ? unlessOver(() -> save(request)) : save(id, request))
                .thenCompose(receipt -> receipt);
    }

    private <R extends Receipt> CompletableFuture<R> save(RequestId id, Request<R> request) {
        return client.submit(id, request).thenCompose(outcome -> {
            if (outcome instanceof Outcome.Unknown<R> unknown && !unknown.forgotten()) {
                tally.writeTimedOut(recorder.now(), unknown.message());
                return unlessOver(() -> save(id, request));
            }
            return CompletableFuture.completedFuture(outcome.orThrow());
        });
    }

    /** A closed client fails every call at once, so retries must end with the load. */
    private <R> CompletableFuture<R> unlessOver(Supplier<CompletableFuture<R>> retry) {
        return tally.isClosed() ? new CompletableFuture<>() : retry.get();
    }
}
