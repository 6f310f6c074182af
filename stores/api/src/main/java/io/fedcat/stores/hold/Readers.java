package io.fedcat.stores.hold;

import io.fedcat.model.codec.Json;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The tables that hold a log, on a board among its records, if it can have one. The holds and the roster may be put back together, and then
 * agree. This goes back only with the records.
 */
record Readers(Optional<Board> board) {
    Map<String, Holder> list() {
        Map<String, Holder> readers = new TreeMap<>();
        board.ifPresent(notes ->
                notes.read().forEach((name, json) -> readers.put(name, Json.read(json, Holder.class))));
        return readers;
    }

    Map<String, Holder> withoutHold(Notes holds) {
        Map<String, Holder> readers = list();
        if (!readers.isEmpty()) {
            readers.values().removeAll(holdersIn(holds));
        }
        return readers;
    }

    /** It enters other tables too, whose workers may be of an earlier release. */
    void enterHolders(Notes holds) {
        board.ifPresent(notes -> {
            Set<Holder> missing = holdersIn(holds);
            missing.removeAll(list().values());
            for (Holder holder : missing) {
                notes.post(UUID.randomUUID().toString(), Json.write(holder));
                // It may have left meanwhile, without seeing this entry.
                removeUnlessHolding(holder, holds);
            }
        });
    }

    void removeUnlessHolding(Holder reader, Notes holds) {
        Map<String, Holder> entries = withoutHold(holds);
        entries.values().retainAll(Set.of(reader));
        board.ifPresent(notes -> notes.remove(entries.keySet()));
    }

    private static Set<Holder> holdersIn(Notes holds) {
        return holds.read(note -> !note.isFloor()).values().stream()
                .map(Note::holder)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }
}
