package io.fedcat.model.change;

/**
 * A change that may make earlier backups misleading although all their data exists: it sends later rows to a place that they do not
 * know, or gives a log's key another meaning. Once a catalog has had a backup, it refuses such a change with {@code notice_needed},
 * unless the sender has first left a notice in the stores, where the check of a restored table finds it.
 */
public interface Noticeable {
    /** Whether the sender has left the notice, or takes the risk. */
    boolean noticed();

    /** The same change, {@link #noticed}. */
    Change asNoticed();
}
