package io.fedcat.catalog.rules;

import io.fedcat.model.codec.PackedList;
import io.fedcat.model.codec.Packing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/**
 * Edits to columns or fields, which are in the order of their column ids. The list that it builds shares with the old one
 * all that was not edited, so neither history nor a delta for a client has to look at that.
 */
final class ListEditor<T> {
    private final Packing<T> packing;
    private final PackedList<T> base;
    private final ToIntFunction<T> idOf;

    /** Empty for an item that was removed. */
    private final Map<Integer, Optional<T>> edits = new TreeMap<>();

    ListEditor(Packing<T> packing, List<T> base, ToIntFunction<T> idOf) {
        this.packing = packing;
        this.base = PackedList.of(packing, base);
        this.idOf = idOf;
    }

    Optional<T> find(int id) {
        Optional<T> edited = edits.get(id);
        if (edited != null) {
            return edited;
        }
        int place = countBelow(id);
        return place < countBelow(id + 1) ? Optional.of(base.get(place)) : Optional.empty();
    }

    void put(T item) {
        edits.put(idOf.applyAsInt(item), Optional.of(item));
    }

    void remove(int id) {
        edits.put(id, Optional.empty());
    }

    List<T> build() {
        if (edits.isEmpty()) {
            return base;
        }
        PackedList.Builder<T> built = new PackedList.Builder<>(packing);
        List<T> neighbours = new ArrayList<>();
        int done = 0;
        for (Map.Entry<Integer, Optional<T>> edit : edits.entrySet()) {
            int place = countBelow(edit.getKey());
            if (place > done) {
                built.add(neighbours).add(base, done, place);
                neighbours.clear();
            }
            edit.getValue().ifPresent(neighbours::add);
            done = countBelow(edit.getKey() + 1);
        }
        return built.add(neighbours).add(base, done, base.size()).build();
    }

    private int countBelow(int id) {
        int low = 0;
        for (int high = base.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (idOf.applyAsInt(base.get(middle)) < id) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
