package io.fedcat.stores.attach;

import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The owner's fields that every stock engine reads rightly from every file of an attached snapshot, as its footers and manifests show. Whoever
 * attaches the snapshot reads those anyway, and this spares each front doing it again. It is kept among the {@link FieldNotes}.
 *
 * @param ids of those that each file has in the owner's very type, or lacks
 * @param lacking those of them that some file lacks
 */
public record OrdinaryFields(Set<Integer> ids, Set<Integer> lacking) {
    /** Fewer are quickly read again. */
    public static final int FROM_FILES = 128;

    private static final Pattern ID = Pattern.compile("1?\\d{1,9}");
    private static final String LACKING = "-";

    /** It is no field's id, so a follower of an earlier release reads all footers again, and does not carry the note on unchecked. */
    private static final int VALUE = 1_999_999_999;

    public OrdinaryFields {
        ids = Set.copyOf(ids);
        lacking = Set.copyOf(lacking);
    }

    /** It is empty unless the snapshot was surveyed for them. */
    public static Optional<OrdinaryFields> in(ManifestListPointer pointer) {
        return pointer.ids().keySet().stream()
                .filter(key -> key.startsWith(FieldNotes.ORDINARY) && key.contains(LACKING))
                .findAny()
                .map(key -> key.split(LACKING, 2))
                .map(lists -> new OrdinaryFields(idsIn(lists[0]), idsIn(lists[1])));
    }

    /** The same notes and this one. */
    public Map<String, Integer> addedTo(Map<String, Integer> notes) {
        Map<String, Integer> all = new HashMap<>(notes);
        all.put(FieldNotes.ORDINARY + listOf(ids) + LACKING + listOf(lacking), VALUE);
        return all;
    }

    private static Set<Integer> idsIn(String list) {
        Set<Integer> ids = new HashSet<>();
        ID.matcher(list).results().forEach(id -> ids.add(Integer.valueOf(id.group())));
        return ids;
    }

    private static String listOf(Set<Integer> ids) {
        return ids.stream().sorted().map(String::valueOf).collect(joining("."));
    }
}
