package io.fedcat.model.report;

import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;

/**
 * Something that an operator should know of a table although its workers do not fail.
 *
 * @param status what it makes of the table, unless a worse one fits
 * @param text the cause and the step that ends it, for people
 */
public record Concern(TableHealth.Status status, String text) {
    public Concern {
        if (!status.isTrouble()) {
            throw ErrorCode.MALFORMED.exception("expected a status that is trouble; found %s", status);
        }
        Limits.text("a concern", text);
    }

    /** With any text, of which it keeps what a report can carry. */
    public static Concern of(TableHealth.Status status, String text) {
        return new Concern(status, PoolReport.printable(text));
    }
}
