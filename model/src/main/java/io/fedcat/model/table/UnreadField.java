package io.fedcat.model.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.net.URLDecoder;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An inner field of an attached table that no column reads. A field that a struct gains under its name reads it at once, and can never be
 * dropped again. So the {@link Snapshot} notes its type, by which the catalog refuses another.
 *
 * @param top the id of the owner's field that it lies in
 * @param path from there, by the table's names
 * @param type as {@link #textOf} gives it
 */
public record UnreadField(String top, List<String> path, String type) {
    /** Readers that know no such note pass over any that begins so. */
    private static final String START = "\4\0";

    private static final Pattern NOTE = Pattern.compile("%04%00((?:[\\w.*+-]|%\\p{XDigit}{2})++):");

    /** @param type null if no column can read the field */
    public static String textOf(@Nullable ColumnType type) {
        return type == null ? "unreadable" : type.toString().replaceFirst("<.*", "");
    }

    public static Stream<UnreadField> allIn(Snapshot attached) {
        return NOTE.matcher(attached.metadata())
                .results()
                .map(note -> List.of(URLDecoder.decode(note.group(1), UTF_8).split("\0", -1)))
                .filter(parts -> parts.size() > 2)
                .map(parts -> new UnreadField(parts.get(0), parts.subList(2, parts.size()), parts.get(1)));
    }

    /** Its key among the snapshot's notes. */
    public String key() {
        return START + top + "\0" + type + "\0" + String.join("\0", path);
    }

    /** Whether a column of this type can read it, or does not try to. */
    public boolean suits(ColumnType column) {
        Optional<ColumnType> own = Optional.of(column);
        for (String name : path) {
            own = own.flatMap(parent -> parent.children().stream()
                    .filter(child -> child.name().equalsIgnoreCase(name))
                    .map(NestedType.Child::type)
                    .findFirst());
        }
        return own.map(wanted -> type.equals(textOf(wanted)) || widensTo(wanted))
                .orElse(true);
    }

    private boolean widensTo(ColumnType wanted) {
        try {
            return ColumnType.parse(type).widensTo(wanted);
        } catch (CatalogException noScalar) {
            return false;
        }
    }
}
