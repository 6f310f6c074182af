package io.fedcat.catalog.claims;

import io.fedcat.catalog.budget.Shares;
import io.fedcat.catalog.collections.HashTrie;
import io.fedcat.catalog.collections.InOrder;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.catalog.snapshot.Task;
import io.fedcat.catalog.snapshot.Values;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/** The live claims. One that has ended is simply absent, and its token is never issued again, so it stays ended. */
public final class Claims {

    public static final long RUN_BYTES = 200;

    public static final Claims EMPTY = none(0);

    /** When to look whether a claim has expired. A renewal leaves this alone, so most looks only set a later one. */
    private record Look(long atMs, long token) implements Comparable<Look> {
        static Look at(Claim claim) {
            return new Look(claim.expiresAtMs(), claim.token());
        }

        @Override
        public int compareTo(Look other) {
            return atMs == other.atMs ? Long.compare(token, other.token) : Long.compare(atMs, other.atMs);
        }
    }

    private record Held(Claim claim, Look look) {}

    private final HashTrie<Long, Held> byToken;
    private final TreePSet<Look> looks;
    private final LaneIndex byLane;
    private final long lastToken;
    private final ClaimCharges charges;

    private Claims(
            HashTrie<Long, Held> byToken,
            TreePSet<Look> looks,
            LaneIndex byLane,
            long lastToken,
            ClaimCharges charges) {
        this.byToken = byToken;
        this.looks = looks;
        this.byLane = byLane;
        this.lastToken = lastToken;
        this.charges = charges;
    }

    public static Claims none(long lastToken) {
        return new Claims(HashTrie.empty(), TreePSet.empty(), LaneIndex.EMPTY, lastToken, ClaimCharges.NONE);
    }

    public long lastToken() {
        return lastToken;
    }

    /** The memory that the claims on each namespace take. */
    public Shares charges() {
        return charges.byNamespace();
    }

    /** The memory that one principal's claims take. */
    public long bytesHeldBy(String principal) {
        return charges.byPrincipal().useBy(principal).ofNamespace();
    }

    public int size() {
        return looks.size();
    }

    /** In an order that depends only on their tokens. */
    public List<Claim> all() {
        List<Claim> all = new ArrayList<>(size());
        byToken.forEach((token, held) -> all.add(held.claim));
        return all;
    }

    /** In the order of their tokens. */
    public List<Claim> on(TableName table) {
        return byLane.tokensOn(table).stream().map(this::live).toList();
    }

    public @Nullable Claim poolClaimOn(Table table) {
        Long token = table.sources().isEmpty()
                ? null
                : byLane.tokenAt(
                        table.name(), new LaneIndex.Start(table.sources().get(0).name(), ClaimKind.POOL, 0));
        return token == null ? null : live(token);
    }

    public @Nullable Claim editClaimOn(Table table) {
        return table.editStore()
                .map(store -> byLane.tokenAt(table.name(), new LaneIndex.Start(store.name(), ClaimKind.EDIT, 0)))
                .map(this::live)
                .orElse(null);
    }

    /** The highest token up to which no claim that can write to the table is live, or ever will be. */
    public long endedThrough(TableName table) {
        return on(table).stream()
                .filter(claim -> claim.kind() != ClaimKind.POOL)
                .mapToLong(claim -> claim.token() - 1)
                .reduce(lastToken(), Math::min);
    }

    /** Those of these that are live. It is quicker than asking for each. */
    public List<Claim> liveAmong(List<Long> tokens) {
        List<Held> found = byToken.getAll(tokens);
        List<Claim> claims = new ArrayList<>(found.size());
        for (int i = 0; i < found.size(); i++) {
            claims.add(found.get(i).claim);
        }
        return claims;
    }

    public boolean isLive(long token) {
        return byToken.get(token) != null;
    }

    public Claim live(long token) {
        Held held = byToken.get(token);
        if (held == null) {
            throw ErrorCode.CLAIM_ENDED.exception(
                    "expected the token of a live claim; found %d, which %s. Acquire a claim, then read a new cut",
                    token,
                    token < 1 || token > lastToken ? "was never granted" : "expired, was released or was taken over");
        }
        return held.claim;
    }

    /** Adds a claim under the next token. */
    public Claims grant(
            AcquireClaim request, @Nullable String principal, Table table, long clockMs, FormatLevel level) {
        Source source = table.source(request.source());
        Claim claim = new Claim(
                lastToken + 1,
                table.name(),
                source.name(),
                request.kind(),
                lanesFor(request, source),
                request.holder(),
                request.ttlMs(),
                clockMs + request.ttlMs(),
                principal);
        Claims cleared = this;
        for (long token : byLane.rivalsOf(claim)) {
            Claim rival = live(token);
            if (!request.force()) {
                throw ErrorCode.CLAIM_HELD.exception(
                        "expected no other %s claim on those lanes of '%s'; found token %d, held by '%s' for %d ms more."
                                + " Wait for it to end, or take it over with force",
                        rival.kind(), rival.source(), token, rival.holder(), rival.expiresAtMs() - clockMs);
            }
            cleared = cleared.minus(rival);
        }
        Claims granted = cleared.plus(claim);
        Limits.atMost("runs of lanes under live claims", granted.byLane.size(), Limits.claimedRuns(level));
        return granted;
    }

