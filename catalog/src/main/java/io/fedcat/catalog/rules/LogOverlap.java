package io.fedcat.catalog.rules;

import static java.util.stream.Collectors.joining;

import io.fedcat.catalog.tables.FormerLog;
import io.fedcat.catalog.tables.LogIntake;
import io.fedcat.catalog.tables.LogIntake.DetachedLog;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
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
            LaneSet overlapping = overlap(start, former.takenBelow());
            if (overlapping.isEmpty()) {
                continue;
            }
            if (mayBeSame(log, former)) {
                int lane = overlapping.runs().get(0).first();
                throw ErrorCode.SOURCE_EXISTS.exception(
                        "expected lane %d of '%s' to start at %d or later, since %s has the earlier rows from when it read"
                                + " this log as '%s'; found %d, which would show them twice. Attach it with a later 'start'."
                                + " The lanes that start too early are %.2000s",
                        lane,
                        log.name(),
                        former.takenBelow().get(lane),
                        state.table().name(),
                        former.source(),
                        start.get(lane),
                        overlapping);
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

    /**
     * Checks a log that has just been attached, notes where its lanes begin, and resumes it if the table has had it before.
     *
     * @param state has the log as a new source
     * @param deathsCopied whether the commit has had an edit
     */
    static TableState admit(
            TableState state, Source log, AttachSource attach, boolean deathsCopied, FormatLevel level) {
        List<DetachedLog> same = state.intake().detached().stream()
                .filter(former -> mayBeSame(log, former))
                .toList();
        LaneSet truncated = same.isEmpty() ? LaneSet.NONE : truncatedLanes(state, log, attach);
        boolean edited = state.table().edits().any();
        if (edited) {
            requireDeathsToFit(state, log, same, truncated, deathsCopied);
        }
        boolean namesStay = level.has(FormatLevel.LEVEL_14);
        if (namesStay) {
            requireOwnName(state, log, same);
        }
        // The positions of a truncated lane, from its start on, hold other records now.
        LogIntake intake = state.intake()
                .withDetached(
                        former -> edited || (namesStay && !former.source().equals(log.name())),
                        former -> !mayBeSame(log, former)
                                ? former
                                : former.with(
                                        former.source().equals(log.name())
                                                ? former.takenBelow()
                                                : limited(
                                                        former.takenBelow(),
                                                        log.lanes().start(),
                                                        truncated),
                                        null));
        requireNone(state.with(intake), log);
        FormerLog last = same.isEmpty() ? null : same.get(same.size() - 1).former();
        if (last == null) {
            return state.with(intake.withNewLanes(log, 0));
        }
        Resumption resumption = new Resumption(last, log, truncated, attach.newFrom(), level.has(FormatLevel.LEVEL_14));
        Source resumed = resumption.source(state.table().schema().columns());
        TableState after = state.with(resumed).with(intake.withAttachedAt(log.name(), resumption.attachedAt()));
        // It may have got its identity back.
        requireNone(after, resumed);
        return after;
    }

    /** Deaths go by name. Under a used name they could hide other records, and under a new one the deleted records would come back. */
    private static void requireDeathsToFit(
            TableState state, Source log, List<DetachedLog> same, LaneSet truncated, boolean deathsCopied) {
        if (namesakesOf(state, log).isEmpty()) {
            if (!same.isEmpty() && !deathsCopied) {
                throw ErrorCode.SOURCE_EXISTS.exception(
                        "expected an edit in the same commit, which keeps the rows that were deleted from '%s' deleted in '%s'; found none."
                                + " 'fedcat table attach' makes one",
                        same.get(same.size() - 1).source(), log.name());
            }
        } else if (!truncated.isEmpty()) {
            throw usedName(state, log);
        }
        requireOwnName(state, log, same);
    }

    /**
     * A name returns only for its own log, and only until that log has had another. So the positions that the table has taken under a name
     * that may return are also the origins that the name has given out, and a name's deaths are those of one log.
     */
    private static void requireOwnName(TableState state, Source log, List<DetachedLog> same) {
        List<DetachedLog> namesakes = namesakesOf(state, log);
        if (!namesakes.isEmpty()
                && !(same.containsAll(namesakes)
                        && same.get(same.size() - 1).source().equals(log.name()))) {
            throw usedName(state, log);
        }
    }

    private static List<DetachedLog> namesakesOf(TableState state, Source log) {
        return state.intake().detached().stream()
                .filter(former -> former.source().equals(log.name()))
                .toList();
    }

    /** Whether the table had this log before its present attachment. */
    static boolean hasReturned(TableState state, Source log) {
        return state.intake().detached().stream().anyMatch(former -> mayBeSame(log, former));
    }

    private static CatalogException usedName(TableState state, Source log) {
        if (!state.table().edits().any()) {
            return ErrorCode.SOURCE_EXISTS.exception(
                    "expected the name that this log had last, or one that %s has never used; found '%s', under which other records"
                            + " have entered it. Choose a new name",
                    state.table().name(), log.name());
        }
        return ErrorCode.SOURCE_EXISTS.exception(
                "expected a name that %s has never used, since it has been edited; found '%s', whose deleted rows would hide other"
                        + " records at their positions. Choose another",
                state.table().name(), log.name());
    }

    /** Checks a log whose identity has just become known. Its marks cannot be given back without a new schema, nor its deaths without an edit. */
    static void requireNothingToResume(TableState state, Source log, FormatLevel level) {
        boolean edited = state.table().edits().any();
        for (DetachedLog former : state.intake().detached()) {
            boolean namesake = former.source().equals(log.name());
            if ((edited || level.has(FormatLevel.LEVEL_14)) && namesake && !mayBeSame(log, former)) {
                throw usedName(state, log);
            }
            if ((former.former() != null || (edited && !namesake)) && mayBeSame(log, former)) {
                throw ErrorCode.SOURCE_EXISTS.exception(
                        "expected '%s' to be new to %s; found the log that it read as '%s', whose records could now read"
                                + " differently. Detach it, and attach it with its identity, which 'fedcat table attach'"
                                + " finds unless it is given --no-check",
                        log.name(), state.table().name(), former.source());
            }
        }
    }

    /** To take a sound lane for a truncated one would double its rows, so the caller must name them. */
    private static LaneSet truncatedLanes(TableState state, Source log, AttachSource attach) {
        if (!attach.allowOverlap() || !attach.overlapLanes().isEmpty()) {
            return attach.overlapLanes();
        }
        if (log.lanes().count() == 1) {
            return LaneSet.first(1);
        }
        LaneSet early = new LaneSet(state.intake().detached().stream()
                .filter(former -> mayBeSame(log, former))
                .flatMap(former -> overlap(log.lanes().start(), former.takenBelow()).runs().stream())
                .toList());
        throw ErrorCode.SOURCE_EXISTS.exception(
                "expected the truncated lanes of '%s' to be named, as in --allow-overlap=0,3; found none of its %d named."
                        + " These start below what %s has taken, and a sound one would show rows twice: %.2000s",
                log.name(),
                log.lanes().count(),
                state.table().name(),
                early.isEmpty()
                        ? "none"
                        : early.stream()
                                .limit(200)
                                .mapToObj(lane -> "lane " + lane)
                                .collect(joining(", ")));
    }

    /** A location without its options. */
    static String withoutOptions(String location) {
        int options = location.indexOf('?');
        return options < 0 ? location : location.substring(0, options);
    }

    private static LaneVector limited(LaneVector takenBelow, LaneVector start, LaneSet lanes) {
        LaneVector.Editor taken = takenBelow.edit(takenBelow.size());
        overlap(start, takenBelow).stream().filter(lanes::contains).forEach(lane -> taken.set(lane, start.get(lane)));
        return taken.build();
    }

    private static LaneSet overlap(LaneVector start, LaneVector takenBelow) {
        return LaneSet.of(IntStream.range(0, Math.min(start.size(), takenBelow.size()))
                .filter(lane -> start.get(lane) < takenBelow.get(lane))
                .toArray());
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
