package io.fedcat.catalog.rules;

import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.history.Note;
import io.fedcat.catalog.tables.RowLane;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes new rows visible in a log or a row store. */
final class Publishes {
    private Publishes() {}

    static Note apply(Draft draft, Publish publish) {
        TableState state = draft.get(publish.table());
        Source source = state.table().source(publish.source());
        KeyedRules.requirePublishable(draft, state.table(), publish);
        if (source.kind() == SourceKind.ROWS) {
            SchemaFit.count(draft, state.table(), source, publish.schemaId());
        }
        state = extend(draft.claims(), state, source, publish.token(), publish.schemaId(), publish.ranges());
        boolean hasEpochs =
                source.kind() == SourceKind.LOG && source.lanes().revision().size() > 0;
        draft.put(publish.identity() != null || hasEpochs ? withIdentityAndEpochs(state, publish) : state);
        return new Note.Published(publish.token(), Note.Stretch.of(source.name(), publish.ranges()));
    }

    /** The table with the ends of some of the source's lanes raised. */
    static TableState extend(
            Claims claims, TableState before, Source source, long token, long schemaId, List<LaneRange> ranges) {
        Table table = before.table();
        TableState state = before;
        Continuity.requireWellFormed(source, ranges);
        Claim claim = Fence.require(claims, token, table, source, ClaimKind.WRITE);
        boolean rows = source.kind() == SourceKind.ROWS;
        LaneBounds bounds = source.lanes();
        LaneVector.Editor end = bounds.end().edit(bounds.count());
        LaneVector.Editor revision = bounds.revision().edit(bounds.revision().size());
        for (LaneRange range : ranges) {
            int lane = range.lane();
            Fence.requireLane(claim, lane);
            Continuity.requireAt(source, lane, "end", end.get(lane), range.from());
            end.set(lane, range.to());
            if (rows) {
                Continuity.requireAt(source, lane, "revision", revision.get(lane), range.revision());
                long next = LaneBounds.revisionAfter(range.revision(), token);
                revision.set(lane, next);
                RowLane written = state.rowLane(source.name(), lane).written(range.from(), next);
                state = state.withRowLane(source.name(), lane, written);
            }
        }
        if (rows) {
            SchemaFit.require(state, source, schemaId);
        }
        return state.with(
                source.with(new LaneBounds(bounds.start(), end.build(), revision.build(), bounds.identity())));
    }

    /** Records what readers will compare the log with. A publish without an identity records nothing. */
    private static TableState withIdentityAndEpochs(TableState state, Publish publish) {
        Source log = state.table().source(publish.source());
        Continuity.requireKind(log, SourceKind.LOG);
        LaneBounds bounds = log.lanes();
        String recorded = bounds.identity();
        String named = publish.identity();
        if (recorded != null && named != null && !recorded.equals(named)) {
            throw ErrorCode.WRONG_LOG.exception(
                    "expected '%s' to be the log %s; found %s. It was created again, or its location is wrong",
                    log.name(), recorded, named);
        }
        LaneVector.@Nullable Editor epochs = null;
        for (LaneRange range : publish.ranges()) {
            long epoch = named == null ? 0 : range.revision();
            if (named == null && bounds.revisionOf(range.lane()) != 0) {
                throw ErrorCode.WRONG_LOG.exception(
                        "expected the identity of '%s' and a revision for lane %d, by which readers notice a log that was"
                                + " replaced or truncated; found no identity. Let 'fedcat publisher' publish the records",
                        log.name(), range.lane());
            }
            if (epoch == 0 && bounds.revisionOf(range.lane()) != 0) {
                throw ErrorCode.WRONG_LOG.exception(
                        "expected a revision for lane %d of '%s', by which readers notice a log that was truncated; found 0."
                                + " Let 'fedcat publisher' publish the records",
                        range.lane(), log.name());
            }
            if (epoch != bounds.revisionOf(range.lane())) {
                epochs = epochs == null ? bounds.revision().edit(bounds.count()) : epochs;
                epochs.set(range.lane(), epoch);
            }
        }
        Source after = log.with(new LaneBounds(
                bounds.start(),
                bounds.end(),
                epochs == null ? bounds.revision() : epochs.build(),
                recorded == null ? named : recorded));
        if (recorded == null && named != null) {
            LogOverlap.requireNone(state, after);
            LogOverlap.requireNothingToResume(state, after);
        }
        return state.with(after);
    }
}
