package io.fedcat.workers.ingest;

import io.fedcat.data.error.StoreException;

/** Why an ingest does not go on. Each says which rows are in doubt, and gives the options with which to go on. */
final class Refusals {
    static final String RESTORED = "the catalog has since been restored from a backup";
    static final String CREATED_AGAIN = "the table has since been dropped and created again over the same log";

    /** A batch may have reached only some lanes of a local log, so a count of the table's rows is not enough. */
    private static final String UNKNOWN_SKIP =
            "ROWS, if the table has exactly the first ROWS rows of the input. If it has others too, take those out of the input";

    private Refusals() {}

    /** The note cannot be relied on. */
    static StoreException inDoubt(IngestNote note, String why) {
        if (why.equals(RESTORED)) {
            return allInDoubt(note.beginning(), why);
        }
        return refusal(
                note.beginning(),
                "an earlier ingest of this input may have written up to row %d, but %s"
                        .formatted(note.lastRowTried(), why),
                "Query the table for those rows",
                UNKNOWN_SKIP);
    }

    /** No note says how far the run went, so it may have written any number of rows. */
    static StoreException allInDoubt(Beginning earlier, String why) {
        return refusal(
                earlier,
                "an earlier ingest of this input did not finish, and %s, so all its rows are in doubt".formatted(why),
                "Query the table for them",
                UNKNOWN_SKIP);
    }

    /** The table may or may not show its rows, and nothing says what its input was. */
    static StoreException finishedBeforeARestore(String name) {
        return new StoreException(
                ("an ingest named %1$s has finished, but %2$s that does not know it. Nothing was written. Once the later rows are exported and ingested,"
                                + " query the table, and ingest the rows that it lacks under a new --id. To use this name again, first run an ingest of an empty input with --forget %1$s")
                        .formatted(quoted(name), RESTORED));
    }

    /** The note is settled, and this input is not the one that it speaks of. */
    static StoreException differs(IngestNote note) {
        long done = note.lastRowDone();
        String wrote = "an unfinished ingest of a similar input wrote ";
        if (note.pending() == null) {
            return refusal(
                    note.beginning(),
                    wrote + "up to row %d, but this input differs before that row".formatted(done),
                    "Give those rows as they were",
                    String.valueOf(done));
        }
        return refusal(
                note.beginning(),
                wrote
                        + "some of the rows %d to %d, and all before them, but this input differs before the last of those"
                                .formatted(done + 1, note.lastRowTried()),
                "Query the table for those rows and take the ones that it has out of the input, or give them all as they were",
                String.valueOf(done));
    }

    /**
     * The note is settled, and this input has some of its rows, though it begins with others.
     *
     * @param next the first batch that this input's own ingest has not written
     */
    static StoreException overlaps(IngestNote note, Batch found, Batch next) {
        Beginning earlier = note.beginning();
        return new StoreException(
                ("an unfinished ingest of %s wrote up to row %d, and this input may repeat some of those rows among its rows %d to %d."
                                + " Take the rows that the table has out of this input, from row %d on, unless they are meant twice. Then run it with --forget %s%s")
                        .formatted(
                                earlier.path() == null ? "another input" : earlier.path(),
                                note.lastRowTried(),
                                found.firstNumber(),
                                found.firstNumber() - 1 + found.rows().size(),
                                next.firstNumber(),
                                quoted(earlier.id()),
                                next.before() > 0
                                        ? ""
                                        : ". If this is another input, give it a name of its own with --id NAME"));
    }

    /** The other ingest has kept its note, so a count of its rows holds only if it has ended. */
    static StoreException mayStillRun(StoreException refusal) {
        return new StoreException(
                refusal.getMessage()
                        + ". That ingest may only be waiting for its pipe. If it is still running, end it and repeat this command before you use --forget");
    }

    /** Nothing can tell whether this input has rows of another. */
    static StoreException unreadable(Beginning earlier, StoreException why) {
        return new StoreException(
                "could not read the rows of an unfinished ingest, which this input may repeat. If this is another input, give it a name of its own with --id NAME. Otherwise finish that ingest, or give it up with --forget "
                        + quoted(earlier.id()),
                why);
    }

    /** The table no longer has the values with which some rows of the other ingest went in. */
    static StoreException changedSince(Beginning earlier) {
        return new StoreException(
                ("rows of an unfinished ingest of %s have been changed or erased since, so nothing can tell whether this input repeats them."
                                + " If this is another input, give it a name of its own with --id NAME. Otherwise finish that ingest, or give it up with --forget %s")
                        .formatted(earlier.path() == null ? "another input" : earlier.path(), quoted(earlier.id())));
    }

    private static StoreException refusal(Beginning earlier, String what, String first, String skip) {
        // A run that forgot a note must not forget its own when it is repeated, so that takes a run with no input.
        String forget = earlier.forgot()
                ? "run an ingest of an empty input with --forget %s and then this one with --skip %s"
                : "run it with --forget %s --skip %s";
        return new StoreException(
                "%s. %s. To go on after the rows that are there, %s. If this is another input, give it a name of its own with --id NAME"
                        .formatted(what, first, forget.formatted(quoted(earlier.id()), skip)));
    }

    /** As a shell needs it. */
    static String quoted(String id) {
        return id.matches("[\\w.:/@=+-]+") ? id : "'" + id.replace("'", "'\\''") + "'";
    }
}
