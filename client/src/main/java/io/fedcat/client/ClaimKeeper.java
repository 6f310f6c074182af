package io.fedcat.client;

import io.fedcat.client.transport.Tasks;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RenewClaims;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Renews held claims three times a lifetime. Those that fall due together share a request. */
final class ClaimKeeper {
    private static final int RENEWALS_PER_LIFETIME = 3;
    private static final long MIN_GATHER_MS = 20;

    /** A renewal may wait for others for this part of its claim's lifetime, of which two thirds are left. */
    private static final int GATHER_PART = 50;

    private static final long MAX_GATHER_MS = 1000;

    private final Tasks loop;
    private final Writer writer;
    private final List<HeldClaim> due = new ArrayList<>();
    private long renewAtNanos;
    private boolean closed;

    ClaimKeeper(Tasks loop, Writer writer) {
        this.loop = loop;
        this.writer = writer;
    }

    HeldClaim keep(Claim claim) {
        HeldClaim held = new HeldClaim(claim, writer);
        loop.execute(() -> schedule(held, writer.reckonedClockMs() - (claim.expiresAtMs() - claim.ttlMs())));
        return held;
    }

    void close() {
        closed = true;
    }

    /** @param usedMs how much of its lifetime may have passed already, since a busy catalog's answer comes late */
    private void schedule(HeldClaim held, long usedMs) {
        long periodMs = held.claim().ttlMs() / RENEWALS_PER_LIFETIME;
        loop.after(Math.max(0, periodMs - Math.max(0, usedMs)), () -> fallDue(held));
    }

    private void fallDue(HeldClaim held) {
        if (closed || !held.isRenewing()) {
            return;
        }
        due.add(held);
        long gatherMs =
                Math.max(MIN_GATHER_MS, Math.min(MAX_GATHER_MS, held.claim().ttlMs() / GATHER_PART));
        long latestNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(gatherMs);
        if (due.size() == RenewClaims.MAX_TOKENS) {
            renewDue();
        } else if (due.size() == 1 || latestNanos - renewAtNanos < 0) {
            renewAtNanos = latestNanos;
            loop.after(gatherMs, this::renewDue);
        }
    }

    private void renewDue() {
        List<HeldClaim> batch = due.stream().filter(HeldClaim::isRenewing).toList();
        due.clear();
        if (batch.isEmpty()) {
            return;
        }
        long sentAtMs = writer.reckonedClockMs();
        writer.renew(new RenewClaims(batch.stream().map(HeldClaim::token).toList()))
                .whenComplete((outcome, failure) -> loop.execute(() -> {
                    long usedMs = writer.reckonedClockMs() - sentAtMs;
                    if (outcome instanceof Outcome.Saved<Receipt.Renewed> saved) {
                        renewed(batch, new HashSet<>(saved.receipt().ended()), usedMs);
                    } else if (isForbidden(outcome, failure)) {
                        renewed(batch, batch.stream().map(HeldClaim::token).collect(Collectors.toSet()), usedMs);
                    } else if (failure != null) {
                        // Its credential was turned down, which takes longer to mend than an election does.
                        batch.forEach(held -> schedule(held, 0));
                    } else {
                        // The catalog clock stands still without a majority, so the claims may well be live yet.
                        batch.forEach(this::fallDue);
                    }
                }));
    }

    /** The node that takes a renewal checks the grant, and the state machine checks it again. */
    private static boolean isForbidden(@Nullable Outcome<?> outcome, @Nullable Throwable failure) {
        return failure != null
                ? Problem.of(failure).code() == ErrorCode.FORBIDDEN
                : outcome instanceof Outcome.Refused<?> refused && refused.code() == ErrorCode.FORBIDDEN;
    }

    private void renewed(List<HeldClaim> batch, Set<Long> ended, long usedMs) {
        for (HeldClaim held : batch) {
            if (!ended.contains(held.token())) {
                schedule(held, usedMs);
            } else if (held.isRenewing()) {
                held.stopRenewing();
                held.lost().complete(null);
            }
        }
    }
}
