package io.fedcat.model.codec;

import io.fedcat.model.table.ManifestList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A list as runs copied from a base list and items spelt out. Its size follows what changed. */
final class ListDelta<T> {
    private static final int END = 0;
    private static final int ITEMS = 1;
    private static final int RUN = 2;

    private final ByteWriter out;
    private final List<T> base;
    private final List<T> target;
    private final Packing<T> packing;

    private ListDelta(ByteWriter out, List<T> base, List<T> target, Packing<T> packing) {
        this.out = out;
        this.base = base;
        this.target = target;
        this.packing = packing;
    }

    @SuppressWarnings("ReferenceEquality") // Successive versions share their unchanged lists.
    static <T> void write(ByteWriter out, List<T> base, List<T> target, Packing<T> packing) {
        boolean same = base == target || (base.size() == target.size() && base.equals(target));
        out.flag(same);
        if (!same) {
            new ListDelta<>(out, base, target, packing).writeSteps();
            out.number(END);
        }
    }

    static <T> List<T> read(ByteReader in, List<T> base, int most, Packing<T> packing) {
        if (in.flag()) {
            return base;
        }
        PackedList<T> packedBase = PackedList.of(packing, base);
        PackedList.Builder<T> target = new PackedList.Builder<>(packing);
        for (int step = in.upTo(RUN); step != END; step = in.upTo(RUN)) {
            if (step == ITEMS) {
                target.read(in, in.upTo(most - target.size()));
            } else {
                int from = in.upTo(base.size());
                target.add(packedBase, from, from + in.upTo(Math.min(base.size() - from, most - target.size())));
            }
        }
        return target.build();
    }

    private void writeSteps() {
        int head = 0;
        int tail = 0;
        if (base instanceof PackedList<T> was && target instanceof PackedList<T> is) {
            // Item by item after the whole chunks. Nodes cut equal lists differently, and must write the same history.
            int both = Math.min(was.size(), is.size());
            head = is.sameChunksAtStart(was);
            while (head < both && was.get(head).equals(is.get(head))) {
                head++;
            }
            tail = Math.min(is.sameChunksAtEnd(was), both - head);
            while (tail < both - head && was.get(was.size() - 1 - tail).equals(is.get(is.size() - 1 - tail))) {
                tail++;
            }
        } else if (base instanceof ManifestList was && target instanceof ManifestList is) {
            head = is.sameAtStart(was);
        }
        writeRun(0, head);
        writeBetween(head, base.size() - tail, target.size() - tail);
        writeRun(base.size() - tail, tail);
    }

    /** The steps for the part of both lists from {@code start} up to an end in each. */
    private void writeBetween(int start, int baseEnd, int targetEnd) {
        Map<T, Integer> baseIndex = null;
        int expected = start;
        int written = start;
        for (int next = start; next < targetEnd && start < baseEnd; ) {
            int from = expected;
            // Appending is the usual change, and must not pay for an index of the base.
            if (from < baseEnd && !base.get(from).equals(target.get(next))) {
                baseIndex = baseIndex == null ? index(start, baseEnd) : baseIndex;
                from = baseIndex.getOrDefault(target.get(next), baseEnd);
            }
            int run = 0;
            while (from + run < baseEnd
                    && next + run < targetEnd
                    && base.get(from + run).equals(target.get(next + run))) {
                run++;
            }
            if (run > 0) {
                writeItems(written, next);
                writeRun(from, run);
                expected = from + run;
                written = next + run;
            }
            next += Math.max(1, run);
        }
        writeItems(written, targetEnd);
    }

    private void writeRun(int from, int count) {
        if (count > 0) {
            out.number(RUN).number(from).number(count);
        }
    }

    private void writeItems(int from, int to) {
        if (from == to) {
            return;
        }
        out.number(ITEMS).number(to - from);
        if (to - from == target.size() && target instanceof PackedList<T> packed) {
            packed.writeTo(out);
        } else {
            target.subList(from, to).forEach(item -> packing.write(out, item));
        }
    }

    private Map<T, Integer> index(int from, int to) {
        Map<T, Integer> index = new HashMap<>();
        for (int i = from; i < to; i++) {
            index.put(base.get(i), i);
        }
        return index;
    }
}
