package io.fedcat.workers.ingest;

/**
 * What an input holds up to the end of a batch. Either digest may tell that another input is the same: the one by name
 * after a column was dropped and added again, and the one by id after a column was renamed in the table and in the input.
 *
 * @param rows how many, without those that were skipped
 */
record Digests(long rows, String byName, String byId) {
    boolean matches(Digests other) {
        return rows == other.rows && (byName.equals(other.byName) || byId.equals(other.byId));
    }
}
