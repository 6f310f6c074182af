package io.fedcat.cli.query;

import io.fedcat.cli.query.QueryRunner.Settings;
import io.fedcat.cli.support.Failures;
import io.fedcat.cli.support.UserText;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.completer.StringsCompleter;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;

/** The interactive {@code fedcat sql}: line editing, history, and completion of table names. */
final class Shell {
    private static final String HELP = """
            End a query with a semicolon. Tab completes table names, and Ctrl-C cancels.
              SHOW TABLES;              list the tables
              DESCRIBE namespace.name;  list a table's columns
              \\at VERSION               read a retained version; \\at alone returns to the newest
              \\format table|json|csv    choose how results are printed
              \\q                        leave, as Ctrl-D does""";
    private static final Pattern AT = Pattern.compile("\\\\at(?:\\s+(\\d{1,18}))?");
    private static final Pattern FORMAT = Pattern.compile("\\\\format\\s+(table|json|csv)");
    private static final Set<String> QUIT = Set.of("\\q", "quit", "exit");

    private final QueryRunner runner;
    private final Terminal terminal;
    private final LineReader reader;
    private Settings settings;

    Shell(QueryRunner runner, Settings settings, Terminal terminal, Path history) {
        this.runner = runner;
        this.settings = settings;
        this.terminal = terminal;
        this.reader = LineReaderBuilder.builder()
                .terminal(terminal)
                .parser(new UntilSemicolon())
                // Asking now also tells the user at once if the catalog is out of reach.
                .completer(new StringsCompleter(runner.tables()))
                .variable(LineReader.HISTORY_FILE, history)
                .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
                // It would take the ! of != for a reference to an earlier line, and swallow backslashes.
                .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                .build();
    }

    static void openOnThisTerminal(QueryRunner runner, Settings settings) throws IOException {
        try (Terminal terminal = TerminalBuilder.builder().dumb(true).build()) {
            new Shell(runner, settings, terminal, Path.of(System.getProperty("user.home"), ".fedcat_history")).run();
        }
    }

    void run() {
        terminal.handle(Terminal.Signal.INT, signal -> runner.cancel());
        say(HELP);
        for (String input = read(); !QUIT.contains(input); input = read()) {
            if (input.startsWith("\\")) {
                configure(input);
            } else {
                query(input);
            }
        }
    }

    private String read() {
        try {
            return reader.readLine(settings.version() == null ? "fedcat> " : "fedcat@" + settings.version() + "> ")
                    .strip();
        } catch (UserInterruptException abandoned) {
            return "";
        } catch (EndOfFileException ended) {
            return "\\q";
        }
    }

    private void configure(String input) {
        Matcher at = AT.matcher(input);
        Matcher format = FORMAT.matcher(input);
        if (at.matches()) {
            settings = new Settings(settings.format(), at.group(1) == null ? null : Long.valueOf(at.group(1)));
        } else if (format.matches()) {
            settings = new Settings(Format.valueOf(format.group(1).toUpperCase(Locale.ROOT)), settings.version());
        } else {
            say(HELP);
        }
    }

    private void query(String input) {
        try {
            UserText.checkDecoded("the query", input);
            runner.runAll(input, settings);
        } catch (RuntimeException e) {
            say(Failures.expected(e).orElseThrow(() -> e).getMessage());
        }
    }

    private void say(@Nullable String text) {
        terminal.writer().println(text);
        terminal.flush();
    }

    /** Makes Enter begin another line until the query is complete. */
    private static final class UntilSemicolon extends DefaultParser {
        UntilSemicolon() {
            setEscapeChars(new char[0]);
        }

        @Override
        public ParsedLine parse(String line, int cursor, ParseContext context) {
            boolean command = line.strip().startsWith("\\") || QUIT.contains(line.strip());
            if (context == ParseContext.ACCEPT_LINE
                    && !command
                    && !Script.of(line).complete()) {
                throw new EOFError(-1, cursor, "The query has no semicolon yet");
            }
            return super.parse(line, cursor, context);
        }
    }
}
