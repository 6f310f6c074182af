package io.fedcat.workers.keyed;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Version;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.UnplacedColumns;
import io.fedcat.model.report.Clock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A change with a value for one of the {@link UnplacedColumns} may be from before a drop, so it waits until that column has a position. */
final class FormerValues {
    private final ChangeRound round;
    private final int[] places;
    private final boolean takesPositions;

    FormerValues(ChangeRound round, Supplier<Clock> clock) {
        this.round = round;
        int[] unplaced = UnplacedColumns.of(round.table(), round.log());
        Clock now = unplaced.length == 0 ? null : clock.get();
        this.places = now != null && now.isInherited(round.table()) ? unplaced : new int[0];
        this.takesPositions = now != null && now.level().has(FormatLevel.LEVEL_18);
    }

    /**
     * For a record that is to become its key's row. Below level 18 nobody can give a position, so only what may be a replay waits.
     *
     * @throws LaneStop if it must wait
     */
    void requireNoneIn(Batch batch, int row, Version record, @Nullable Version live) {
        for (int place : places) {
            if (!batch.column(place).isNull(row) && (takesPositions || mayBeAReplay(record, live))) {
                throw new LaneStop(
                        record.origin(),
                        ("has a value for '%s', which was added below format level 18 and may have the field of a former column. Run %s'%s',"
                                        + " with a place in the source between that column's drop and this one's add, or with 0 if there was none")
                                .formatted(
                                        round.table()
                                                .schema()
                                                .columns()
                                                .get(place)
                                                .name(),
                                        takesPositions ? "" : "'fedcat cluster upgrade' and then ",
                                        UnplacedColumns.stepFor(round.table(), round.log(), place)));
            }
        }
    }

    private static boolean mayBeAReplay(Version record, @Nullable Version live) {
        return !record.order().isKnown() || (live != null && !record.order().isAbove(live.order()));
    }
}
