package io.fedcat.harness.bench.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.fedcat.harness.bench.check.Findings;
import io.fedcat.harness.bench.measure.Window;
import io.fedcat.harness.bench.run.Cores;
import io.fedcat.harness.bench.run.Mode;
import io.fedcat.harness.bench.run.Results;
import io.fedcat.harness.bench.run.Stage;
import io.fedcat.harness.bench.subject.Tuning;
import io.fedcat.harness.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A run's report.
 *
 * @param voided whether the generator sent more than 1 ms late at p99, so that the figures must not be quoted
 * @param troubles what fails the run without being a wrong answer
 * @param overall the timed window. In a search for capacity, it is that in which the capacity was held.
 */
public record Report(
        String name,
        String system,
        String version,
        Tuning tuning,
        String mode,
        long wrongAnswers,
        List<String> wrongAnswerExamples,
        long cutsChecked,
        @JsonProperty("void") boolean voided,
        List<String> troubles,
        @JsonUnwrapped Figures overall,
        Sustained sustained,
        List<FaultEffect> faults,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Capacity capacity,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Cores cores,
        Workload workload,
        List<Figures> seconds) {

    public static Report of(Results results, Mode mode, Stage stage, @Nullable Capacity capacity) {
        Workload workload = results.workload();
        Window whole = new Window(
                0,
                capacity == null
                        ? workload.durationS()
                        : capacity.steps()
                                .get(capacity.steps().size() - 1)
                                .window()
                                .end());
        Window timed = capacity == null ? whole : capacity.window();
        Figures overall = Figures.of(results, timed);
        Findings.Tally wrong = results.findings().tally();
        return new Report(
                workload.name(),
                stage.subject().name(),
                stage.version(),
                stage.tuning(),
                mode.name().toLowerCase(Locale.ROOT),
                wrong.count(),
                wrong.examples(),
                results.checked(),
                overall.sentLate(),
                troublesOf(results),
                overall,
                Sustained.of(results.measurements(), timed),
                FaultEffect.allOf(results),
                capacity,
                stage.cluster() == null ? null : stage.cores(),
                workload,
                IntStream.range(0, whole.secondAfter())
                        .mapToObj(second -> Figures.of(results, new Window(second, Math.min(second + 1, whole.end()))))
                        .toList());
    }

    public boolean failed() {
        return wrongAnswers > 0 || !troubles.isEmpty();
    }

    private static List<String> troublesOf(Results results) {
        List<String> troubles = new ArrayList<>(results.troubles());
        if (results.unsettled() > 0) {
            troubles.add(results.unsettled()
                    + " commits never got an outcome, or cuts could not be checked for want of one");
        }
        Workload workload = results.workload();
        long missed = workload.faults().stream()
                        .filter(fault -> fault.atS() < workload.durationS())
                        .count()
                - results.faults().size();
        if (missed > 0) {
            troubles.add(missed + " faults were never dealt, because no node fitted their target before the run ended");
        }
        return troubles;
    }
}
