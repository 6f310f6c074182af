package io.fedcat.harness.bench.schedule;

import java.util.stream.IntStream;

/** One generator's part of a run: every {@code count}th table, stream of cuts and slow client. */
public record Share(int index, int count) {
    public int ownerOf(int number) {
        return number % count;
    }

    public boolean owns(int number) {
        return ownerOf(number) == index;
    }

    public IntStream of(int total) {
        return IntStream.iterate(index, number -> number < total, number -> number + count);
    }
}
