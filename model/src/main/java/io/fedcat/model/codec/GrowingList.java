package io.fedcat.model.codec;

import java.util.List;

/** A list that is made by adding to the end of another, and so can tell how far they agree without reading them. */
public interface GrowingList<T> extends List<T> {
    /** How many of the first items are the same in {@code other}. */
    int sameAtStart(GrowingList<T> other);
}
