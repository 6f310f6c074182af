package io.fedcat.model.codec;

import io.fedcat.model.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A list as runs copied from a base list and items spelt out. Its size follows what changed. */
final class ListDelta {
    private static final int END = 0;
    private static final int ITEM = 1;
    private static final int RUN = 2;

    private ListDelta() {}

    static <T> void write(ByteWriter out, List<T> base, List<T> target, BiConsumer<ByteWriter, T> item) {
        boolean same = same(base, target);
        out.flag(same);
        if (same) {
            return;
        }
        Map<T, Integer> baseIndex = null;
        int expected = 0;
        int next = 0;
        while (next < target.size()) {
            int from = expected;
            // Appending is the usual change, and must not pay for an index of the base.
            if (from < base.size() && !base.get(from).equals(target.get(next))) {
                baseIndex = baseIndex == null ? index(base) : baseIndex;
                from = baseIndex.getOrDefault(target.get(next), base.size());
            }
            int run = 0;
            while (from + run < base.size()
                    && next + run < target.size()
                    && Objects.equals(base.get(from + run), target.get(next + run))) {
                run++;
            }
            if (run == 0) {
                item.accept(out.number(ITEM), target.get(next++));
            } else {
                out.number(RUN).number(from).number(run);
                next += run;
                expected = from + run;
            }
        }
        out.number(END);
    }

    static <T> List<T> read(ByteReader in, List<T> base, int most, Function<ByteReader, T> item) {
        if (in.flag()) {
            return base;
        }
        List<T> target = new ArrayList<>();
        for (int step = in.upTo(RUN); step != END; step = in.upTo(RUN)) {
            if (step == ITEM) {
                target.add(item.apply(in));
            } else {
                int from = in.upTo(base.size());
                target.addAll(base.subList(from, from + in.upTo(base.size() - from)));
            }
            Limits.atMost("items in an encoded list", target.size(), most);
        }
        return target;
    }

    /** Successive versions share their unchanged lists, which spares a comparison of the items. */
    @SuppressWarnings("ReferenceEquality")
    private static <T> boolean same(List<T> base, List<T> target) {
        return base == target || (base.size() == target.size() && base.equals(target));
    }

    private static <T> Map<T, Integer> index(List<T> items) {
        Map<T, Integer> index = new HashMap<>();
        for (int i = 0; i < items.size(); i++) {
            index.put(items.get(i), i);
        }
        return index;
    }
}
