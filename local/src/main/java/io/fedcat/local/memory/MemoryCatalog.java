package io.fedcat.local.memory;

import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.Backup;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.Step;
import io.fedcat.catalog.budget.Capacity;
import io.fedcat.model.access.Identity;
import io.fedcat.model.request.Submission;
import io.fedcat.model.table.CatalogId;
import io.fedcat.server.raft.RestoreChoices;
import io.fedcat.server.state.Result;
import io.fedcat.server.write.EncodedOutcome;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The state machine behind a lock, with a clock. It ticks when it is used, so it needs no thread. */
public final class MemoryCatalog {
    private static final long TICK_MS = 50;

    private final CatalogId candidateId = CatalogId.random();
    private final long retentionMs;
    private final long beganAtNanos = System.nanoTime();
    private long beganAtMs;
    private long tickedAtMs;
    private Catalog catalog;
    private CompletableFuture<Void> nextRequest = new CompletableFuture<>();

    private MemoryCatalog(Catalog first, Duration retention) {
        this.catalog = first;
        this.retentionMs = retention.toMillis();
        this.beganAtMs = first.clock().clockMs();
        tick(beganAtMs);
    }

    public static MemoryCatalog empty(Duration retention) {
        return new MemoryCatalog(Catalog.EMPTY, retention);
    }

    public static MemoryCatalog restore(Path backup, RestoreChoices choices, Duration retention) {
        try (InputStream in = new BufferedInputStream(Files.newInputStream(backup))) {
            return new MemoryCatalog(choices.applyTo(Backup.read(in)).restore(choices.nowMs()), retention);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As a copy of a sole voter's disk would be. */
    public MemoryCatalog copy() {
        return new MemoryCatalog(current(), Duration.ofMillis(retentionMs));
    }

    /** As of now. */
    public synchronized Catalog current() {
        long nowMs = nowMs();
        // A leader would have ticked just after the last request, and the horizon counts from that tick.
        if (nowMs - tickedAtMs >= 2 * TICK_MS) {
            tick(Math.max(tickedAtMs + TICK_MS, catalog.clock().clockMs()));
        }
        if (nowMs - tickedAtMs >= TICK_MS) {
            tick(nowMs);
        }
        return catalog;
    }

    /** Moves the catalog clock on, so that claims and pins expire and the horizon follows, without anybody waiting. */
    public synchronized void pass(Duration time) {
        tick(nowMs());
        beganAtMs += time.toMillis();
        tick(nowMs());
    }

    EncodedOutcome submit(Submission submission) {
        Step step;
        CompletableFuture<Void> waiting;
        synchronized (this) {
            catalog.level().require(submission.request().levelToEnter(), "this request");
            step = current()
                    .apply(new Command.Submit(
                            nowMs(), submission.id(), submission.fingerprint(), submission.request(), Identity.ANYONE));
            catalog = step.catalog();
            waiting = nextRequest;
            nextRequest = new CompletableFuture<>();
        }
        waiting.complete(null);
        return EncodedOutcome.of(
                new Result(requireNonNull(step.answer()), step.catalog().clock().clockMs()));
    }

    /** Completes after the next request. */
    synchronized CompletableFuture<Void> nextRequest() {
        return nextRequest.copy();
    }

    private long nowMs() {
        return beganAtMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganAtNanos);
    }

    private void tick(long stampMs) {
        tickedAtMs = stampMs;
        catalog = catalog.apply(new Command.Tick(
                        stampMs, catalog.version(), retentionMs, Long.MAX_VALUE, candidateId, Capacity.UNLIMITED))
                .catalog();
    }
}
