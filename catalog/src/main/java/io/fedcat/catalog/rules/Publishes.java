package io.fedcat.catalog.rules;

import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.history.Note;
import io.fedcat.catalog.tables.RowLane;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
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
        if (source.setsAside()
                && mayBeUnscreened(publish, state.table().schema().id(), draft.level())) {
            SchemaFit.requireCurrent(state.table(), publish.schemaId());
        }
        state = extend(draft.claims(), state, source, publish.token(), publish.schemaId(), publish.ranges());
        boolean hasEpochs =
                source.kind() == SourceKind.LOG && source.lanes().revision().size() > 0;
        draft.put(
                publish.identity() != null || hasEpochs ? withIdentityAndEpochs(state, publish, draft.level()) : state);
        return new Note.Published(publish.token(), Note.Stretch.of(source.name(), publish.ranges()));
    }

    /** Whether it names another schema than the present one, which its records may not fit. */
    static boolean mayBeUnscreened(Publish publish, long schemaId, FormatLevel level) {
        return level.has(FormatLevel.LEVEL_14) && publish.schemaId() != 0 && publish.schemaId() != schemaId;
    }

    /** The bounds that a publish gives a log, if it does not record its identity. That concerns nothing else of the table. */
    static LaneBounds toLog(Claims claims, TableName table, Source log, Publish publish) {
        LaneBounds bounds = extended(claims, table, log, publish.token(), publish.ranges());
        return publish.identity() != null || bounds.revision().size() > 0
                ? identified(log.with(bounds), publish)
                : bounds;
    }

    /** The table with the ends of some of the source's lanes raised. */
    static TableState extend(
            Claims claims, TableState before, Source source, long token, long schemaId, List<LaneRange> ranges) {
        LaneBounds bounds = extended(claims, before.name(), source, token, ranges);
        TableState state = before;
        if (source.kind() == SourceKind.ROWS) {
            for (LaneRange range : ranges) {
                int lane = range.lane();
                RowLane written = state.rowLane(source.name(), lane).written(range.from(), bounds.revisionOf(lane));
                state = state.withRowLane(source.name(), lane, written);
            }
            SchemaFit.require(state, source, schemaId);
        }
        return state.with(source.with(bounds));
    }

    private static LaneBounds extended(
            Claims claims, TableName table, Source source, long token, List<LaneRange> ranges) {
        Continuity.requireWellFormed(source, ranges);
        Claim claim = Fence.require(claims, token, table, source, ClaimKind.WRITE);
        boolean rows = source.kind() == SourceKind.ROWS;
        LaneBounds bounds = source.lanes();
        LaneVector.Editor end = bounds.end().edit(bounds.count());
        LaneVector.Editor revision =
                rows ? bounds.revision().edit(bounds.revision().size()) : null;
        for (int i = 0; i < ranges.size(); i++) {
            LaneRange range = ranges.get(i);
            int lane = range.lane();
            Fence.requireLane(claim, lane);
            Continuity.requireAt(source, lane, "end", end.get(lane), range.from());
            end.set(lane, range.to());
            if (revision != null) {
                Continuity.requireAt(source, lane, "revision", revision.get(lane), range.revision());
                revision.set(lane, LaneBounds.revisionAfter(range.revision(), token));
            }
        }
        return new LaneBounds(
                bounds.start(),
                end.build(),
                revision == null ? bounds.revision() : revision.build(),
                bounds.identity());
    }

    private static TableState withIdentityAndEpochs(TableState state, Publish publish, FormatLevel level) {
        Source log = state.table().source(publish.source());
        Source after = log.with(identified(log, publish));
        if (recordsIdentity(log, publish)) {
            LogOverlap.requireNone(state, after);
            LogOverlap.requireNothingToResume(state, after, level);
        }
        return state.with(after);
    }

    static boolean recordsIdentity(Source log, Publish publish) {
        return log.lanes().identity() == null && publish.identity() != null;
    }

    /** Records what readers will compare the log with. A publish without an identity records nothing. */
    private static LaneBounds identified(Source log, Publish publish) {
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
        return new LaneBounds(
                bounds.start(),
                bounds.end(),
                epochs == null ? bounds.revision() : epochs.build(),
                recorded == null ? named : recorded);
    }
}
