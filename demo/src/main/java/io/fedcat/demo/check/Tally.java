package io.fedcat.demo.check;

import org.jspecify.annotations.Nullable;

/**
 * The checks so far.
 *
 * @param queries how many were answered, rightly or wrongly
 * @param unanswered how many got no cut, because the catalog had no majority in time. That costs time, and is no mistake.
 * @param firstMistake null while no answer has been wrong
 */
public record Tally(
        long queries,
        long wrong,
        long unanswered,
        Answer last,
        @Nullable String firstMistake) {
    public static final Tally NONE = new Tally(0, 0, 0, Answer.NONE, null);

    Tally with(Answer answer) {
        if (answer.mistake() == null) {
            return new Tally(queries + 1, wrong, unanswered, answer, firstMistake);
        }
        String mistake = "At version %d: %s".formatted(answer.version(), answer.mistake());
        return new Tally(queries + 1, wrong + 1, unanswered, answer, firstMistake == null ? mistake : firstMistake);
    }

    Tally withUnanswered() {
        return new Tally(queries, wrong, unanswered + 1, last, firstMistake);
    }
}
