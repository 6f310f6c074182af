package io.fedcat.engines.flight.server;

import io.fedcat.engines.flight.link.Ending;
import io.grpc.Status;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps all runners within the server's memory, and ends those that are no longer worth theirs. {@link Runners} guards its state. */
final class Evictions {
    private static final Logger LOG = LoggerFactory.getLogger(Evictions.class);

    /** What a runner has once it has answered some short queries. A newer one counts as much. */
    private static final long USUAL_MIB = 192;

    private static final Duration MAX_IDLE = Duration.ofMinutes(10);

    /** Only so many runners stay for longer than a pause. */
    private static final int MOST_DORMANT = 6;

    private static final Duration PAUSE = Duration.ofMinutes(1);

    /** Code that has broken out of a query could forge its peers' answers for as long as their runner lasts. */
    private static final Duration MAX_AGE_IF_COMMON = Duration.ofHours(1);

    private final long limitMib;
    private final List<Member> members;
    private final Spares spares;
    private long forRoom;
    private long warnedAtNanos = System.nanoTime() - PAUSE.toNanos();

    Evictions(long limitMib, List<Member> members, Spares spares) {
        this.limitMib = limitMib;
        this.members = members;
        this.spares = spares;
    }

    long usedMib() {
        return Stream.concat(members.stream().map(member -> member.runner), spares.all())
                .filter(Runner::isAlive)
                .mapToLong(runner -> Math.max(USUAL_MIB, runner.ownMib()))
                .sum();
    }

    /** How many runners have been ended for lack of memory. */
    long count() {
        return forRoom;
    }

    /** Returns whether there is room for a further runner. */
    boolean makeRoom() {
        return endIdleAbove(limitMib - USUAL_MIB);
    }

    void tend() {
        long now = System.nanoTime();
        members.forEach(member -> member.isRetired |= !member.runner.isAlive()
                || (member.isCommon && now - member.startedAtNanos > MAX_AGE_IF_COMMON.toNanos()));
        List<Member> dormant = members.stream()
                .filter(member -> member.isIdle() && now - member.usedAtNanos > PAUSE.toNanos())
                .sorted(Comparator.comparingLong(member -> now - member.usedAtNanos))
                .toList();
        for (int rank = 0; rank < dormant.size(); rank++) {
            dormant.get(rank).isRetired |=
                    rank >= MOST_DORMANT || now - dormant.get(rank).usedAtNanos > MAX_IDLE.toNanos();
        }
        members.stream()
                .filter(member -> member.isRetired && member.isIdle())
                .toList()
                .forEach(this::dismiss);
        spares.endSurplus();
        if (!endIdleAbove(limitMib)) {
            members.stream()
                    .map(member -> member.runner)
                    .filter(Runner::isAlive)
                    .max(Comparator.comparingLong(Runner::ownMib))
                    .ifPresent(largest -> {
                        noteShortage();
                        largest.killSoon(new Ending(
                                Status.Code.RESOURCE_EXHAUSTED,
                                "the running queries needed more than the server's --memory of %s MiB, and this was the largest. Try again later"
                                        .formatted(limitMib)));
                    });
        }
    }

    /** The principal that has most runners to itself loses one first. */
    private boolean endIdleAbove(long mib) {
        while (usedMib() > mib) {
            Map<String, Long> own = members.stream()
                    .filter(member -> !member.isCommon)
                    .collect(Collectors.groupingBy(member -> member.principal, Collectors.counting()));
            Optional<Member> idle = members.stream()
                    .filter(Member::isIdle)
                    .min(Comparator.<Member>comparingLong(
                                    member -> member.isCommon ? -1 : -own.getOrDefault(member.principal, 1L))
                            .thenComparingLong(member -> member.usedAtNanos));
            if (idle.isEmpty()) {
                return false;
            }
            noteShortage();
            dismiss(idle.get());
        }
        return true;
    }

    private void noteShortage() {
        forRoom++;
        if (System.nanoTime() - warnedAtNanos >= PAUSE.toNanos()) {
            warnedAtNanos = System.nanoTime();
            LOG.warn(
                    "{} runners fill the --memory of {} MiB, and {} have been ended for that so far. Queries wait for their successors."
                            + " Give more, or grant the tables that are read together to the same readers",
                    members.size(),
                    limitMib,
                    forRoom);
        }
    }

    private void dismiss(Member idle) {
        members.remove(idle);
        idle.runner.killSoon();
    }
}
