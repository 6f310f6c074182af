package io.fedcat.demo.screen;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where the demo tells its story. On a terminal, a panel that shows where the rows are stays below the story and is
 * redrawn. In a pipe or a file there is no colour and no redrawing, and the panel is a line whenever the story pauses. It is safe
 * for any number of threads.
 */
public final class Screen {
    /** How a line stands out, as an ANSI code. */
    public enum Tone {
        PLAIN("0"),
        STRONG("1"),
        FAINT("2"),
        GOOD("32"),
        FAULT("33"),
        BAD("1;31");

        private final String code;

        Tone(String code) {
            this.code = code;
        }
    }

    private static final String CSI = "\033[";
    private static final int WIDTH = 79;
    private static final String MARGIN = "       ";
    private static final Duration PAUSE = Duration.ofSeconds(4);

    private final PrintWriter out;
    private final boolean terminal;
    private final long startedAt = System.nanoTime();
    private List<String> panel = List.of();
    private Duration lastLineAt = Duration.ZERO;
    private boolean closed;

    public Screen(PrintWriter out, boolean terminal) {
        this.out = out;
        this.terminal = terminal;
    }

    /** As {@link String#formatted}, but with the same digits and commas in every locale. */
    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on our class path.
    public static String format(String format, @Nullable Object... arguments) {
        return String.format(Locale.ROOT, format, arguments);
    }

    public Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - startedAt);
    }

    public void heading(Tone tone, String text) {
        print(List.of("", paint(tone, text)));
    }

    /** Tells what has just happened, with the time. */
    public void tell(Tone tone, String text) {
        paragraph(paint(Tone.FAINT, stamp()), tone, text);
    }

    /** Adds words that have no time of their own. */
    public void explain(Tone tone, String text) {
        paragraph(MARGIN, tone, text);
    }

    /** Shows lines as they are, however long, so that they can be copied. */
    public void quote(String lines) {
        print(("\n" + lines)
                .lines()
                .map(line -> line.isEmpty() ? line : MARGIN + line)
                .toList());
    }

    public synchronized void show(Progress progress) {
        if (terminal) {
            redraw(List.of(), progress.panel(stamp(), MARGIN));
        } else if (elapsed().minus(lastLineAt).compareTo(PAUSE) >= 0) {
            print(List.of(stamp() + progress.line()));
        }
    }

    public synchronized void removePanel() {
        redraw(List.of(), List.of());
    }

    /** Says a last word. Whatever other threads still have to say is about the mess of being stopped, and is dropped. */
    public synchronized void close(String lastWord) {
        redraw(List.of("", lastWord), List.of());
        closed = true;
    }

    private void paragraph(String opening, Tone tone, String text) {
        List<String> lines = new ArrayList<>();
        Matcher line = Pattern.compile("(\\S.{0,%d}|\\S+)(\\s+|$)".formatted(WIDTH - MARGIN.length() - 1))
                .matcher(text);
        while (line.find()) {
            lines.add((lines.isEmpty() ? opening : MARGIN) + paint(tone, line.group(1)));
        }
        print(lines);
    }

    private synchronized void print(List<String> lines) {
        lastLineAt = elapsed();
        redraw(lines, panel);
    }

    /** Writes it all at once, so that the panel does not flicker. */
    private void redraw(List<String> lines, List<String> newPanel) {
        if (closed) {
            return;
        }
        StringBuilder text = new StringBuilder();
        if (!panel.isEmpty()) {
            text.append('\r')
                    .append(CSI)
                    .append(panel.size())
                    .append('A')
                    .append(CSI)
                    .append('J');
        }
        lines.forEach(line -> text.append(line).append('\n'));
        // A line of the panel that wrapped in a narrow window would spoil the count of lines to erase.
        newPanel.forEach(line -> text.append(CSI + "?7l").append(line).append(CSI + "?7h\n"));
        panel = newPanel;
        out.print(text);
        out.flush();
    }

    private String stamp() {
        return format("%4ds  ", elapsed().toSeconds());
    }

    private String paint(Tone tone, String text) {
        return terminal && tone != Tone.PLAIN ? CSI + tone.code + "m" + text + CSI + "0m" : text;
    }
}
