package io.fedcat.model.table;

import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;

/**
 * Where and when the rows of a log or a row store should move. The catalog only stores it, and worker pools carry it out.
 *
 * @param to the name of a file store or, from a log, of a row store
 * @param leave how long a row stays before it may move
 * @param every how often each lane is handed off
 */
public record MovePolicy(String to, TimeSpan leave, TimeSpan every) {
    public MovePolicy {
        Limits.identifier("a source name", to);
    }

    /** Checks that rows can go from a source of a table to this policy's destination. */
    public void requireIn(Table table, Source from) {
        requireRoute(table, from, to);
    }

    /** Checks that the table has the destination, and that rows can go there. */
    public static void requireRoute(Table table, Source from, String to) {
        SourceKind entering = table.source(to).kind();
        if (from.kind() == entering || from.kind() == SourceKind.FILES || entering == SourceKind.LOG) {
            throw ErrorCode.WRONG_SOURCE_KIND.exception(
                    "expected a move from log to files, rows to files or log to rows; found %s to %s",
                    from.kind(), entering);
        }
        if (entering == SourceKind.FILES) {
            table.source(to).writableFiles();
        }
    }

    @Override
    public String toString() {
        return "to '%s' after %s, every %s".formatted(to, leave, every);
    }
}