    private static LaneSet lanesFor(AcquireClaim request, Source source) {
        if (source.kind() == SourceKind.FILES && request.kind() == ClaimKind.MOVE) {
            throw ErrorCode.WRONG_SOURCE_KIND.exception(
                    "expected a log or a row store for a move claim; found the file store '%s'", source.name());
        }
        int count = source.kind() == SourceKind.FILES ? 0 : source.lanes().count();
        List<LaneSet.Run> runs = request.lanes().runs();
        if (runs.isEmpty()) {
            return LaneSet.first(count);
        }
        int highest = runs.get(runs.size() - 1).last();
        if (highest >= count) {
            throw ErrorCode.UNKNOWN_LANE.exception(
                    "expected lanes among the %d of '%s'; found lane %d", count, source.name(), highest);
        }
        return request.lanes();
    }

    /** Gives those of these claims that are live their full lifetime again. */
    public Claims renew(List<Long> tokens, long clockMs) {
        HashTrie.Editor<Long, Held> changed = byToken.edit();
        for (Long token : tokens) {
            Held held = changed.get(token);
            if (held != null) {

                Claim renewed = expiringAt(held.claim, clockMs + held.claim.ttlMs());
                changed.set(token, new Held(renewed, held.look));
            }
        }
        return new Claims(changed.build(), looks, byLane, lastToken, charges);
    }

    static Claim expiringAt(Claim old, long expiresAtMs) {
        return new Claim(
                old.token(),
                old.table(),
                old.source(),
                old.kind(),
                old.lanes(),
                old.holder(),
                old.ttlMs(),
                expiresAtMs,
                old.principal());
    }

    public Claims release(long token) {
        return minus(live(token));
    }

    /** Ends some of a table's claims. */
    public Claims end(TableName table, Predicate<Claim> which) {
        Claims rest = this;
        for (Claim claim : on(table)) {
            rest = which.test(claim) ? rest.minus(claim) : rest;
        }
        return rest;
    }

    public Claims expire(long clockMs) {
        Claims rest = this;
        while (!rest.looks.isEmpty() && rest.looks.first().atMs <= clockMs) {
            Claim claim = rest.live(rest.looks.first().token);
            rest = claim.expiresAtMs() <= clockMs ? rest.minus(claim) : rest.lookingAgainAtFirst(claim);
        }
        return rest;
    }

    private Claims lookingAgainAtFirst(Claim claim) {
        Look next = Look.at(claim);
        return new Claims(
                byToken.plus(claim.token(), new Held(claim, next)),
                looks.minusFirst().plus(next),
                byLane,
                lastToken,
                charges);
    }

    private Claims plus(Claim claim) {
        Look look = Look.at(claim);
        return new Claims(
                byToken.plus(claim.token(), new Held(claim, look)),
                looks.plus(look),
                byLane.plus(claim),
                Math.max(lastToken, claim.token()),
                charges.plus(claim));
    }

    private Claims minus(Claim claim) {
        return new Claims(
                byToken.minus(claim.token()),
                looks.minus(Objects.requireNonNull(byToken.get(claim.token())).look),
                byLane.minus(claim),
                lastToken,
                charges.minus(claim));
    }

    public void write(FrameWriter out) throws IOException {
        out.item().number(lastToken);
        List<Claim> claims = all();
        if (!out.level().has(FormatLevel.LEVEL_12)) {
            claims.sort(Comparator.comparingLong(Claim::expiresAtMs).thenComparingLong(Claim::token));
        }
        out.items(claims, Values::writeClaim);
    }

    public static Claims read(FrameReader in) throws IOException {
        long lastToken = in.item().number();
        return of(in.items(Values::readClaim), lastToken, tasks -> tasks.forEach(Runnable::run));
    }

    /** @param runner runs all the tasks in any order before it returns */
    static Claims of(List<Claim> claims, long lastToken, Consumer<List<Runnable>> runner) {
        List<Look> looks = claims.stream().map(Look::at).toList();
        HashTrie.Editor<Long, Held> byToken = EMPTY.byToken.edit();
        Task<TreePSet<Look>> inOrder = new Task<>(() -> InOrder.treeOf(looks, Comparator.naturalOrder()));
        Task<LaneIndex> byLane = new Task<>(() -> LaneIndex.of(claims));
        Task<ClaimCharges> charges = new Task<>(() -> ClaimCharges.of(claims));
        runner.accept(List.of(
                () -> IntStream.range(0, claims.size()).forEach(i -> {
                    Claim claim = claims.get(i);
                    BrokenInvariant.unless(byToken.get(claim.token()) == null, "each token once", claim);
                    byToken.set(claim.token(), new Held(claim, looks.get(i)));
                }),
                inOrder,
                byLane,
                charges));
        return new Claims(byToken.build(), inOrder.result(), byLane.result(), lastToken, charges.result());
    }

    /** Checks what {@link #read} does not. */
    public void verify(Claim claim) {
        BrokenInvariant.unless(claim.token() <= lastToken, "a token that was issued", claim);
        BrokenInvariant.unless(
                byLane.rivalsOf(claim).equals(Set.of(claim.token())), "one claim of a kind on a lane", claim);
    }
}
