package io.fedcat.harness.torture.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.ClaimsRead;
import io.fedcat.harness.torture.history.Event.ClockRead;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ClaimList;
import io.fedcat.model.report.Clock;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RequestId;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Histories that break the promises about claims, and some that only seem to. */
class FencingTest {
    private static final Publish UNDER_FIRST = Story.publish(Tables.LOG, 1, 0, 10);
    private static final AcquireClaim POLITE = Story.ask(Tables.LOG, ClaimKind.WRITE, false);

    private final Story story = new Story();

    @BeforeEach
    void claimTheLog() {
        story.grant(1, POLITE);
    }

    @Test
    void aCommitSentAfterTheTakeoverIsSaved() {
        takeOver();
        story.commit(2, UNDER_FIRST);
        assertThat(story.broken()).containsExactly(Promise.FENCED);
    }

    @Test
    void aCommitThatOverlapsTheTakeoverMayBeSavedUnlessTheNewHoldersCutLacksIt() {
        slowly(2, UNDER_FIRST);
        takeOver();
        assertThat(story.broken()).isEmpty();
        story.cut(1, story.table(1, 0, 0));
        assertThat(story.broken()).containsExactly(Promise.FENCED);
    }

    @Test
    void theOldHoldersCommitIsOrderedAfterTheNewHolders() {
        slowly(3, Story.publish(Tables.LOG, 1, 10, 20));
        takeOver();
        story.commit(2, Story.publish(Tables.LOG, 2, 0, 10));
        assertThat(story.broken()).containsExactly(Promise.FENCED);
    }

    @Test
    void aCommitIsSavedAfterItsRelease() {
        story.saved(new ReleaseClaim(1), new Receipt.Released());
        story.commit(2, UNDER_FIRST);
        assertThat(story.broken()).containsExactly(Promise.FENCED);
    }

    @Test
    void aCommitIsSavedAfterTheClockHasPassedItsClaimsExpiry() {
        story.waitMs(Story.TTL_MS * 2);
        story.clock(1, 0);
        story.commit(2, UNDER_FIRST);
        assertThat(story.broken()).containsExactly(Promise.FENCED);
    }

    @Test
    void aCommitIsSavedUnderAClaimOnTheDroppedTable() {
        story.commit(2, new DropTable(Story.TABLE, 1), Story.TABLES.creation(Story.TABLE));
        story.commit(3, UNDER_FIRST);
        assertThat(story.broken()).containsExactly(Promise.FENCED);
    }

    @Test
    void aCommitIsSavedOnALaneThatItsClaimLacks() {
        story.commit(2, new Publish(Story.TABLE, Tables.LOG, 1, 1, List.of(LaneRange.of(1, 0, 10))));
        assertThat(story.broken()).containsExactly(Promise.FENCED);
    }

    @Test
    void aRenewalRevivesAClaim() {
        takeOver();
        story.saved(new RenewClaims(List.of(1L)), new Receipt.Renewed(List.of()));
        assertThat(story.broken()).containsExactly(Promise.ENDED_FOR_GOOD);
    }

    @Test
    void aTokenIsGivenTwice() {
        story.grant(1, Tables.ROWS, ClaimKind.WRITE);
        assertThat(story.broken()).containsExactly(Promise.TOKENS_RISE);
    }

    @Test
    void aLaterClaimGetsALowerToken() {
        story.grant(3, Tables.ROWS, ClaimKind.WRITE);
        story.grant(2, Tables.ROWS, ClaimKind.MOVE);
        assertThat(story.broken()).containsExactly(Promise.TOKENS_RISE);
    }

    @Test
    void aLaneIsGrantedAgainOnlyOnceItsClaimCanHaveExpired() {
        story.waitMs(Story.TTL_MS);
        story.grant(2, POLITE);
        assertThat(story.broken()).isEmpty();
        story.grant(3, POLITE);
        assertThat(story.broken()).containsExactly(Promise.ONE_HOLDER);
    }

    @Test
    void aRenewedClaimExpiresEarly() {
        story.waitMs(Story.TTL_MS / 2);
        story.saved(new RenewClaims(List.of(1L)), new Receipt.Renewed(List.of()));
        story.waitMs(Story.TTL_MS / 2 + 10);
        story.refused(Commit.of("writer", UNDER_FIRST), ErrorCode.CLAIM_ENDED);
        assertThat(story.broken()).containsExactly(Promise.CLAIM_LASTS);
    }

    @Test
    void aLiveClaimIsMissingFromTheList() {
        story.add(new ClaimsRead(story.call(), Story.TABLE, new ClaimList(0, List.of())));
        assertThat(story.broken()).containsExactly(Promise.CLAIM_LASTS);
    }

    @Test
    void aReleasedClaimStillKeepsOthersOut() {
        story.refused(POLITE, ErrorCode.CLAIM_HELD);
        assertThat(story.broken()).isEmpty();
        story.saved(new ReleaseClaim(1), new Receipt.Released());
        story.refused(POLITE, ErrorCode.CLAIM_HELD);
        assertThat(story.broken()).containsExactly(Promise.NO_NEEDLESS_REFUSAL);
    }

    @Test
    void theCatalogClockJumps() {
        story.add(new ClockRead(story.call(), new Clock(1, 900_000, 0, Story.PIN_MS, FormatLevel.NEWEST)));
        assertThat(story.broken()).containsExactly(Promise.CLAIM_LASTS);
    }

    private void takeOver() {
        story.grant(2, Tables.LOG, ClaimKind.WRITE);
    }

    /** A commit that is under way for the rest of the story. */
    private void slowly(long version, Change change) {
        Call slow = new Call("slow", "n1", story.now() + 1, story.now() + 50_000, Call.OK);
        story.send(
                RequestId.random(0),
                slow,
                Commit.of("slow", change),
                new Outcome.Saved<>(new Receipt.Committed(version)));
    }
}
