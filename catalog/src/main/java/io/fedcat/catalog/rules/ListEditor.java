package io.fedcat.catalog.rules;

import io.fedcat.model.codec.PackedList;
import io.fedcat.model.codec.Packing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Edits to columns or fields, which are in the order of their column ids. The list that it builds shares with the old one
 * all that was not edited, so neither history nor a delta for a client has to look at that.
 */
final class ListEditor<T> {
    private final Packing<T> packing;
    private final PackedList<T> base;
    private final ToIntFunction<T> idOf;
    private final Function<T, String> keyOf;

    /** Empty for an item that was removed. */
    private final Map<Integer, Optional<T>> edits = new TreeMap<>();

    /** The items in {@link #edits}, by their keys. */
    private final Map<String, T> editedByKey = new HashMap<>();

    /** @param keyOf an item's name, in the form in which names are compared */
    ListEditor(Packing<T> packing, List<T> base, ToIntFunction<T> idOf, Function<T, String> keyOf) {
        this.packing = packing;
        this.base = PackedList.of(packing, base);
        this.idOf = idOf;
        this.keyOf = keyOf;
    }

    static <T> Optional<T> find(List<T> items, ToIntFunction<T> idOf, int id) {
        int place = countBelow(items, idOf, id);
        return place < items.size() && idOf.applyAsInt(items.get(place)) == id
                ? Optional.of(items.get(place))
                : Optional.empty();
    }

    Optional<T> find(int id) {
        Optional<T> edited = edits.get(id);
        return edited != null ? edited : find(base, idOf, id);
    }

    /** @param candidates items of the old list, which include any that has the key */
    Optional<T> find(String key, Supplier<Stream<T>> candidates) {
        T edited = editedByKey.get(key);
        return edited != null || base.isEmpty()
                ? Optional.ofNullable(edited)
                : candidates
                        .get()
                        .filter(item -> keyOf.apply(item).equals(key) && !edits.containsKey(idOf.applyAsInt(item)))
                        .findFirst();
    }

    void put(T item) {
        replace(idOf.applyAsInt(item), Optional.of(item));
        editedByKey.put(keyOf.apply(item), item);
    }

    void remove(int id) {
        replace(id, Optional.empty());
    }

    private void replace(int id, Optional<T> item) {
        Optional<T> earlier = edits.put(id, item);
        if (earlier != null) {
            earlier.map(keyOf).ifPresent(editedByKey::remove);
        }
    }

    List<T> build() {
        if (edits.isEmpty()) {
            return base;
        }
        PackedList.Builder<T> built = new PackedList.Builder<>(packing);
        List<T> neighbours = new ArrayList<>();
        int done = 0;
        for (Map.Entry<Integer, Optional<T>> edit : edits.entrySet()) {
            int place = countBelow(base, idOf, edit.getKey());
            if (place > done) {
                built.add(neighbours).add(base, done, place);
                neighbours.clear();
            }
            edit.getValue().ifPresent(neighbours::add);
            done = countBelow(base, idOf, edit.getKey() + 1);
        }
        return built.add(neighbours).add(base, done, base.size()).build();
    }

    /** Ids rise from 1, so an item is out of its place by no more than the number that were dropped. */
    private static <T> int countBelow(List<T> items, ToIntFunction<T> idOf, int id) {
        int lastId = items.isEmpty() ? 0 : idOf.applyAsInt(items.get(items.size() - 1));
        int low = Math.max(0, items.size() - Math.max(0, lastId - id + 1));
        for (int high = Math.min(items.size(), id - 1); low < high; ) {
            int middle = (low + high) >>> 1;
            if (idOf.applyAsInt(items.get(middle)) < id) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
