package io.fedcat.harness.torture.checks;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.FailedRead;
import io.fedcat.harness.torture.history.Event.HistoryRead;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Histories that break the promises about commits, cuts, outcomes and change notifications, and some that only seem to. */
class VersionsTest {
    private static final Publish TEN_ROWS = Story.publish(Tables.LOG, 1, 0, 10);

    private final Story story = new Story();

    @BeforeEach
    void claimTheLog() {
        story.grant(1, Tables.LOG, ClaimKind.WRITE);
        story.grant(2, Tables.LOG, ClaimKind.MOVE);
    }

    @Test
    void aCutThatOverlapsACommitMayHaveItOrNot() {
        long before = story.now();
        story.commit(2, TEN_ROWS);
        story.at(before);
        story.cut(2, story.table(2, 0, 10));
        story.at(before);
        story.cut(1, story.table(1, 0, 0));
        assertThat(story.broken()).isEmpty();
    }

    @Test
    void aStaleCut() {
        story.commit(2, TEN_ROWS);
        story.cut(1, story.table(1, 0, 0));
        assertThat(story.broken()).containsExactly(Promise.CUT_INCLUDES_SAVED);
    }

    @Test
    void aStaleReadOfAnotherKind() {
        story.commit(2, TEN_ROWS);
        story.clock(1, 0);
        assertThat(story.broken()).containsExactly(Promise.READS_ARE_FRESH);
    }

    @Test
    void aCutGoesBackWhileTheCommitIsStillUnanswered() {
        RequestId id =
                story.send(RequestId.random(0), story.call("n1", Call.NO_REPLY), Commit.of("writer", TEN_ROWS), null);
        story.cut(2, story.table(2, 0, 10));
        story.cut(1, story.table(1, 0, 0));
        story.send(id, story.call(), Commit.of("writer", TEN_ROWS), new Outcome.Saved<>(new Receipt.Committed(2)));
        assertThat(story.broken()).containsExactly(Promise.CUTS_IN_ORDER);
    }

    @Test
    void theJavaClientDeliversOverlappingCutsOutOfOrder() {
        Call overlapping = Call.ofJavaClient("java", story.now(), story.now() + 5000, true);
        story.commit(2, TEN_ROWS);
        story.cut(overlapping, null, 2, story.table(2, 0, 10));
        story.cut(overlapping, null, 1, story.table(1, 0, 0));
        assertThat(story.broken()).containsExactly(Promise.CLIENT_IN_ORDER);
    }

    @Test
    void aSavedCommitIsLostAndItsVersionGivenAgain() {
        story.commit(2, TEN_ROWS);
        story.commit(2, Story.publish(Tables.LOG, 1, 0, 5));
        assertThat(story.broken()).containsExactly(Promise.SAVED_IS_KEPT);
    }

    @Test
    void aLaterCommitGetsALowerVersion() {
        story.commit(3, TEN_ROWS);
        story.commit(2, Story.addColumn(1));
        assertThat(story.broken()).containsExactly(Promise.COMMITS_IN_ORDER);
    }

    @Test
    void aRefusedCommitTakesEffect() {
        story.refused(Commit.of("writer", Story.publish(Tables.LOG, 1, 5, 10)), ErrorCode.BOUND_AHEAD);
        story.cut(2, story.table(2, 0, 10));
        assertThat(story.broken()).containsExactlyInAnyOrder(Promise.ONE_VERSION, Promise.ONE_VERSION_EACH);
    }

    @Test
    void halfACommitApplies() {
        story.commit(2, TEN_ROWS, Story.publish(Tables.LOG, 1, 10, 20));
        story.cut(2, story.table(2, 0, 10));
        assertThat(story.broken()).contains(Promise.ALL_OR_NOTHING);
    }

    @Test
    void aHandOffShowsItsFilesBeforeItsBound() {
        story.commit(2, TEN_ROWS);
        story.commit(3, Story.toFiles(Tables.LOG, 2, LaneRange.of(0, 0, 10)));
        story.cut(3, story.table(3, 10, 10, new Manifest("t2-0", 10, 1)));
        assertThat(story.broken()).isEmpty();
        story.cut(3, story.table(3, 0, 10, new Manifest("t2-0", 10, 1)));
        assertThat(story.broken()).containsExactly(Promise.ONE_VERSION);
    }

    @Test
    void aCutMixesSchemas() {
        story.commit(2, Story.addColumn(1));
        Table old = story.table(2, 0, 0);
        List<Column> columns = new ArrayList<>(old.schema().columns());
        columns.add(new Column(3, "a", ColumnType.parse("int"), false));
        story.cut(2, new Table(old.name(), old.id(), 2, new Schema(2, columns), old.sources()));
        assertThat(story.broken()).contains(Promise.ONE_SCHEMA);
    }

