package io.fedcat.harness.torture.history;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A statement or a correction of an edited table. Like an {@link Amendment} it is spelt out as the author of its commit, so the history shows
 * it even if its sender never learnt the outcome.
 *
 * @param amount is drawn at random, so no two errands are equal
 * @param seq of an inserted row
 */
public record Errand(Kind kind, List<Long> ids, long amount, long seq) {
    private static final Pattern AUTHOR = Pattern.compile("errand (\\w+) of ([\\d,]+) with (-?\\d+) at (\\d+)");

    public enum Kind {
        /** An UPDATE that adds to the amounts, so that it shows if it is lost or repeated. */
        ADD,
        DELETE,
        INSERT,
        /** A correction that sets the amounts. */
        CORRECT
    }

    public static Optional<Errand> by(String author) {
        Matcher parts = AUTHOR.matcher(author);
        return parts.matches()
                ? Optional.of(new Errand(
                        Kind.valueOf(parts.group(1)),
                        Stream.of(parts.group(2).split(",", -1))
                                .map(Long::valueOf)
                                .toList(),
                        Long.parseLong(parts.group(3)),
                        Long.parseLong(parts.group(4))))
                : Optional.empty();
    }

    public String author() {
        return "errand %s of %s with %s at %s".formatted(kind, idList(), amount, seq);
    }

    public String idList() {
        return ids.stream().map(String::valueOf).collect(joining(","));
    }
}
