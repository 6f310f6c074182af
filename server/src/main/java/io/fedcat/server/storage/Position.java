package io.fedcat.server.storage;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;

/** Where a Raft log ends. Positions order as Raft compares logs: by the last entry's term, then by its index. */
public record Position(long term, long index) implements Comparable<Position> {
    public static final Position NONE = new Position(0, 0);

    public static Position read(ByteReader in) {
        return new Position(in.number(), in.number());
    }

    public void write(ByteWriter out) {
        out.number(term).number(index);
    }

    public boolean isBehind(Position other) {
        return compareTo(other) < 0;
    }

    public Position max(Position other) {
        return isBehind(other) ? other : this;
    }

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    @Override
    public String toString() {
        return "entry " + index + " of term " + term;
    }
}
