package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static io.fedcat.catalog.Fixture.TTL_MS;
import static io.fedcat.catalog.Fixture.assertRefused;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static io.fedcat.model.error.ErrorCode.CLAIM_ENDED;
import static io.fedcat.model.error.ErrorCode.CLAIM_HELD;
import static io.fedcat.model.error.ErrorCode.CLAIM_MISMATCH;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rule 1: every claim in a commit must be live. */
class FenceTest {
    private final Fixture f = new Fixture();

    @BeforeEach
    void publishSomeRows() {
        f.publish("log", 0, 10);
    }

    @Test
    void aStaleMoverIsRefusedEvenBeforeItsReplacementCommits() {
        HandOff stale = f.copy("log", 0, 10);
        HandOff replacement = f.copy("log", 0, 10);

        f.refuse(CLAIM_ENDED, stale);
        f.save(replacement);
        f.refuse(CLAIM_ENDED, stale);
        assertThat(replacement.token()).isGreaterThan(stale.token());
        assertThat(f.manifests()).hasSize(1);
    }

    @Test
    void aClaimEndsAtItsExpiryWithoutWaitingForATick() {
        Commit commit = Commit.of("mover", f.copy("log", 0, 10));
        RequestId id = new RequestId(0, "late");

        Step inTime = f.catalog.apply(new Command.Submit(TTL_MS - 1, id, 0, commit, Identity.ANYONE));
        Step late = f.catalog.apply(new Command.Submit(TTL_MS, id, 0, commit, Identity.ANYONE));

        assertThat(inTime.changed()).containsExactly(EVENTS);
        assertRefused(((Answer.Decided) requireNonNull(late.answer())).outcome(), CLAIM_ENDED);
    }

    @Test
    void renewalKeepsALiveClaimButRevivesNone() {
        HandOff renewed = f.copy("log", 0, 10);
        long released = f.claim("log", MOVE, 1);
        f.submit(new ReleaseClaim(released)).orThrow();
        f.tick(TTL_MS - 1);

        Receipt.Renewed receipt = f.submit(new RenewClaims(List.of(renewed.token(), released, renewed.token())))
                .orThrow();
        f.tick(TTL_MS - 1);

        assertThat(receipt.ended()).containsExactly(released);
        assertRefused(f.submit(new ReleaseClaim(released)), CLAIM_ENDED);
        f.save(renewed);
        f.tick(1);
        assertThat(f.catalog.claimCount()).isZero();
    }

    @Test
    void aLaneHasOneClaimOfEachKind() {
        f.claim("rows", MOVE, 0, 2);

        assertRefused(f.acquire("rows", MOVE, "2-3", false), CLAIM_HELD, "tester", "10000 ms");
        f.acquire("rows", MOVE, "1,3", false).orThrow();
        f.acquire("rows", WRITE, "", false).orThrow();
        f.acquire("files", WRITE, "", false).orThrow();
        assertRefused(f.acquire("files", WRITE, "", false), CLAIM_HELD);
    }

    @Test
    void takingOverOneLaneEndsTheWholeClaim() {
        long wide = f.claim("log", MOVE);
        f.claim("log", MOVE, 3);

        f.refuse(CLAIM_ENDED, f.handOff("log", wide, f.schemaId(), LaneRange.of(0, 0, 10)));
    }

    @Test
    void aClaimIsGoodOnlyForItsOwnTableSourceKindAndLanes() {
        TableName other = TableName.parse("tidewater.other");
        f.save(Fixture.create(other, 4));
        long ofOtherTable = f.submit(new AcquireClaim(other, "log", MOVE, LaneSet.NONE, "tester", TTL_MS, false))
                .orThrow()
                .claim()
                .token();

        for (long token :
                List.of(ofOtherTable, f.claim("rows", MOVE), f.claim("log", WRITE), f.claim("log", MOVE, 1))) {
            f.refuse(CLAIM_MISMATCH, f.handOff("log", token, f.schemaId(), LaneRange.of(0, 0, 10)));
        }
    }

    @Test
    void aHandOffIntoRowsNeedsTheirWriteClaimToo() {
        long writer = f.claim("rows", WRITE);
        Destination rows = new Destination.ToRows("rows", writer, List.of(new LaneRange(0, 0, 10, 0)));
        HandOff handOff =
                new HandOff(EVENTS, "log", f.claim("log", MOVE), f.schemaId(), List.of(LaneRange.of(0, 0, 10)), rows);
        f.claim("rows", WRITE);

        f.refuse(CLAIM_ENDED, handOff, Long.toString(writer));
    }

    @Test
    void claimsDoNotOutliveTheirSourceOrTable() {
        Publish toOldRows = f.publication("rows", 0, 5);
        Publish toOldLog = f.publication("log", 1, 5);

        f.save(new DetachSource(EVENTS, f.schemaId(), "log", true));
        f.save(new AttachSource(EVENTS, f.schemaId(), SourceSpec.log("log", "/log", 4)));
        f.refuse(CLAIM_ENDED, toOldLog);

        f.save(new DropTable(EVENTS, f.schemaId()), Fixture.create(EVENTS, 4));
        f.refuse(CLAIM_ENDED, toOldRows);
        assertThat(f.table().id()).isEqualTo(2);
    }

    @Test
    void theCatalogHoldsOnlySoManyClaimsButATakeoverStillPasses() {
        int[] everyOther = IntStream.range(0, 31_250).map(i -> 2 * i).toArray();
        Fixture full = new Fixture(FormatLevel.LEVEL_11);
        AcquireClaim last = null;
        for (int i = 0; i < Limits.claimedRuns(FormatLevel.LEVEL_11) / everyOther.length; i++) {
            TableName table = new TableName("wide", "t" + i);
            full.save(Fixture.create(table, Limits.LANES_PER_SOURCE));
            last = new AcquireClaim(table, "log", MOVE, LaneSet.of(everyOther), "tester", 1000, true);
            full.submit(last).orThrow();
        }

        assertRefused(full.acquire("log", MOVE, "0", false), ErrorCode.TOO_LARGE, "claims");
        full.submit(requireNonNull(last)).orThrow();

        full.apply(new Command.Tick(full.now(), 0, 0).raisingTo(FormatLevel.LEVEL_12));
        full.acquire("log", MOVE, "0", false).orThrow();
    }
}
