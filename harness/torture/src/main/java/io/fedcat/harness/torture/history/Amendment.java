package io.fedcat.harness.torture.history;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A correction to one real row. It is spelt out as the author of its commit, so the history shows what was corrected at
 * which version even if the corrector died before it could say.
 *
 * @param amount the row's new amount; null to delete the row
 */
public record Amendment(long id, @Nullable Long amount) {
    private static final Pattern AUTHOR = Pattern.compile("corrector of (\\d+) to (-?\\d+|null)");

    public static Optional<Amendment> by(String author) {
        Matcher parts = AUTHOR.matcher(author);
        if (!parts.matches()) {
            return Optional.empty();
        }
        Long amount = parts.group(2).equals("null") ? null : Long.valueOf(parts.group(2));
        return Optional.of(new Amendment(Long.parseLong(parts.group(1)), amount));
    }

    public String author() {
        return "corrector of " + id + " to " + amount;
    }
}
