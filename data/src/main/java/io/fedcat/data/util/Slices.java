package io.fedcat.data.util;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** Divides work among files or threads. */
public final class Slices {
    private Slices() {}

    /** As few runs of neighbouring items as give each about {@code most} at most, and all of about one size. */
    public static <T> List<List<T>> of(List<T> items, ToLongFunction<T> size, long most) {
        long total = items.stream().mapToLong(size).sum();
        long each = total / (Math.max(0, total - 1) / most + 1) + 1;
        List<List<T>> slices = new ArrayList<>();
        long passed = 0;
        long slice = -1;
        for (T item : items) {
            if (passed / each > slice) {
                slice = passed / each;
                slices.add(new ArrayList<>());
            }
            slices.get(slices.size() - 1).add(item);
            passed += size.applyAsLong(item);
        }
        return slices;
    }
}
