package io.fedcat.stores.hold;

import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.table.TableName;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The tables that hold a log, on a board that does not go back with the holds and the roster. Those two may be put back together, and then
 * agree.
 *
 * @param prefix begins the names of its notes
 */
record Readers(Optional<Board> board, String prefix, Notes holds, Roster roster) {
    /** A note's name has the version of its table's entry on the roster, which tells this stay from an earlier one. */
    private static final Pattern SINCE = Pattern.compile("since-(\\d{1,18})-[^/]{36}$");

    Map<String, Holder> list() {
        Map<String, Holder> readers = new TreeMap<>();
        board.map(Board::read).orElse(Map.of()).forEach((name, json) -> {
            try {
                if (name.startsWith(prefix)) {
                    readers.put(name, Json.read(json, Holder.class));
                }
            } catch (CatalogException cutShort) {
                // Its writer was killed, so the table is entered again.
            }
        });
        return readers;
    }

    /** Those that have no hold, and have not said that they leave. */
    Map<String, Holder> forgotten() {
        Map<String, Holder> readers = withoutHold(list());
        readers.entrySet().removeIf(this::hasLeft);
        return readers;
    }

    /** Enters some of the tables that have a hold, and strikes out those that have left. Their own workers may be of an earlier release. */
    void update(Predicate<Holder> wanted) {
        if (board.isEmpty()) {
            return;
        }
        Map<String, Holder> listed = list();
        stays(wanted).forEach((holder, since) -> {
            Map<String, Holder> own = new TreeMap<>(listed);
            own.values().retainAll(Set.of(holder));
            if (own.keySet().stream().noneMatch(name -> sinceOf(name).orElse(-1L) >= since)) {
                board.get().post(prefix + "since-" + since + "-" + UUID.randomUUID(), Json.write(holder));
                remove(own.keySet());
            }
        });
        remove(withoutHold(listed).entrySet().stream()
                .filter(this::hasLeft)
                .map(Map.Entry::getKey)
                .toList());
    }

    void removeUnlessHolding(Holder reader) {
        Map<String, Holder> entries = withoutHold(list());
        entries.values().retainAll(Set.of(reader));
        remove(entries.keySet());
    }

    /** Says, for people, why nothing may be trimmed, if a table is {@link #forgotten}. */
    Optional<String> doubt(TableName table, String source) {
        return forgotten().values().stream()
                .findFirst()
                .map(reader ->
                        ("no lane is trimmed, because the log's holds are from before %s of the catalog %s began to read it."
                                        + " Run 'fedcat publisher --once' for each table that reads it, in every catalog. Then: fedcat table trim %s %s")
                                .formatted(reader.table(), reader.catalogId(), table, source));
    }

    private Map<Holder, Long> stays(Predicate<Holder> wanted) {
        Set<Holder> holders = holders().stream().filter(wanted).collect(Collectors.toSet());
        Map<Holder, Long> since = new LinkedHashMap<>();
        if (!holders.isEmpty()) {
            roster.list()
                    .entries()
                    .forEach(entry ->
                            since.merge(new Holder(entry.catalogId(), entry.table()), entry.version(), Math::max));
            since.keySet().retainAll(holders);
        }
        return since;
    }

    private Map<String, Holder> withoutHold(Map<String, Holder> listed) {
        Map<String, Holder> readers = new TreeMap<>(listed);
        if (!readers.isEmpty()) {
            readers.values().removeAll(holders());
        }
        return readers;
    }

    /** It must be asked after the holds are read, since the roster hears that one ends before it does. */
    private boolean hasLeft(Map.Entry<String, Holder> note) {
        Holder reader = note.getValue();
        return sinceOf(note.getKey())
                .filter(since -> roster.hasLeft(new Roster.Entry(reader.catalogId(), reader.table(), since)))
                .isPresent();
    }

    /** An earlier release named none. */
    private static Optional<Long> sinceOf(String name) {
        Matcher since = SINCE.matcher(name);
        return since.find() ? Optional.of(Long.parseLong(since.group(1))) : Optional.empty();
    }

    private void remove(Collection<String> names) {
        board.map(Notes::new).ifPresent(notes -> notes.remove(names));
    }

    private Set<Holder> holders() {
        return holds.read(note -> !note.isFloor()).values().stream()
                .map(Note::holder)
                .collect(Collectors.toSet());
    }
}
