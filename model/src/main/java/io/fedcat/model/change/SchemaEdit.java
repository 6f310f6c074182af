package io.fedcat.model.change;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourcePosition;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One step of an {@link Alter}. It names its column as the steps before it have left the schema. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "op")
@JsonSubTypes({
    @JsonSubTypes.Type(value = SchemaEdit.Add.class, name = "add"),
    @JsonSubTypes.Type(value = SchemaEdit.Rename.class, name = "rename"),
    @JsonSubTypes.Type(value = SchemaEdit.Drop.class, name = "drop"),
    @JsonSubTypes.Type(value = SchemaEdit.Widen.class, name = "widen"),
    @JsonSubTypes.Type(value = SchemaEdit.Remap.class, name = "remap")
})
public sealed interface SchemaEdit {
    String column();

    /**
     * Appends a column that is null in every existing row. Each source gets its {@link Source#freshField}; in a log
     * where another column has or had that key, it gets {@code <name>_<id>}.
     *
     * @param uniqueField whether its key in a log is to be {@code <name>__v<schema id>_<salt>}, which nobody can foresee.
     *     Producers must then take the key from a cut. In return no earlier record has it, so cuts need not say where
     *     in each lane the column begins. With 20 adds a second, cut p99 was 2.2 ms in place of 1,319, measured before marks
     *     were chained. It is off because values that are sent under the column's name would be ignored. Turn it on for
     *     frequent adds to logs of thousands of lanes. See journal/decisions/added-columns.md.
     * @param salt 0, so that the catalog derives it from the request's id; or a random number, if the sender must know the key
     *     without reading a cut
     * @param field its key in the logs, if the catalog is not to choose one
     * @param since for Debezium, which sends a column only under its name: a place in the source after the last change that had
     *     another column's value in that field
     */
    record Add(
            String column,
            ColumnType type,
            @Omittable boolean uniqueField,
            @Omittable long salt,
            @Omittable @Nullable String field,
            @Omittable @Nullable SourcePosition since)
            implements SchemaEdit {
        private static final Pattern UNIQUE = Pattern.compile("__v(\\d{1,19})_\\p{XDigit}{1,16}$");

        public Add {
            Limits.identifier("a column name", column);
            if (field != null) {
                Limits.text("a field", field);
            }
            if (uniqueField && (field != null || since != null)) {
                throw ErrorCode.MALFORMED.exception(
                        "expected a unique field for '%s', or one with a name or a position; found both", column);
            }
        }

        public Add(String column, ColumnType type, boolean uniqueField, long salt) {
            this(column, type, uniqueField, salt, null, null);
        }

        public Add(String column, ColumnType type) {
            this(column, type, false);
        }

        public Add(String column, ColumnType type, boolean uniqueField) {
            this(column, type, uniqueField, 0);
        }

        /** Whether a key has the form of a unique field's. */
        public static boolean isUnique(String key) {
            return UNIQUE.matcher(key).find();
        }

        /** Whether a key is that of a unique field which the schema with this id added. */
        public static boolean isUniqueOf(String key, long schemaId) {
            Matcher ending = UNIQUE.matcher(key);
            return ending.find() && ending.group(1).equals(Long.toString(schemaId));
        }

        /** What the key of a unique field ends in. */
        public static String uniqueEnding(long schemaId, long salt) {
            return "__v" + schemaId + "_" + Long.toHexString(salt);
        }
    }

    /** Changes the name that queries use. No mapping changes, so producers keep writing the old key. */
    record Rename(String column, String to) implements SchemaEdit {
        public Rename {
            Limits.identifier("a column name", column);
            Limits.identifier("a column name", to);
        }
    }

    record Drop(String column) implements SchemaEdit {
        public Drop {
            Limits.identifier("a column name", column);
        }
    }

    /**
     * Gives a column a wider type. No row changes its value: a float becomes the double that equals it exactly, also in
     * the records that a log has published so far. From float to double it exposes the column in every source, since a
     * copy made as floats would round the digits of later rows away.
     *
     * <p>A nested column can gain fields at the ends of its structs. That exposes it too, since a log's records may hold them already.
     */
    record Widen(String column, ColumnType type) implements SchemaEdit {
        public Widen {
            Limits.identifier("a column name", column);
        }
    }

    /**
     * Reads a column from another field of one source, at every position. Work in flight on that source is refused.
     *
     * @param since as for an {@link Add}. Without it, a field that keeps its path keeps its position.
     */
    record Remap(
            String column,
            String source,
            String field,
            @Omittable @Nullable SourcePosition since) implements SchemaEdit {
        public Remap {
            Limits.identifier("a column name", column);
            Limits.identifier("a source name", source);
            Limits.text("a field", field);
        }

        public Remap(String column, String source, String field) {
            this(column, source, field, null);
        }
    }
}
