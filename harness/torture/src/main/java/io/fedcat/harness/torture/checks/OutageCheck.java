package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.Elections;
import io.fedcat.harness.torture.history.Event.FaultDealt;
import io.fedcat.harness.torture.history.Event.PeakSecond;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recording;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** For an outage under load: that commits never stalled while a majority ran, and that the service came straight back. */
public record OutageCheck(Recording recording, Findings findings) {
    public static final String SCENARIO = "outage";
    public static final String FAULT = "kill-majority";
    public static final Duration WRITERS_CATCH_UP = Duration.ofSeconds(30);

    private static final long SECOND_MICROS = 1_000_000;
    private static final long CUTS_BACK_MICROS = 10 * SECOND_MICROS;
    private static final int MIN_SERVED_PERCENT = 99;
    private static final int MAX_ELECTIONS = 3;
    private static final long MAX_LAG_MS = 5000;

    /** The nodes meet the load with code that is not compiled yet, as in the warm-up of a benchmark. */
    private static final int WARM_UP_SECONDS = 15;

    void run() {
        if (!recording.setup().scenario().equals(SCENARIO)) {
            return;
        }
        Optional<FaultDealt> outage = recording
                .all(FaultDealt.class)
                .filter(fault -> fault.kind().equals(FAULT))
                .findFirst();
        findings.expect(Promise.SCENARIO, outage.isPresent(), () -> "no majority was killed");
        outage.ifPresent(fault -> {
            List<PeakSecond> before = secondsWhere(second -> second.from() + SECOND_MICROS <= fault.from());
            List<PeakSecond> after =
                    secondsWhere(second -> second.from() + SECOND_MICROS > fault.to() && second.cutsOffered() > 0);
            checkCommitsFlow(before);
            checkCutsComeBack(after, fault.to());
            checkWritersCatchUp(after, fault.to());
        });
        recording.all(Elections.class).forEach(elections -> {
            findings.measure("elections from the outage on", elections.count());
            findings.expect(
                    Promise.COMES_BACK,
                    elections.count() <= MAX_ELECTIONS,
                    () -> "there were %d elections".formatted(elections.count()));
        });
    }

    private void checkCommitsFlow(List<PeakSecond> before) {
        findings.measure(
                "commits of the peak load before the outage",
                before.stream().mapToLong(PeakSecond::commitsSaved).sum());
        findings.measure(
                "ms that writers lagged at most before the outage",
                before.stream().mapToLong(PeakSecond::writersLagMs).max().orElse(0));
        before.stream()
                .skip(WARM_UP_SECONDS)
                .forEach(second -> findings.expect(Promise.COMMITS_FLOW, keptUp(second), () -> lagIn(second)));
    }

    private void checkCutsComeBack(List<PeakSecond> after, long restartedAt) {
        findings.measure(
                "ms from the restart until cuts were served for good",
                settledAfterMs(after, restartedAt, OutageCheck::served));
        after.stream()
                .filter(second -> second.from() >= restartedAt + CUTS_BACK_MICROS)
                .forEach(second -> findings.expect(
                        Promise.COMES_BACK,
                        served(second),
                        () -> "%d of the %d cuts of the second from %s were served"
                                .formatted(second.cutsServed(), second.cutsOffered(), Call.at(second.from()))));
    }

    private void checkWritersCatchUp(List<PeakSecond> after, long restartedAt) {
        findings.measure(
                "ms from the restart until writers had caught up for good",
                settledAfterMs(after, restartedAt, OutageCheck::keptUp));
        List<PeakSecond> due = after.stream()
                .filter(second -> second.from() >= restartedAt + WRITERS_CATCH_UP.toNanos() / 1000)
                .toList();
        findings.expect(Promise.SCENARIO, !due.isEmpty(), () -> "the load ended before the writers had to catch up");
        due.forEach(second -> findings.expect(Promise.COMES_BACK, keptUp(second), () -> lagIn(second)));
    }

    private List<PeakSecond> secondsWhere(Predicate<PeakSecond> wanted) {
        return recording.all(PeakSecond.class).filter(wanted).toList();
    }

    /** The end of the last second that was not good. */
    private static long settledAfterMs(List<PeakSecond> after, long restartedAt, Predicate<PeakSecond> good) {
        return after.stream()
                .filter(good.negate())
                .mapToLong(second -> (second.from() + SECOND_MICROS - restartedAt) / 1000)
                .max()
                .orElse(0);
    }

    private static boolean served(PeakSecond second) {
        return 100 * second.cutsServed() >= MIN_SERVED_PERCENT * second.cutsOffered();
    }

    private static boolean keptUp(PeakSecond second) {
        return second.writersLagMs() <= MAX_LAG_MS;
    }

    private static String lagIn(PeakSecond second) {
        return "at %s a publish had been due for %d ms, and %d were saved in that second%s"
                .formatted(
                        Call.at(second.from()),
                        second.writersLagMs(),
                        second.commitsSaved(),
                        second.writeFailure() == null ? "" : "; " + second.writeFailure());
    }
}
