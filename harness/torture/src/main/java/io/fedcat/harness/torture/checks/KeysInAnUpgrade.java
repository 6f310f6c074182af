package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.checks.model.TableState;
import io.fedcat.harness.torture.history.Event.ClockRead;
import io.fedcat.harness.torture.history.Event.CutRead;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.report.Clock;
import io.fedcat.model.table.Field;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * Whether an added column gets a dropped one's key, in a run that began below format level 15. It must if it was surely added below
 * that level, and must not if the key was surely lost at it. Otherwise the cuts tell, since no reply says when the level rose.
 *
 * @param lastBelow the highest version that was read at a lower level, or -1
 * @param firstAt the lowest that was read at level 15 or above
 */
record KeysInAnUpgrade(long lastBelow, long firstAt, Set<Field> seen) {
    static KeysInAnUpgrade of(Recording recording) {
        long lastBelow = versionsRead(recording, false).max().orElse(-1);
        Set<Field> seen = lastBelow < 0
                ? Set.of()
                : recording
                        .all(CutRead.class)
                        .flatMap(cut -> cut.tables().stream())
                        .distinct()
                        .flatMap(number -> recording.table(number).sources().stream())
                        .flatMap(source -> source.mapping().stream())
                        .collect(Collectors.toSet());
        return new KeysInAnUpgrade(
                lastBelow, versionsRead(recording, true).min().orElse(Long.MAX_VALUE), seen);
    }

    TableState appliedTo(TableState next) {
        long version = next.table().changedAt();
        return lastBelow < 0 || next.table().schema().id() != version
                ? next
                : next.withKeysUsedAgain(
                        (field, lostAt) -> version <= lastBelow || (lostAt <= firstAt && seen.contains(field)));
    }

    private static LongStream versionsRead(Recording recording, boolean atLevel15) {
        return recording
                .all(ClockRead.class)
                .map(ClockRead::clock)
                .filter(clock -> clock.level().has(FormatLevel.LEVEL_15) == atLevel15)
                .mapToLong(Clock::version);
    }
}
