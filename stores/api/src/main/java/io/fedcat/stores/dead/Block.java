package io.fedcat.stores.dead;

import java.util.Comparator;

/** The positions of a lane that share their upper 32 bits. */
record Block(String source, int lane, int high) implements Comparable<Block> {
    static final long POSITIONS = 1L << 32;

    private static final Comparator<Block> ORDER =
            Comparator.comparing(Block::source).thenComparingInt(Block::lane).thenComparingInt(Block::high);

    static Block of(String source, int lane, long position) {
        return new Block(source, lane, (int) (position >> 32));
    }

    long first() {
        return high * POSITIONS;
    }

    @Override
    public int compareTo(Block other) {
        return ORDER.compare(this, other);
    }
}
