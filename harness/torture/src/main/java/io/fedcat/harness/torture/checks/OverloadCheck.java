package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.FailedRead;
import io.fedcat.harness.torture.history.Event.FaultDealt;
import io.fedcat.harness.torture.history.Event.Setup;
import io.fedcat.harness.torture.history.Event.Stall;
import io.fedcat.harness.torture.history.Event.Write;
import io.fedcat.harness.torture.history.Exchange;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.model.error.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A cluster that has the capacity must not turn work away. The usual load is far below any node's capacity, so an
 * {@code overloaded} answer needs an excuse: a scenario or a fault that offers too much on purpose, unknown other load, a
 * node that was frozen or starved, or a majority that must wait for a slow disk. The slow or hung disk of a minority is no excuse.
 */
record OverloadCheck(Recording recording, Findings findings) {
    private static final Set<String> OFFER_TOO_MUCH = Set.of("rush", "schema-storm");
    private static final Set<String> OF_ONE_DISK = Set.of("hung-disk", "slow-disk");

    /** Matches the kinds of fault that hit only clients, workers, stores or read replicas. */
    private static final Predicate<String> SPARES_THE_VOTERS = Pattern.compile(
                    "lost-replies|(kill|freeze)-(worker|mover).*|recreate-.+|restart-.+|(kill|freeze|isolate)-replicas|one-way-replica")
            .asMatchPredicate();

    /** A crowd's connections may wait for up to ten seconds, and a node remembers an overload for a while after that. */
    private static final long AFTER_CROWD_MICROS = 15_000_000;

    /** Time for the faults to be healed, one by one, and for the leader to work off its backlog. */
    private static final long AFTER_SLOW_DISKS_MICROS = 5_000_000;

    /** Time for a node to work off the requests that piled up while it did not run. */
    private static final long AFTER_STALL_MICROS = 2_000_000;

    void run() {
        if (recording
                .all(Setup.class)
                .anyMatch(setup -> !setup.ownCluster() || OFFER_TOO_MUCH.contains(setup.scenario()))) {
            return;
        }
        Map<String, NavigableSet<Long>> crowds = recording
                .all(Exchange.class)
                .map(Exchange::call)
                .filter(call -> call.client().equals(Call.CROWD))
                .collect(Collectors.groupingBy(
                        Call::node, Collectors.mapping(Call::sent, Collectors.toCollection(TreeSet::new))));
        List<FaultDealt> slowMajorities = recording
                .all(FaultDealt.class)
                .filter(this::maySlowEveryMajority)
                .toList();
        Map<String, List<Stall>> stalls = recording.all(Stall.class).collect(Collectors.groupingBy(Stall::node));
        Predicate<Call> anyCall = call -> wasCrowded(crowds, call) || wasStarved(stalls, call);
        recording.all(FailedRead.class).forEach(read -> check(read.call(), read.problem(), anyCall));
        recording
                .all(Write.class)
                .forEach(
                        write -> check(write.call(), write.problem(), anyCall.or(call -> meets(slowMajorities, call))));
    }

    /** A node that did not even answer its health check in time was not running, as promise 5.2 defines it. */
    private static boolean wasStarved(Map<String, List<Stall>> stalls, Call call) {
        return stalls.getOrDefault(call.node(), List.of()).stream()
                .anyMatch(stall -> call.received() >= stall.from() && call.sent() <= stall.to() + AFTER_STALL_MICROS);
    }

    /** One slow disk is needed by every majority only if another fault of its episode takes a second voter away. */
    private boolean maySlowEveryMajority(FaultDealt fault) {
        return fault.kind().equals("slow-disks")
                || (OF_ONE_DISK.contains(fault.kind())
                        && recording
                                        .all(FaultDealt.class)
                                        .filter(other ->
                                                other.to() == fault.to() && !SPARES_THE_VOTERS.test(other.kind()))
                                        .count()
                                > 1);
    }

    /** A crowd excuses only the node that it floods. A call of the Java client names no node, and may have met any. */
    private static boolean wasCrowded(Map<String, NavigableSet<Long>> crowds, Call call) {
        return crowds.entrySet().stream()
                .filter(crowd -> call.node().isEmpty() || call.node().equals(crowd.getKey()))
                .anyMatch(crowd -> follows(crowd.getValue(), call));
    }

    private static boolean follows(NavigableSet<Long> crowds, Call call) {
        Long last = crowds.floor(call.received());
        return last != null && call.sent() - last < AFTER_CROWD_MICROS;
    }

    private static boolean meets(List<FaultDealt> faults, Call call) {
        return faults.stream()
                .anyMatch(fault ->
                        call.received() >= fault.from() && call.sent() <= fault.to() + AFTER_SLOW_DISKS_MICROS);
    }

    private void check(Call call, @Nullable ErrorCode problem, Predicate<Call> excused) {
        findings.expect(
                Promise.NO_NEEDLESS_OVERLOAD,
                problem != ErrorCode.OVERLOADED || excused.test(call),
                () -> call + " was answered overloaded, under a load that the cluster can bear");
    }
}
