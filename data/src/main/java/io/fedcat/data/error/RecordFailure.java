package io.fedcat.data.error;

/** A failure that concerns one position. The rows that a reader gave before it are sound, and so are the other lanes. */
public interface RecordFailure {
    int lane();

    long position();
}
