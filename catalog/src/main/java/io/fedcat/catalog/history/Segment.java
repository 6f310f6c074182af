package io.fedcat.catalog.history;

/**
 * A run of history that will never grow again. The log decides where each segment ends, so every node has the same
 * segments, and voters can share the files that hold them.
 *
 * @param bytes the size of its entries together
 */
public record Segment(long first, long last, int bytes) {
    public int size() {
        return (int) (last - first + 1);
    }
}
