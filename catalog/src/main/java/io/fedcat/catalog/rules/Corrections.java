package io.fedcat.catalog.rules;

import io.fedcat.catalog.history.Summaries;
import io.fedcat.catalog.tables.RowLane;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.catalog.tables.Tally;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Seal;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.Collections;
import java.util.Objects;

/**
 * Rule 4: corrections survive moves. A hand-off that a correction has overtaken is refused. The mover can then move the
 * clean prefix, or seal the range so that its next copy cannot be overtaken.
 */
final class Corrections {
    private Corrections() {}

    static History.Note apply(Draft draft, Correct correct) {
        TableState state = draft.get(correct.table());
        int lane = correct.lane();
        Source source = claimedLane(draft, state.table(), correct.source(), lane, correct.token(), ClaimKind.WRITE);
        EditRules.requireTurn(draft, state.table(), correct);
        LaneBounds bounds = source.lanes();
        Continuity.requireAt(source, lane, "end", bounds.end().get(lane), correct.end());
        Continuity.requireAt(source, lane, "revision", bounds.revision().get(lane), correct.revision());
        Continuity.requireReached(
                source, lane, "last position", correct.end() - 1, Collections.max(correct.positions()));
        long lowest = Collections.min(correct.positions());
        RowLane rowLane = state.rowLane(source.name(), lane);
        if (lowest < bounds.start().get(lane)) {
            throw ErrorCode.ROW_LEFT.exception(
                    "expected a position from the watermark of lane %d of '%s', %d, on; found %d, whose row has left",
                    lane, source.name(), bounds.start().get(lane), lowest);
        }
        if (lowest < rowLane.sealedTo() && draft.claims().isLive(rowLane.sealToken())) {
            throw ErrorCode.ROW_SEALED.exception(
                    "expected a position from %d on in lane %d of '%s'; found %d, which the mover with token %d has sealed",
                    rowLane.sealedTo(), lane, source.name(), lowest, rowLane.sealToken());
        }
        SchemaFit.count(draft, state.table(), source, correct.schemaId());
        SchemaFit.require(state, source, correct.schemaId())
                .requireNoNewValues(state.marks(source.name()), lane, correct.revision());

        long revision = LaneBounds.revisionAfter(correct.revision(), correct.token());
        int deleted = Objects.requireNonNullElse(
                correct.deleted(), correct.positions().size());
        Tally tally = state.tally().plusDeleted(deleted);
        state = state.with(draft.level().has(FormatLevel.LEVEL_12) ? tally.withCorrectionAt(draft.version()) : tally);
        draft.put(state.with(source.with(new LaneBounds(
                        bounds.start(), bounds.end(), bounds.revision().with(lane, revision))))
                .withRowLane(source.name(), lane, rowLane.written(lowest, revision)));
        return new History.Note(
                "correct",
                correct.token(),
                source.name() + " lane " + lane + ", "
                        + Summaries.count(correct.positions().size(), "row") + " from " + lowest + " on");
    }

    static History.Note seal(Draft draft, Seal seal) {
        TableState state = draft.get(seal.table());
        int lane = seal.lane();
        Source source = claimedLane(draft, state.table(), seal.source(), lane, seal.token(), ClaimKind.MOVE);
        Continuity.requireReached(source, lane, "end", source.lanes().end().get(lane), seal.to());
        draft.put(state.withRowLane(
                source.name(), lane, state.rowLane(source.name(), lane).sealed(seal.token(), seal.to())));
        return new History.Note("seal", seal.token(), source.name() + " lane " + lane + " below " + seal.to());
    }

    /** Lets a range that is not empty leave a row store, unless it was corrected or published after it was copied. */
    static TableState leave(TableState state, Source source, LaneRange range) {
        int lane = range.lane();
        Continuity.requireReached(
                source, lane, "revision", source.lanes().revision().get(lane), range.revision());
        RowLane rowLane = state.rowLane(source.name(), lane);
        long written = rowLane.firstWrittenAfter(range.revision());
        if (written < range.to()) {
            throw ErrorCode.RANGE_CORRECTED.exception(
                    "expected no correction or publish below %d in lane %d of '%s' after revision %d; found one at"
                            + " position %d. Move the rows below it, or seal the range and copy it again",
                    range.to(), lane, source.name(), range.revision(), Math.max(written, range.from()));
        }
        return state.withRowLane(source.name(), lane, rowLane.startingAt(range.to()));
    }

    private static Source claimedLane(
            Draft draft, Table table, String sourceName, int lane, long token, ClaimKind kind) {
        Source source = table.source(sourceName);
        Continuity.requireKind(source, SourceKind.ROWS);
        Continuity.requireLane(source, lane);
        Fence.requireLane(Fence.require(draft.claims(), token, table, source, kind), lane);
        return source;
    }
}
