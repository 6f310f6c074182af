package io.fedcat.workers.ingest;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Divides an input into batches that fit the heap. A repeat must make the same batches, on any machine. So the limits are fixed, and a
 * row's size depends only on the text of its values, as its digest does.
 */
public final class Batches implements Iterator<List<Map<String, ?>>> {
    private static final int MAX_ROWS = 50_000;
    private static final long MAX_CHARACTERS = 32 << 20;
    private static final int CHARACTERS_PER_VALUE = 16;

    private final Iterator<? extends Map<String, ?>> rows;

    public Batches(Iterator<? extends Map<String, ?>> rows) {
        this.rows = rows;
    }

    @Override
    public boolean hasNext() {
        return rows.hasNext();
    }

    @Override
    public List<Map<String, ?>> next() {
        List<Map<String, ?>> batch = new ArrayList<>();
        long characters = 0;
        do {
            Map<String, ?> row = rows.next();
            batch.add(row);
            characters += row.values().stream()
                    .filter(Objects::nonNull)
                    .mapToLong(value ->
                            CHARACTERS_PER_VALUE + (long) Input.textOf(value).length())
                    .sum();
        } while (batch.size() < MAX_ROWS && characters < MAX_CHARACTERS && rows.hasNext());
        return batch;
    }
}
