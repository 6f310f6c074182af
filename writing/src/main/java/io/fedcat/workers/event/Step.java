package io.fedcat.workers.event;

import java.util.Locale;

/** What a worker has just done. The steps of one turn come in this order. */
public enum Step {
    /** A claim was granted. Nothing has been read under it. */
    CLAIMED,
    /** A mover has stopped corrections to the rows that it is about to copy. */
    SEALED,
    /** A mover has read the first row of a hand-off, and may have begun to write. */
    COPYING,
    /** A mover has met a row that does not fit the schema. Its lane stops before it. */
    LANE_STOPPED,
    /** A mover's copy is durable, and its commit has not been sent. */
    COPIED,
    /** New rows, corrections or a snapshot are durable, and their commit has not been sent. */
    STAGED,
    /** An ingest's note names a batch, none of which has been appended to the log. */
    NOTED,
    /** No answer to a commit came in time. It is being sent again under the same id. */
    UNKNOWN,
    SAVED,
    /** In place of {@link #SAVED} for a publisher, which commits many times a second. */
    PUBLISHED,
    REFUSED,
    RELEASED,
    /** A renderer has written files of the cache, and has published an index of them. */
    RENDERED,
    /** The collector has read a retention, and has yet to read the table. */
    SURVEYED,
    /** The collector is about to act on that retention in one store. */
    COLLECTING,
    /** The collector has freed space in a store. */
    COLLECTED,
    /** Work is left for a reason that is no failure, as when a lane holds records that the table never took, and is not trimmed. */
    WITHHELD,
    /** A round has thrown. The worker goes on. */
    FAILED;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
