package io.fedcat.catalog.claims;

import io.fedcat.catalog.budget.Shares;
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
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The live claims. One that has ended is simply absent, and its token is never issued again, so it stays ended. */
public final class Claims {

    public static final long RUN_BYTES = 200;

    public static final Claims EMPTY = none(0);

    private final ClaimTree byToken;
    private final int size;
    private final LaneIndex byLane;
    private final long lastToken;
    private final ClaimCharges charges;

    private Claims(ClaimTree byToken, int size, LaneIndex byLane, long lastToken, ClaimCharges charges) {
        this.byToken = byToken;
        this.size = size;
        this.byLane = byLane;
        this.lastToken = lastToken;
        this.charges = charges;
    }

    public static Claims none(long lastToken) {
        return new Claims(ClaimTree.EMPTY, 0, LaneIndex.EMPTY, lastToken, ClaimCharges.NONE);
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
        return size;
    }

    /** In the order of their tokens. */
    public List<Claim> all() {
        List<Claim> all = new ArrayList<>(size());
        byToken.forEach((claim, expiresAtMs) -> all.add(expiringAt(claim, expiresAtMs)));
        return all;
    }

    interface ExpiryVisitor {
        void visit(long token, long expiresAtMs) throws IOException;
    }

    /** In the order of {@link #all}. */
    void forEachExpiry(ExpiryVisitor visitor) throws IOException {
        byToken.forEachExpiry(visitor);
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

    /** Those of the first so many that are live, {@link #asGranted}. It is quicker than asking for each. */
    public List<Claim> liveAmong(long[] tokens, int count) {
        return byToken.getAll(tokens, count);
    }

    public boolean isLive(long token) {
        return byToken.get(token) != null;
    }

    public Claim live(long token) {
        return expiringAt(asGranted(token), byToken.expiryOf(token));
    }

    /** Likewise and more quickly, but its expiry may be out of date. */
    public Claim asGranted(long token) {
        Claim claim = byToken.get(token);
        if (claim == null) {
            throw ErrorCode.CLAIM_ENDED.exception(
                    "expected the token of a live claim; found %d, which %s. Acquire a claim, then read a new cut",
                    token,
                    token < 1 || token > lastToken ? "was never granted" : "expired, was released or was taken over");
        }
        return claim;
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
        return new Claims(byToken.renewed(tokens, clockMs), size, byLane, lastToken, charges);
    }

    static Claim expiringAt(Claim old, long expiresAtMs) {
        return old.expiresAtMs() == expiresAtMs
                ? old
                : new Claim(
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
        if (!byToken.mayHaveExpiredBy(clockMs)) {
            return this;
        }
        List<Claim> ended = new ArrayList<>();
        Claims rest = new Claims(byToken.withoutExpired(clockMs, ended::add), size, byLane, lastToken, charges);
        for (Claim claim : ended) {
            rest = rest.minus(claim, rest.byToken);
        }
        return rest;
    }

    private Claims plus(Claim claim) {
        return new Claims(
                byToken.plus(claim),
                size + 1,
                byLane.plus(claim),
                Math.max(lastToken, claim.token()),
                charges.plus(claim));
    }

    private Claims minus(Claim claim) {
        return minus(claim, byToken.minus(claim.token()));
    }

    private Claims minus(Claim claim, ClaimTree others) {
        return new Claims(others, size - 1, byLane.minus(claim), lastToken, charges.minus(claim));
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
        Task<ClaimTree> byToken = new Task<>(
                () -> ClaimTree.of(claims, repeated -> BrokenInvariant.unless(false, "each token once", repeated)));
        Task<LaneIndex> byLane = new Task<>(() -> LaneIndex.of(claims));
        Task<ClaimCharges> charges = new Task<>(() -> ClaimCharges.of(claims));
        runner.accept(List.of(byLane, byToken, charges));
        return new Claims(byToken.result(), claims.size(), byLane.result(), lastToken, charges.result());
    }

    /** Checks what {@link #read} does not. */
    public void verify(Claim claim) {
        BrokenInvariant.unless(claim.token() <= lastToken, "a token that was issued", claim);
        BrokenInvariant.unless(
                byLane.rivalsOf(claim).equals(Set.of(claim.token())), "one claim of a kind on a lane", claim);
    }
}
