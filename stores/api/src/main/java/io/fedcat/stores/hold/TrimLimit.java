package io.fedcat.stores.hold;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.location.Tenancy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * How far a table may trim a log without deleting a record that it never took. A log can only lose a prefix, so one such
 * record keeps its whole lane from being trimmed.
 *
 * @param below for each lane, the position below which the table has no objection
 * @param withheld says, for people, which lanes are left alone and why
 */
public record TrimLimit(LaneVector below, List<String> withheld) {
    /**
     * @param first for every lane that the log has, the first position that it still holds
     * @param check see {@link Doubts#outdatedHold}
     */
    public static TrimLimit of(
            Tenancy tenancy, Retention retention, LaneVector first, Holds holds, Consumer<LaneBounds> check) {
        Doubts doubts = holds.doubts();
        Optional<String> doubt = doubts.lostBoards(tenancy.table(), tenancy.source())
                .or(() -> doubts.missingHold(retention, tenancy.identity()))
                .or(doubts::lostHold)
                .or(() -> doubts.forgottenReader(tenancy.table(), tenancy.source()))
                .or(() -> doubts.outdatedHold(tenancy.table(), check))
                .or(() -> doubts.missingPermit(tenancy.table(), tenancy.source()));
        if (doubt.isPresent()) {
            return new TrimLimit(LaneVector.EMPTY, List.of(doubt.get()));
        }
        LaneVector attachedAt = tenancy.attachedAt(retention);
        LaneVector start = tenancy.lowest(retention, Retention.Store::start);
        // Another table took the records below the floor, and has let them go.
        LaneVector floor = holds.floors().floor(first.size());
        long[] below = new long[Math.min(attachedAt.size(), first.size())];
        List<String> withheld = new ArrayList<>();
        holds.keepMarks()
                .keepers()
                .forEach(table -> withheld.add(
                        ("the records that a restore of %1$s found, or that its hand-offs did not copy, are kept, and so are all later ones."
                                        + " To free the space: fedcat backup discard %1$s --yes")
                                .formatted(table)));
        for (int lane = 0; lane < below.length; lane++) {
            long oldest = Math.max(first.get(lane), floor.get(lane));
            if (oldest >= attachedAt.get(lane)) {
                below[lane] = start.get(lane);
            } else {
                withheld.add(("lane %d is not trimmed, because the table never took its positions %d to %d."
                                + " If nobody needs those records, delete them yourself")
                        .formatted(lane, oldest, attachedAt.get(lane)));
            }
        }
        if (below.length < first.size()) {
            withheld.add("the lanes from %d on are not trimmed, because the table does not have them"
                    .formatted(below.length));
        }
        return new TrimLimit(LaneVector.of(below), withheld);
    }
}
