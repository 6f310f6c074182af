package io.fedcat.harness.bench.report;

import io.fedcat.harness.bench.run.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Figures for a terminal. */
public final class Summary {
    private Summary() {}

    public static String progress(Figures second, long wrongAnswers) {
        return format(
                "%4d s %s %,9d cuts/s, p99 %s, %,d failed; %,d commits/s; sent %s late; %,d wrong",
                second.fromS(),
                second.fromS() < 0 ? "warm-up" : "timed  ",
                second.cuts().obtained(),
                ms(second.cuts().p99Ms()),
                second.cuts().failed(),
                second.commits().saved(),
                ms(second.generatorLateP99Ms()),
                wrongAnswers);
    }

    public static String step(Capacity.Verdict step) {
        return format(
                "%,10.0f cuts/s for %.0f s: %s; p99 %s, sent %s late%s",
                step.cutsPerS(),
                step.window().end() - step.window().first(),
                step.passed() ? "passed" : step.sentLate() ? "void" : "failed",
                ms(step.p99Ms()),
                ms(step.generatorLateP99Ms()),
                step.writersKeptUp() ? "" : ", writers fell behind");
    }

    /** The last line is the headline. */
    public static List<String> of(Report report) {
        Figures all = report.overall();
        Waits cuts = all.cuts();
        List<String> lines = new ArrayList<>();
        lines.add(format(
                "cuts       %,d offered, %,d failed; p50 %s, p99 %s, p99.9 %s, longest %s",
                cuts.offered(),
                cuts.failed(),
                ms(cuts.p50Ms()),
                ms(cuts.p99Ms()),
                ms(cuts.p999Ms()),
                ms(cuts.maxMs())));
        if (all.cutsByKind().containsKey(Figures.THIN)) {
            lines.add("by client  p99 "
                    + all.cutsByKind().entrySet().stream()
                            .map(kind ->
                                    kind.getKey() + " " + ms(kind.getValue().p99Ms()))
                            .collect(Collectors.joining(", ")));
        }
        Shedding shedding = all.shedding();
        if (shedding.refused() > 0) {
            lines.add(format(
                    "refused    %,d of those that failed, with a retry hint: p50 %s, p99 %s; the obtained: p50 %s, p99 %s",
                    shedding.refused(),
                    ms(shedding.refusedP50Ms()),
                    ms(shedding.refusedP99Ms()),
                    ms(shedding.obtainedP50Ms()),
                    ms(shedding.obtainedP99Ms())));
        }
        lines.add(format(
                "commits    %,.1f/s saved, %,d refused; p99 %s; lag p99 of publishes %s, of hand-offs %s",
                all.commits().perS(),
                all.commits().refused(),
                ms(all.commits().p99Ms()),
                ms(all.publishLagP99Ms()),
                ms(all.handoffLagP99Ms())));
        Sustained sustained = report.sustained();
        lines.add(format(
                "%-10s the longest write waited %s%s",
                sustained.stalled() ? "STALLED" : "sustained",
                ms(sustained.longestWaitMs()),
                sustained.slowestMinuteShare() == null
                        ? ""
                        : format(
                                "; the slowest minute saved %.1f%% of the mean",
                                100 * sustained.slowestMinuteShare())));
        Traffic traffic = all.traffic();
        if (traffic != null) {
            lines.add(format(
                    "wire       %,.0f requests/s for cuts and %,.0f for writes; answered overloaded: %,d cuts and %,d writes",
                    traffic.cutRequestsPerS(),
                    traffic.writeRequestsPerS(),
                    traffic.overloadedCuts(),
                    traffic.overloadedWrites()));
        }
        if (all.elections() != null) {
            lines.add(format("elections  %,d", all.elections()));
        }
        lines.add(format(
                "nodes      %.1f cores in all; at most %,d MiB resident; turned away %,d connections and calls",
                Figures.cores(all.nodes()),
                all.nodes().stream()
                                .mapToLong(Figures.Load::residentBytes)
                                .max()
                                .orElse(0)
                        >> 20,
                all.nodes().stream().mapToLong(Figures.Load::turnedAway).sum()));
        lines.add(format(
                "generator  %.1f cores, readers %.0f%% busy%s; sent %s late at p99; checked %,d cuts",
                Figures.cores(all.generators()),
                100 * all.readersBusy(),
                all.readersWereFull() ? " (the waits are partly theirs)" : "",
                ms(all.generatorLateP99Ms()),
                report.cutsChecked()));
        report.faults()
                .forEach(fault -> lines.add(format(
                        "fault      %s at %.1f s: no cut for %,d ms, no commit for %,d ms, longest wait %s, p99 back after %s",
                        fault.fault(),
                        fault.atS(),
                        fault.cutGapMs(),
                        fault.commitGapMs(),
                        ms(fault.longestCutWaitMs()),
                        ms(fault.recoveryMs()))));
        report.wrongAnswerExamples().stream().limit(5).forEach(example -> lines.add("WRONG      " + example));
        report.troubles().forEach(trouble -> lines.add("TROUBLE    " + trouble));
        lines.add(format(
                "%s%s%s %s%s%s: %s%s, %,d wrong answers",
                report.failed() ? "FAILED " : "",
                report.voided() ? "VOID (the generator sent over 1 ms late) " : "",
                report.system(),
                report.version(),
                report.tuning().threadPinning() ? "" : " unpinned",
                report.name().isEmpty() ? "" : " on " + report.name(),
                headline(report),
                sustained.stalled() ? ", commits stalled" : "",
                report.wrongAnswers()));
        return lines;
    }

    private static String headline(Report report) {
        Figures all = report.overall();
        Capacity capacity = report.capacity();
        if (capacity != null) {
            return format(
                    "%,.0f cuts/s with p99 at most %.0f ms for %d s%s",
                    capacity.cutsPerS(),
                    capacity.mostP99Ms(),
                    capacity.holdS(),
                    capacity.limitedByGenerator() ? " (the generator could not offer more)" : "");
        }
        if (report.mode().equalsIgnoreCase(Mode.COMMITS.name())) {
            return all.commits()
                    .handOffs()
                    .map(saved -> format("%,.0f fenced hand-offs/s, p99 %s", saved.perS(), ms(saved.p99Ms())))
                    .orElse("no hand-off was saved");
        }
        return format(
                "p99 %s at %,.0f cuts/s, %,d failed",
                ms(all.cuts().p99Ms()), all.cuts().perS(), all.cuts().failed());
    }

    private static String ms(double millis) {
        return Double.isInfinite(millis) ? "infinite" : format(millis < 100 ? "%.2f ms" : "%,.0f ms", millis);
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation would be one more dependency.
    private static String format(String format, Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }
}
