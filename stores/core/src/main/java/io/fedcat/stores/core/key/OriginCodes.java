package io.fedcat.stores.core.key;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.row.Origin;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Packs any origin into 62 bits, by numbering the blocks of positions that it meets. It is safe for any number of threads. */
final class OriginCodes {
    private static final long LOW = 0xFFFF_FFFFL;

    private final Map<Origin, Integer> numbers = new ConcurrentHashMap<>();
    private final Map<Integer, Origin> firsts = new ConcurrentHashMap<>();
    private final AtomicInteger next = new AtomicInteger();

    long pack(Origin origin) {
        Origin first = new Origin(origin.source(), origin.lane(), origin.position() & ~LOW);
        Integer known = numbers.get(first);
        long block = known == null ? numbers.computeIfAbsent(first, this::number) : known;
        return (block << Integer.SIZE) | (origin.position() & LOW);
    }

    Origin unpack(long code) {
        Origin first = requireNonNull(firsts.get((int) (code >>> Integer.SIZE)));
        return new Origin(first.source(), first.lane(), first.position() | (code & LOW));
    }

    private int number(Origin first) {
        int number = next.getAndIncrement();
        firsts.put(number, first);
        return number;
    }
}
