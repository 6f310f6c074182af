package io.fedcat.harness.queries;

import java.util.ArrayList;
import java.util.List;

/**
 * What one benchmark found.
 *
 * @param setup a sentence or two on the data and the load
 * @param checked how many answers were compared with the expected ones
 * @param wrong a description of each answer that differed
 */
public record Report(String setup, List<Figure> figures, long checked, List<String> wrong) {
    public Report {
        figures = List.copyOf(figures);
        wrong = List.copyOf(wrong);
    }

    String text() {
        int width = figures.stream()
                .mapToInt(figure -> figure.name().length())
                .max()
                .orElse(1);
        String line = "%-" + width + "s %7s %9s %9s %9s  %s";
        List<String> lines = new ArrayList<>(List.of(setup, ""));
        lines.add(line.formatted("", "SAMPLES", "MEDIAN MS", "P99 MS", "MAX MS", "TARGET"));
        for (Figure figure : figures) {
            Figure.Target target = figure.target();
            String verdict = target == null ? "" : (target.met() ? "met: " : "MISSED: ") + target.description();
            lines.add(line.formatted(
                            figure.name(),
                            figure.samples(),
                            Figure.format(figure.medianMs()),
                            Figure.format(figure.p99Ms()),
                            Figure.format(figure.maxMs()),
                            verdict)
                    .stripTrailing());
        }
        lines.add("");
        lines.add("%s answers were checked, and %s were wrong.".formatted(checked, wrong.size()));
        lines.addAll(wrong);
        return String.join(System.lineSeparator(), lines) + System.lineSeparator();
    }
}
