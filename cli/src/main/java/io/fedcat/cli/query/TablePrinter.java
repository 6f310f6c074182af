package io.fedcat.cli.query;

import java.io.PrintWriter;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jline.utils.AttributedString;
import org.jspecify.annotations.Nullable;

/**
 * Prints rows in aligned columns, with numbers to the right. Nothing is cut short, and a value of several lines gets them
 * all. The first page sets the widths, and a later page widens them if it must.
 */
final class TablePrinter implements Format.Printer {
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\n]]");

    private final List<String> names;
    private final PrintWriter out;
    private final int[] widths;
    private final boolean[] numeric;

    TablePrinter(List<String> names, PrintWriter out) {
        this.names = names.stream().map(TablePrinter::cell).toList();
        this.out = out;
        this.widths = this.names.stream().mapToInt(TablePrinter::width).toArray();
        this.numeric = new boolean[names.size()];
    }

    @Override
    public void print(List<List<@Nullable Object>> page, boolean first) {
        List<List<String>> rows = page.stream().map(this::measure).toList();
        if (first) {
            printRow(names);
            printRow(IntStream.of(widths).mapToObj("-"::repeat).toList());
        }
        rows.forEach(this::printRow);
    }

    private List<String> measure(List<@Nullable Object> row) {
        List<String> cells = row.stream().map(TablePrinter::cell).toList();
        for (int i = 0; i < cells.size(); i++) {
            widths[i] = Math.max(widths[i], width(cells.get(i)));
            numeric[i] |= row.get(i) instanceof Number;
        }
        return cells;
    }

    private void printRow(List<String> cells) {
        List<String[]> lines = cells.stream().map(cell -> cell.split("\n", -1)).toList();
        int height = lines.stream().mapToInt(cell -> cell.length).max().orElse(0);
        for (int row = 0; row < height; row++) {
            StringJoiner line = new StringJoiner("  ");
            for (int i = 0; i < cells.size(); i++) {
                String text = row < lines.get(i).length ? lines.get(i)[row] : "";
                String padding = " ".repeat(widths[i] - width(text));
                line.add(numeric[i] ? padding + text : text + padding);
            }
            out.print(line.toString().stripTrailing() + "\n");
        }
    }

    /** Stored text must not be able to give the terminal orders. */
    private static String cell(@Nullable Object value) {
        return value == null
                ? "NULL"
                : CONTROL.matcher(Cells.text(value))
                        .replaceAll(control ->
                                "\\\\x%02x".formatted((int) control.group().charAt(0)));
    }

    private static int width(String text) {
        return text.lines()
                .mapToInt(line -> new AttributedString(line).columnLength())
                .max()
                .orElse(0);
    }
}
