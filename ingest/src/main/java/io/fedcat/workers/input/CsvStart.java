package io.fedcat.workers.input;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A CSV file from its header on, and its separator. The lines above the header are blank, so that each keeps its number.
 * They are a spreadsheet's {@code sep=} and titles, and never have as many fields as a row.
 */
record CsvStart(Reader text, char separator) {
    private static final String SEPARATORS = ",;\t|";
    private static final Pattern DECLARED = Pattern.compile("(?i)\"?sep=([^\"\\r\\n])\"?[,;\\s]*");
    private static final int MOST_LINES = 30;

    /** Of a line that is looked at. */
    private static final int MOST_CHARACTERS = 1 << 18;

    /** A line, split at the separator under which it names most columns. Quotes matter little, since no column's name has a separator. */
    private record Line(String text, char separator, int filled, int named) {
        static Line of(String text, String separators, Set<String> names) {
            Line best = null;
            for (int i = 0; i < separators.length(); i++) {
                char separator = separators.charAt(i);
                List<String> cells = Stream.of(text.split(Pattern.quote(String.valueOf(separator))))
                        .map(cell -> cell.replace("\"", "").strip())
                        .filter(cell -> !cell.isEmpty())
                        .toList();
                Line line = new Line(text, separator, cells.size(), (int)
                        cells.stream().filter(names::contains).count());
                if (best == null || line.named > best.named || (best.named == 0 && line.filled > best.filled)) {
                    best = line;
                }
            }
            return Objects.requireNonNull(best);
        }
    }

    /** It reads no further than it must, since the input may be a pipe that stays open. */
    static CsvStart of(Reader input, Set<String> names) throws IOException {
        BufferedReader text = new BufferedReader(input);
        List<Line> lines = new ArrayList<>();
        String separators = SEPARATORS;
        int header = -1;
        for (String next = lineOf(text); !next.isEmpty(); next = lineOf(text)) {
            Matcher declared = DECLARED.matcher(next);
            if (lines.isEmpty() && declared.matches()) {
                separators = declared.group(1);
                next = "\n";
            }
            Line line = Line.of(next, separators, names);
            lines.add(line);
            if (line.named > 0
                    && (header < 0 || (line.named > 1 && line.named == line.filled))
                    && mayFollow(lines, line)) {
                header = lines.size() - 1;
            }
            // A title may be one word that also names a column.
            boolean isSure =
                    header >= 0 && (lines.get(header).filled > 1 || (header < lines.size() - 1 && line.filled > 0));
            if (isSure || lines.size() == MOST_LINES || next.length() >= MOST_CHARACTERS) {
                break;
            }
        }
        int first = header >= 0
                ? header
                : IntStream.range(0, lines.size())
                        .filter(at -> !lines.get(at).text.isBlank())
                        .findFirst()
                        .orElse(0);
        String again =
                "\n".repeat(first) + lines.stream().skip(first).map(Line::text).collect(Collectors.joining());
        PushbackReader whole = new PushbackReader(text, 1 + again.length());
        whole.unread(again.toCharArray());
        return new CsvStart(whole, lines.isEmpty() ? ',' : lines.get(first).separator);
    }

    /** Whether no earlier line has as many fields as this one, and so none can be a row. */
    private static boolean mayFollow(List<Line> lines, Line header) {
        return lines.subList(0, lines.size() - 1).stream()
                .map(line -> Line.of(
                        line.text.replaceAll("\"[^\"]+\"", "quoted"), String.valueOf(header.separator), Set.of()))
                .allMatch(line -> line.filled < header.filled);
    }

    /** With its end. It is empty at the end of the input. */
    private static String lineOf(BufferedReader text) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = text.read(); next >= 0; next = text.read()) {
            line.append((char) next);
            if (next == '\r') {
                text.mark(1);
                if (text.read() == '\n') {
                    line.append('\n');
                } else {
                    text.reset();
                }
            }
            if (next == '\r' || next == '\n' || line.length() >= MOST_CHARACTERS) {
                break;
            }
        }
        return line.toString();
    }
}
