package io.fedcat.catalog.rules;

import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.history.Note;
import io.fedcat.catalog.tables.RowLane;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.List;

/** Makes new rows visible in a log or a row store. */
final class Publishes {
    private Publishes() {}

    static Note apply(Draft draft, Publish publish) {
        TableState state = draft.get(publish.table());
        Source source = state.table().source(publish.source());
        draft.put(extend(draft.claims(), state, source, publish.token(), publish.schemaId(), publish.ranges()));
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
                revision.set(lane, range.revision() + 1);
                RowLane written = state.rowLane(source.name(), lane).written(range.from(), range.revision() + 1);
                state = state.withRowLane(source.name(), lane, written);
            }
        }
        if (rows) {
            SchemaFit.require(table, source, schemaId);
        }
        return state.with(source.with(new LaneBounds(bounds.start(), end.build(), revision.build())));
    }
}
