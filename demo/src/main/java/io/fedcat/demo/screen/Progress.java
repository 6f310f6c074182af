package io.fedcat.demo.screen;

import static io.fedcat.demo.screen.Screen.format;

import io.fedcat.demo.check.Answer;
import io.fedcat.demo.check.Tally;
import java.util.List;

/** Where the rows were in the last checked query, and how the checks stand. */
public record Progress(Tally tally, long handOffs) {
    private static final int BAR = 40;

    List<String> panel(String stamp, String margin) {
        Answer last = tally.last();
        return List.of(
                "",
                margin + bar("log", last.inLog()),
                margin + bar("row store", last.inRowStore()),
                margin + bar("files", last.inFiles()),
                stamp
                        + format(
                                "version %,d · %,d hand-offs · %,d queries checked · %,d wrong",
                                last.version(), handOffs, tally.queries(), tally.wrong()));
    }

    String line() {
        Answer last = tally.last();
        return format(
                "[log %,d | row store %,d | files %,d | %,d queries, %,d wrong]",
                last.inLog(), last.inRowStore(), last.inFiles(), tally.queries(), tally.wrong());
    }

    private String bar(String store, long rows) {
        int filled = (int) Math.round(
                (double) BAR * Math.max(0, rows) / Math.max(1, tally.last().published()));
        return format("%-10s %s%s %,9d rows", store, "█".repeat(filled), "·".repeat(Math.max(0, BAR - filled)), rows);
    }
}
