package io.fedcat.catalog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Asks for claims, and keeps its own list of those that should be live. */
final class ClaimBook {
    private static final List<Long> TTLS_MS = List.of(2_000L, 30_000L, 600_000L);

    private final Replicas replicas;
    private final List<Claim> live = new ArrayList<>();
    private long lastToken;

    ClaimBook(Replicas replicas) {
        this.replicas = replicas;
    }

    boolean covers(long token, TableName table, Source source, ClaimKind kind, int... lanes) {
        return live().stream()
                .anyMatch(claim -> claim.token() == token
                        && isOn(claim, table, source, kind)
                        && Arrays.stream(lanes).allMatch(claim.lanes()::contains));
    }

    /** Mostly a token that is good for these lanes now. Otherwise any token at all. */
    long tokenFor(Dice dice, TableName table, Source source, ClaimKind kind, int... lanes) {
        if (dice.oneIn(15)) {
            return anyToken(dice);
        }
        for (Claim claim : live()) {
            if (covers(claim.token(), table, source, kind, lanes)) {
                return claim.token();
            }
        }
        acquire(dice, table, source, kind, dice.oneIn(2) ? LaneSet.NONE : LaneSet.of(lanes), true);
        return lastToken;
    }

    long anyToken(Dice dice) {
        return lastToken + 1 - dice.below(12);
    }

    Outcome<?> acquire(Dice dice, TableName table, Source source, ClaimKind kind, LaneSet asked, boolean force) {
        LaneSet lanes = asked.isEmpty() && source.kind() != SourceKind.FILES
                ? LaneSet.first(source.lanes().count())
                : asked;
        List<Claim> rivals = live().stream()
                .filter(claim -> isOn(claim, table, source, kind))
                .filter(claim -> lanes.isEmpty() || lanes.stream().anyMatch(claim.lanes()::contains))
                .toList();
        long ttlMs = dice.pick(TTLS_MS);
        Outcome<?> outcome =
                replicas.submit(new AcquireClaim(table, source.name(), kind, asked, "writer", ttlMs, force));
        assertThat(Replicas.isSaved(outcome)).as("granted, beside %s", rivals).isEqualTo(force || rivals.isEmpty());
        if (Replicas.isSaved(outcome)) {
            Claim claim = new Claim(
                    ++lastToken, table, source.name(), kind, lanes, "writer", ttlMs, replicas.clockMs() + ttlMs, null);
            assertThat(outcome.orThrow()).isEqualTo(new Receipt.Granted(claim));
            live.removeAll(rivals);
            live.add(claim);
        }
        return outcome;
    }

    void renew(long token) {
        List<Long> ended = live().stream().anyMatch(claim -> claim.token() == token) ? List.of() : List.of(token);
        assertThat(replicas.submit(new RenewClaims(List.of(token))).orThrow()).isEqualTo(new Receipt.Renewed(ended));
        live.replaceAll(old -> old.token() != token
                ? old
                : new Claim(
                        token,
                        old.table(),
                        old.source(),
                        old.kind(),
                        old.lanes(),
                        old.holder(),
                        old.ttlMs(),
                        replicas.clockMs() + old.ttlMs(),
                        null));
    }

    void release(long token) {
        boolean wasLive = live().removeIf(claim -> claim.token() == token);
        assertThat(Replicas.isSaved(replicas.submit(new ReleaseClaim(token)))).isEqualTo(wasLive);
    }

    void end(Predicate<Claim> which) {
        live.removeIf(which);
    }

    List<Claim> on(TableName table) {
        return live().stream().filter(claim -> claim.table().equals(table)).toList();
    }

    private List<Claim> live() {
        live.removeIf(claim -> claim.expiresAtMs() <= replicas.clockMs());
        return live;
    }

    private static boolean isOn(Claim claim, TableName table, Source source, ClaimKind kind) {
        return claim.table().equals(table) && claim.source().equals(source.name()) && claim.kind() == kind;
    }
}
