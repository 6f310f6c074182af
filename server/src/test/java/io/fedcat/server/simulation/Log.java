package io.fedcat.server.simulation;

import io.fedcat.server.storage.Position;
import java.util.List;
import java.util.stream.Stream;

/** A whole log, from index 1. */
record Log(List<Entry> entries) {
    static final Log EMPTY = new Log(List.of());

    int size() {
        return entries.size();
    }

    Entry at(int index) {
        return entries.get(index - 1);
    }

    Position end() {
        return entries.isEmpty() ? Position.NONE : new Position(at(size()).term(), size());
    }

    Log upTo(int index) {
        return new Log(entries.subList(0, index));
    }

    Log plus(Entry entry) {
        return new Log(Stream.concat(entries.stream(), Stream.of(entry)).toList());
    }

    boolean holds(Position position) {
        return position.index() <= size() && upTo((int) position.index()).end().equals(position);
    }

    boolean startsWith(Log other) {
        return sharedWith(other) == other.size();
    }

    int sharedWith(Log other) {
        int shared = 0;
        while (shared < Math.min(size(), other.size()) && at(shared + 1).equals(other.at(shared + 1))) {
            shared++;
        }
        return shared;
    }

    @Override
    public String toString() {
        return "terms " + entries.stream().map(Entry::term).toList();
    }
}
