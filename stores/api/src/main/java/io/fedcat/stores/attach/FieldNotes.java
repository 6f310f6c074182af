package io.fedcat.stores.attach;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What readers must know of an owner's fields beyond the files' footers. It is kept among the {@link ManifestListPointer#ids}, under keys
 * that have a control character. The others are the names of top-level fields without an id.
 */
public record FieldNotes(Map<String, Integer> ids) {
    private static final String SEPARATOR = "\0";
    private static final String NAME = "\1";
    private static final String STORED = "\2";
    private static final String DEFAULT = "\3";
    private static final String UNDECIDED = "\4";

    /** The key that has a follower compare the keys of new files with those of the other sources. */
    static final String COMPARES_KEYS = "\5";

    /** Begins the key that has the {@link OrdinaryFields}. */
    static final String ORDINARY = "\6";

    /** The key that keeps a follower from taking {@link FileSums}. Earlier releases took none without saying why. */
    static final String WANTS_NO_SUMS = "\7";

    /** The name by which the table knows an inner field. Its value is the id of the field at the top. */
    public static String keyOfName(int inner, String name) {
        return NAME + inner + "." + name;
    }

    /**
     * An inner field that some file has without an id. Its value is the id that the name mapping gives it.
     *
     * @param path in that file, from the name that the top-level field has there
     */
    public static String keyOfStored(List<String> path) {
        return STORED + String.join(SEPARATOR, path);
    }

    /** A field with an initial default that some file lacks. Its value is the id of the field at the top. */
    public static String keyOfDefault(int field) {
        return DEFAULT + field;
    }

    /** An inner field that a reader who has no {@link #namesIn} must not take by the name that it has in a file. */
    public static String keyOfMisleading(int top, List<String> path) {
        return top + SEPARATOR + String.join(SEPARATOR, path.subList(1, path.size()));
    }

    /** A column that was added beside the attached table, so that nobody has said whether it has a field. */
    static String keyOfUndecided(int column) {
        return UNDECIDED + column;
    }

    /** Whether a key says something of the files, and not of the table that reads them. */
    public static boolean isOfFiles(String key) {
        return !key.startsWith(NAME)
                && !key.startsWith(UNDECIDED)
                && !key.startsWith(ORDINARY)
                && !key.equals(COMPARES_KEYS)
                && !key.equals(WANTS_NO_SUMS);
    }

    /** The path that a key gives an id, if it does. */
    public static Optional<List<String>> mappedPath(String key) {
        if (key.startsWith(STORED)) {
            return Optional.of(List.of(key.substring(1).split(SEPARATOR, -1)));
        }
        return Optional.of(List.of(key))
                .filter(any -> isOfFiles(key) && !key.startsWith(DEFAULT) && !key.contains(SEPARATOR));
    }

    /** By id, the table's names for the fields inside one. If there are none, they are those in each file. */
    public Map<Integer, String> namesIn(int top) {
        return keysOf(NAME, top)
                .map(key -> key.split("\\.", 2))
                .collect(Collectors.toMap(parts -> Integer.valueOf(parts[0]), parts -> parts[1]));
    }

    /** The ids of a top-level field and those inside it, as far as some file lacks them despite an initial default. */
    public Set<Integer> defaultsIn(int top) {
        return keysOf(DEFAULT, top).map(Integer::valueOf).collect(Collectors.toSet());
    }

    private Stream<String> keysOf(String kind, int top) {
        return ids.entrySet().stream()
                .filter(note -> note.getValue() == top && note.getKey().startsWith(kind))
                .map(note -> note.getKey().substring(1));
    }
}