    @Test
    void aRangeIsHandedOffTwice() {
        story.commit(2, TEN_ROWS);
        story.commit(3, Story.toFiles(Tables.LOG, 2, LaneRange.of(0, 0, 5)));
        story.commit(4, Story.toFiles(Tables.LOG, 2, LaneRange.of(0, 0, 10)));
        assertThat(story.broken()).containsExactly(Promise.EVERY_ROW_ONCE);
    }

    @Test
    void aHandOffDropsALaterCorrection() {
        story.grant(3, Tables.ROWS, ClaimKind.WRITE);
        story.grant(4, Tables.ROWS, ClaimKind.MOVE);
        story.commit(2, Story.publish(Tables.ROWS, 3, 0, 10));
        story.commit(3, new Correct(Story.TABLE, Tables.ROWS, 3, 1, 0, 10, 3, List.of(5L)));
        story.commit(4, Story.toFiles(Tables.ROWS, 4, new LaneRange(0, 0, 5, 3)));
        assertThat(story.broken()).isEmpty();
        story.commit(5, Story.toFiles(Tables.ROWS, 4, new LaneRange(0, 5, 10, 3)));
        assertThat(story.broken()).containsExactly(Promise.MOVES_CHANGE_NO_ROW);
    }

    @Test
    void aHandOffUnderAnOldSchemaTakesRowsThatHaveTheNewColumn() {
        story.commit(2, TEN_ROWS);
        story.commit(3, Story.addColumn(1));
        story.commit(4, Story.publish(Tables.LOG, 1, 10, 20));
        story.commit(5, Story.toFiles(Tables.LOG, 2, LaneRange.of(0, 0, 10)));
        assertThat(story.broken()).isEmpty();
        story.commit(6, Story.toFiles(Tables.LOG, 2, LaneRange.of(0, 10, 11)));
        assertThat(story.broken()).containsExactly(Promise.MOVES_CHANGE_NO_ROW);
    }

    @Test
    void anAddedColumnRefusesAHandOffInFlight() {
        story.commit(2, TEN_ROWS);
        story.commit(3, Story.addColumn(1));
        story.refused(
                Commit.of("mover", Story.toFiles(Tables.LOG, 2, LaneRange.of(0, 0, 10))), ErrorCode.SCHEMA_CHANGED);
        assertThat(story.broken()).containsExactly(Promise.NO_NEEDLESS_REFUSAL);
    }

    @Test
    void aRetryGetsAnotherOutcome() {
        RequestId id = story.commit(2, TEN_ROWS);
        story.send(
                id, story.call(), Commit.of("writer", TEN_ROWS), new Outcome.Refused<>(ErrorCode.BOUND_BEHIND, "no"));
        assertThat(story.broken()).containsExactly(Promise.SAME_OUTCOME);
    }

    @Test
    void anIdIsForgottenAtOnce() {
        RequestId id = story.commit(2, TEN_ROWS);
        story.send(id, story.call(), Commit.of("writer", TEN_ROWS), new Outcome.Unknown<>(id, true, "forgotten"));
        assertThat(story.broken()).containsExactly(Promise.REMEMBERED);
    }

    @Test
    void anotherRequestGetsAUsedIdsOutcome() {
        RequestId id = story.commit(2, TEN_ROWS);
        story.send(id, story.call(), new ReleaseClaim(1), new Outcome.Saved<>(new Receipt.Committed(2)));
        assertThat(story.broken()).containsExactly(Promise.ID_REUSED);
    }

    @Test
    void aCommitThatIsNeverSettledFailsTheRunButMayExplainAVersion() {
        story.send(RequestId.random(0), story.call("n1", Call.NO_REPLY), Commit.of("writer", TEN_ROWS), null);
        story.cut(2, story.table(2, 0, 10));
        assertThat(story.broken()).containsExactly(Promise.PROGRESS);
    }

    @Test
    void aTableVanishes() {
        story.add(new FailedRead(story.call("n1", 404), "/v1/cut", ErrorCode.UNKNOWN_TABLE));
        assertThat(story.broken()).containsExactly(Promise.TRUE_ERRORS);
    }

    @Test
    void aFollowerMissesACommit() {
        story.commit(2, TEN_ROWS);
        story.commit(3, Story.publish(Tables.LOG, 1, 10, 20));
        story.add(new HistoryRead(story.call(), Story.TABLE, 1, 10, new History(3, List.of(entry(2), entry(3)))));
        assertThat(story.broken()).isEmpty();
        story.add(new HistoryRead(story.call(), Story.TABLE, 1, 10, new History(3, List.of(entry(3)))));
        assertThat(story.broken()).containsExactly(Promise.NO_MISSED_CHANGE);
    }

    @Test
    void aFollowerIsToldOfAStaleHistory() {
        story.commit(2, TEN_ROWS);
        story.add(new HistoryRead(story.call(), Story.TABLE, 1, 10, new History(1, List.of())));
        assertThat(story.broken()).containsExactly(Promise.NO_MISSED_CHANGE);
    }

    private static History.Entry entry(long version) {
        return new History.Entry(version, 0, "writer", null, List.of(new History.Note("publish", 1, "")));
    }
}
