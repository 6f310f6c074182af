package io.fedcat.harness.torture.report;

import com.fasterxml.jackson.core.JsonFactory;
import io.fedcat.harness.torture.checks.Findings;
import io.fedcat.harness.torture.checks.Judge;
import io.fedcat.harness.torture.history.Event.CutRead;
import io.fedcat.harness.torture.history.Event.FaultDealt;
import io.fedcat.harness.torture.history.Event.FaultSkipped;
import io.fedcat.harness.torture.history.Event.Scan;
import io.fedcat.harness.torture.history.Event.Setup;
import io.fedcat.harness.torture.history.Event.Write;
import io.fedcat.harness.torture.history.Exchange;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.harness.torture.history.Tally;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The verdict on one history.
 *
 * @param operations calls to the catalog, and scans
 * @param work what the catalog saved and refused, to show that the run was not idle
 * @param checks how often each promise was put to the test
 */
public record Report(
        String scenario,
        long seed,
        int nodes,
        long seconds,
        long operations,
        long faults,
        long violations,
        List<Findings.Broken> brokenPromises,
        Map<String, Long> faultsByKind,
        Map<String, String> faultsSkipped,
        Map<String, Long> work,
        Map<String, Long> checks,
        String history) {

    public static Report of(Path history) throws IOException {
        Recording recording = Recording.read(history);
        Findings findings = Judge.judge(recording);
        Setup setup = recording.setup();
        long lastReply = recording
                .all(Exchange.class)
                .mapToLong(each -> each.call().received())
                .max()
                .orElse(0);
        return new Report(
                setup.scenario(),
                setup.seed(),
                setup.nodes(),
                TimeUnit.MICROSECONDS.toSeconds(lastReply),
                recording.all(Exchange.class).count()
                        + recording.all(Scan.class).count(),
                recording.all(FaultDealt.class).count(),
                findings.broken().stream()
                        .mapToLong(Findings.Broken::violations)
                        .sum(),
                findings.broken(),
                count(recording.all(FaultDealt.class).map(FaultDealt::kind)),
                recording
                        .all(FaultSkipped.class)
                        .collect(Collectors.toMap(
                                FaultSkipped::kind, FaultSkipped::reason, (one, other) -> one, TreeMap::new)),
                work(recording, findings),
                findings.checked(),
                history.toString());
    }

    public void write(Path file) throws IOException {
        Json.mapper(new JsonFactory()).writerWithDefaultPrettyPrinter().writeValue(file.toFile(), this);
    }

    public void print(PrintWriter out) {
        for (Findings.Broken broken : brokenPromises) {
            out.printf(
                    "BROKEN %s (%d times)%n  %s%n",
                    broken.promise(), broken.violations(), broken.examples().get(0));
        }
        faultsSkipped.forEach((kind, reason) -> out.printf("Skipped the fault %s: %s%n", kind, reason));
        out.printf(
                "%s, seed %d, %d s: %d operations, %d faults, %d violations. The history is in %s%n",
                scenario, seed, seconds, operations, faults, violations, history);
    }

    private static Map<String, Long> work(Recording recording, Findings findings) {
        Set<RequestId> counted = new HashSet<>();
        Map<String, Long> work = count(recording
                .all(Write.class)
                .filter(write -> write.decided() && counted.add(write.id()))
                .flatMap(Report::kindsOf));
        work.put(
                "attempts without an outcome",
                recording.all(Write.class).filter(write -> !write.decided()).count());
        work.put("cuts", recording.all(CutRead.class).count());
        work.put("scans", recording.all(Scan.class).count());
        work.put(
                "rows scanned",
                recording
                        .all(Scan.class)
                        .flatMap(scan -> scan.lanes().values().stream())
                        .mapToLong(Tally::rows)
                        .sum());
        work.putAll(findings.measured());
        return work;
    }

    private static Stream<String> kindsOf(Write write) {
        if (write.outcome() instanceof Outcome.Refused<?> refused) {
            return Stream.of("refused " + refused.code().label());
        }
        Stream<?> parts =
                write.request() instanceof Commit commit ? commit.changes().stream() : Stream.of(write.request());
        return parts.map(part -> "saved " + part.getClass().getSimpleName());
    }

    private static Map<String, Long> count(Stream<String> names) {
        return names.collect(Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()));
    }
}
