package io.fedcat.engines.flight.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.fedcat.engines.flight.link.Request;
import io.fedcat.model.Limits;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Guesses the tables of a call from its bytes, so that it goes to a runner that may hold them. Only a runner may parse SQL. A name too
 * many narrows the choice of runners. With one too few, the runner asks for a cut outside its label, and the call starts over.
 */
final class NamedTables {
    private static final String NAME = "[A-Za-z_]\\w{0,127}+\\b";

    /** A ticket holds its SQL as JSON, and a name may stand in quotes. */
    private static final Pattern BETWEEN_WORDS = Pattern.compile("\\\\[nrt\"]|\"|type\\.googleapis\\.com/[\\w.]*+");

    private static final Pattern QUALIFIED = Pattern.compile("\\b(" + NAME + ")\\s*+\\.\\s*+(" + NAME + ")");
    private static final Pattern PLAIN =
            Pattern.compile("(?i)\\b(?:from|join|describe|summarize)\\s++(" + NAME + ")(?!\\s*+[.(])");
    private static final int MOST_BYTES = 256 << 10;

    private NamedTables() {}

    static List<TableName> in(Request request) {
        byte[] first = request.messages().get(0);
        String text = BETWEEN_WORDS
                .matcher(new String(first, 0, Math.min(first.length, MOST_BYTES), ISO_8859_1))
                .replaceAll(" ");
        Stream<TableName> qualified =
                QUALIFIED.matcher(text).results().map(found -> new TableName(found.group(1), found.group(2)));
        Stream<TableName> plain = request.namespace().stream()
                .flatMap(namespace ->
                        PLAIN.matcher(text).results().map(found -> new TableName(namespace, found.group(1))));
        return Stream.concat(qualified, plain)
                .distinct()
                .limit(8L * Limits.TABLES_PER_CUT)
                .toList();
    }
}
