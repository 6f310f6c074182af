package io.fedcat.catalog.rules;

import io.fedcat.catalog.tables.LogIntake;
import io.fedcat.catalog.tables.LogIntake.DetachedLog;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a table from taking a record of a log twice, through two sources or through a source that is attached again.
 * Logs are compared by their identities. Where one is unknown they are compared by location, and the check is repeated
 * when a publish records the identity.
 */
final class LogOverlap {
    private LogOverlap() {}

    /** Checks a log that is new, or has a new lane, location or identity. */
    static void requireNone(TableState state, Source log) {
        for (Source other : state.table().sources()) {
            if (other.kind() == SourceKind.LOG && !other.name().equals(log.name()) && isCertainlySame(log, other)) {
                throw ErrorCode.SOURCE_EXISTS.exception(
                        "expected '%s' to be a log of its own; found that %s reads the same log as '%s', at '%s'. Detach '%s'",
                        log.name(), state.table().name(), other.name(), other.location(), log.name());
            }
        }
        LaneVector start = log.lanes().start();
        for (DetachedLog former : state.intake().detached()) {
            int lane = firstOverlap(start, former.takenBelow());
            if (lane < 0) {
                continue;
            }
            if (mayBeSame(log, former)) {
                throw ErrorCode.SOURCE_EXISTS.exception(
                        "expected lane %d of '%s' to start at %d or later, since %s has the earlier rows from when it read"
                                + " this log as '%s'; found %d, which would show them twice. Attach it with a later 'start'",
                        lane,
                        log.name(),
                        former.takenBelow().get(lane),
                        state.table().name(),
                        former.source(),
                        start.get(lane));
            }
            // A row's origin is its source's name, lane and position, and no two rows may share one.
            if (former.source().equals(log.name())) {
                throw ErrorCode.SOURCE_EXISTS.exception(
                        "expected a new name for a log that starts over; found '%s', under which %s has rows from the same"
                                + " positions. Choose another",
                        log.name(), state.table().name());
            }
        }
    }

    /** Forgets that the table took this log's positions from its start on, because they hold other records now. */
    static TableState allow(TableState state, Source log) {
        LogIntake intake = state.intake();
        return state.with(new LogIntake(
                intake.firstPositions(),
                intake.detached().stream()
                        .map(former ->
                                mayBeSame(log, former) && !former.source().equals(log.name())
                                        ? limited(former, log.lanes().start())
                                        : former)
                        .toList(),
                intake.formerKeys()));
    }

    /** A location without its options. */
    static String withoutOptions(String location) {
        int options = location.indexOf('?');
        return options < 0 ? location : location.substring(0, options);
    }

    private static DetachedLog limited(DetachedLog former, LaneVector start) {
        LaneVector.Editor taken = former.takenBelow().edit(former.takenBelow().size());
        for (int lane = 0; lane < Math.min(start.size(), former.takenBelow().size()); lane++) {
            taken.set(lane, Math.min(taken.get(lane), start.get(lane)));
        }
        return new DetachedLog(former.source(), former.location(), former.identity(), taken.build());
    }

    private static int firstOverlap(LaneVector start, LaneVector takenBelow) {
        for (int lane = 0; lane < Math.min(start.size(), takenBelow.size()); lane++) {
            if (start.get(lane) < takenBelow.get(lane)) {
                return lane;
            }
        }
        return -1;
    }

    /** Two clusters often have a topic of the same name, and one table may well read both. */
    private static boolean isCertainlySame(Source log, Source other) {
        return areKnown(log.lanes().identity(), other.lanes().identity())
                ? Objects.equals(log.lanes().identity(), other.lanes().identity())
                : withoutOptions(log.location()).equals(withoutOptions(other.location()));
    }

    private static boolean mayBeSame(Source log, DetachedLog former) {
        return areKnown(log.lanes().identity(), former.identity())
                ? Objects.equals(log.lanes().identity(), former.identity())
                : pathOf(log.location()).equals(pathOf(former.location()));
    }

    private static boolean areKnown(@Nullable String identity, @Nullable String other) {
        return identity != null && other != null;
    }

    /** A location without its scheme, hosts and options, since a broker has many names. */
    private static String pathOf(String location) {
        return withoutOptions(location)
                .replaceFirst("^[a-z][a-z0-9+.-]+:(//[^/]*)?", "")
                .replaceFirst("/$", "");
    }
}
