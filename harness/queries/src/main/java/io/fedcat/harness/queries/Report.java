package io.fedcat.harness.queries;

import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.Omittable;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one benchmark found.
 *
 * @param setup a sentence or two on the data and the load
 * @param failures how often each error took the place of an answer
 * @param checked how many answers were compared with the expected ones
 * @param wrong a description of each answer that differed
 * @param headline only some benchmarks have one
 */
public record Report(
        String setup,
        List<Figure> figures,
        List<Amount> amounts,
        Map<String, Long> failures,
        long checked,
        List<String> wrong,
        @Omittable @Nullable Headline headline) {
    private static final int MOST_WRONG_IN_TEXT = 50;

    public Report {
        figures = List.copyOf(figures);
        amounts = List.copyOf(amounts);
        wrong = List.copyOf(wrong);
    }

    public Report(
            String setup,
            List<Figure> figures,
            List<Amount> amounts,
            Map<String, Long> failures,
            long checked,
            List<String> wrong) {
        this(setup, figures, amounts, failures, checked, wrong, null);
    }

    public Report(String setup, List<Figure> figures, long checked, List<String> wrong) {
        this(setup, figures, List.of(), Map.of(), checked, wrong);
    }

    String text() {
        int width = figures.stream()
                .mapToInt(figure -> figure.name().length())
                .max()
                .orElse(1);
        String line = "%-" + width + "s %7s %9s %9s %9s %9s  %s";
        List<String> lines = new ArrayList<>(List.of(setup, ""));
        lines.add(line.formatted("", "SAMPLES", "MEDIAN MS", "P95 MS", "P99 MS", "MAX MS", "TARGET"));
        for (Figure figure : figures) {
            lines.add(line.formatted(
                            figure.name(),
                            figure.samples(),
                            Figure.format(figure.medianMs()),
                            Figure.format(figure.p95Ms()),
                            Figure.format(figure.p99Ms()),
                            Figure.format(figure.maxMs()),
                            verdict(figure.target()))
                    .stripTrailing());
        }
        lines.add("");
        for (Amount amount : amounts) {
            lines.add("%s: %s %s  %s"
                    .formatted(amount.name(), Amount.format(amount.value()), amount.unit(), verdict(amount.target()))
                    .stripTrailing());
        }
        failures.forEach((why, times) -> lines.add("Failed %s times: %s".formatted(times, why)));
        lines.add("%s answers were checked, and %s were wrong.".formatted(checked, wrong.size()));
        wrong.stream().limit(MOST_WRONG_IN_TEXT).forEach(lines::add);
        if (headline != null) {
            lines.add("Headline: " + new String(Json.write(headline), StandardCharsets.UTF_8));
        }
        return String.join(System.lineSeparator(), lines) + System.lineSeparator();
    }

    private static String verdict(Figure.@Nullable Target target) {
        return target == null ? "" : (target.met() ? "met: " : "MISSED: ") + target.description();
    }
}
