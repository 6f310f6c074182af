package io.fedcat.cli.query;

import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a result is printed. {@code fedcat ingest} reads the JSON and the CSV back to the same values. */
enum Format {
    TABLE,
    /** One object to a line. */
    JSON,
    /** RFC 4180, with a heading. A null is an empty field, and an empty string is {@code ""}. */
    CSV;

    /** How many rows are held at a time. A query that fails sooner prints none. */
    static final int PAGE = 1000;

    /** Prints one result, a page at a time. */
    interface Printer {
        void print(List<List<@Nullable Object>> page, boolean first);
    }

    /** Prints rows until there are no more or they cannot be written, and returns how many it has taken. */
    long printAll(List<ResultColumn> columns, Supplier<@Nullable List<@Nullable Object>> next, PrintWriter out) {
        Printer printer = printer(columns, out);
        long rows = 0;
        List<List<@Nullable Object>> page;
        do {
            page = Stream.generate(next).takeWhile(Objects::nonNull).limit(PAGE).toList();
            printer.print(page, rows == 0);
            rows += page.size();
            // A closed pipe, as after 'head', shows only as an error on the stream. Asking also flushes it.
        } while (!out.checkError() && page.size() == PAGE);
        return rows;
    }

    Printer printer(List<ResultColumn> columns, PrintWriter out) {
        List<String> names = columns.stream().map(ResultColumn::name).toList();
        return switch (this) {
            case TABLE -> new TablePrinter(names, out);
            case JSON -> (page, first) -> page.forEach(row -> out.print(Cells.jsonObject(names, row) + "\n"));
            case CSV ->
                (page, first) -> {
                    StringBuilder lines = new StringBuilder();
                    if (first) {
                        addCsvLine(names, lines);
                    }
                    page.forEach(row -> addCsvLine(row, lines));
                    out.print(lines);
                };
        };
    }

    private static void addCsvLine(List<?> values, StringBuilder lines) {
        String separator = "";
        for (Object value : values) {
            lines.append(separator).append(value == null ? "" : csvField(Cells.text(value)));
            separator = ",";
        }
        lines.append('\n');
    }

    private static String csvField(String text) {
        boolean needsQuotes = text.isEmpty()
                || text.indexOf(',') >= 0
                || text.indexOf('"') >= 0
                || text.indexOf('\r') >= 0
                || text.indexOf('\n') >= 0;
        return needsQuotes ? '"' + text.replace("\"", "\"\"") + '"' : text;
    }
}
