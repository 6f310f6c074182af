package io.fedcat.catalog.rules;

import io.fedcat.catalog.claims.Claims;
import io.fedcat.catalog.history.Note;
import io.fedcat.catalog.tables.Marks;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.ManifestList;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.stream.LongStream;

/** Moves rows between sources. They leave one and enter the other in the same version, so no cut shows them twice. */
final class HandOffs {
    private HandOffs() {}

    static Note apply(Draft draft, HandOff handOff) {
        TableState state = draft.get(handOff.table());
        Table table = state.table();
        Source source = table.source(handOff.source());
        SchemaFit.count(draft, table, source, handOff.schemaId());
        state = leave(draft.claims(), state, source, handOff);
        boolean counted = draft.level().has(FormatLevel.LEVEL_12);
        if (handOff.skipped() > 0 && !(counted && source.kind() == SourceKind.ROWS)) {
            Continuity.requireKind(source, SourceKind.LOG);
            state = state.with(
                    handOff.skipped() == RowCounts.UNCOUNTED
                            ? state.tally()
                                    .countingAnew(
                                            source.name(),
                                            state.table()
                                                    .source(source.name())
                                                    .lanes()
                                                    .start())
                            : state.tally().plusSkipped(source.name(), LongStream.of(handOff.skipped())));
        }
        Note.Stretch left = Note.Stretch.of(source.name(), handOff.ranges());
        if (handOff.into() instanceof Destination.ToFiles files) {
            draft.put(state.with(addManifest(
                    state,
                    files.source(),
                    handOff.token(),
                    new Manifest(files.manifest(), files.rows(), handOff.schemaId()))));
            if (counted) {
                requireCountsAddUp(handOff, source, files.rows());
            }
            return new Note.Filed(handOff.token(), left, files.source(), files.rows());
        }
        String arrival = ", no rows";
        long writeToken = 0;
        if (handOff.into() instanceof Destination.ToRows rows) {
            Source target = table.source(rows.source());
            Continuity.requireKind(source, SourceKind.LOG);
            Continuity.requireKind(target, SourceKind.ROWS);
            state = Publishes.extend(draft.claims(), state, target, rows.token(), handOff.schemaId(), rows.ranges());
            state = state.with(state.tally()
                    .plusNotIngested(target.name(), rows.ranges().stream().mapToLong(LaneRange::length)));
            if (counted) {
                requireCountsAddUp(handOff, source, positionsOf(rows.ranges()));
            }
            arrival = " to " + Note.Stretch.of(target.name(), rows.ranges());
            writeToken = rows.token();
        }
        draft.put(state);
        return new Note.Worded(new History.Note("hand_off", handOff.token(), writeToken, left + arrival));
    }

    /**
     * The catalog cannot look into the copy, but readers check it against the count of rows. So a mover that loses or doubles rows
     * is caught unless it also misreports. The error's code is one that earlier workers know, so that they show its message.
     */
    private static void requireCountsAddUp(HandOff handOff, Source source, long rows) {
        long positions = positionsOf(handOff.ranges());
        if (rows != positions - handOff.skipped()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected the rows and the skipped positions of a hand-off from '%s' to add up to the %d of its ranges; found %d and %d.%s",
                    source.name(),
                    positions,
                    rows,
                    handOff.skipped(),
                    source.kind() == SourceKind.ROWS
                            ? " Deleted rows count as skipped. Workers from before format level 12 do not count them: upgrade those"
                            : "");
        }
    }

    /** A client may name positions near the largest number. */
    private static long positionsOf(List<LaneRange> ranges) {
        long sum = 0;
        for (LaneRange range : ranges) {
            sum += range.length();
            if (sum < 0) {
                throw ErrorCode.MALFORMED.exception(
                        "expected a hand-off of at most %d positions; found more", Long.MAX_VALUE);
            }
        }
        return sum;
    }

    private static TableState leave(Claims claims, TableState before, Source source, HandOff handOff) {
        Continuity.requireWellFormed(source, handOff.ranges());
        Claim claim = Fence.require(claims, handOff.token(), before.table(), source, ClaimKind.MOVE);
        SchemaFit fit = SchemaFit.require(before, source, handOff.schemaId());
        Marks marks = before.marks(source.name());
        LaneBounds bounds = source.lanes();
        LaneVector.Editor start = bounds.start().edit(bounds.count());
        TableState state = before;
        for (LaneRange range : handOff.ranges()) {
            int lane = range.lane();
            Fence.requireLane(claim, lane);
            Continuity.requireAt(source, lane, "start", start.get(lane), range.from());
            Continuity.requireReached(source, lane, "end", bounds.end().get(lane), range.to());
            start.set(lane, range.to());
            if (range.from() == range.to()) {
                continue;
            }
            if (source.kind() == SourceKind.ROWS) {
                state = Corrections.leave(state, source, range);
                fit.requireNoNewValues(marks, lane, range.revision());
            } else {
                fit.requireNoNewValues(marks, lane, range.to());
            }
        }
        return state.with(source.with(bounds.withStart(start.build())));
    }

    /** It needs no claim on the file store: manifests commute, so movers on different lanes never refuse each other. */
    static Source addManifest(TableState state, String store, long token, Manifest added) {
        Source target = state.table().source(store);
        FileBounds files = target.writableFiles();
        SchemaFit.require(state, target, added.schemaId());
        Fence.requireOwnFile(token, added.path());
        ManifestList manifests = ManifestList.of(files.manifests());
        if (manifests.hasPath(added.path())) {
            throw ErrorCode.FOREIGN_FILE.exception(
                    "expected a new manifest; found '%s', which '%s' lists already", added.path(), target.name());
        }
        int count = manifests.size();
        if (count >= Limits.MANIFESTS_PER_SOURCE) {
            throw ErrorCode.TOO_MANY_MANIFESTS.exception(
                    "expected room for a manifest in '%s'; found %d, the most it may list. Fold it, then try again",
                    target.name(), count);
        }
        return target.with(files.with(files.snapshot(), manifests.plus(added)));
    }
}
