package io.fedcat.catalog.rules;

import io.fedcat.catalog.tables.Fields;
import io.fedcat.model.codec.Packing;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Field;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** One source's mapping while it is being changed. No two columns ever share a field. */
final class MappingEditor {
    private static final Pattern FILE_FIELD = Pattern.compile("([1-9]\\d{0,9})");
    private static final Pattern FRESH_ROW_FIELD = Pattern.compile("[cC]([1-9]\\d{0,9})");

    private final Source source;
    private final long version;
    private final ListEditor<Field> byColumn;

    /** @param version the id of the schema that is being made */
    MappingEditor(Source source, long version) {
        this.source = source;
        this.version = version;
        this.byColumn = new ListEditor<>(Packing.FIELD, source.mapping(), Field::column, field -> key(field.name()));
        if (source.kind() == SourceKind.LOG) {
            prune();
        }
    }

    /** Maps a new column, so that it is null in every row that the source has now. */
    void add(Column column) {
        String name = Source.freshField(source.kind(), source.fieldOffset(), column);
        // Elsewhere a fresh field is numbered by its column, and no other may use it.
        while (source.kind() == SourceKind.LOG && isTaken(name)) {
            name = name + "_" + column.id();
        }
        LaneVector from = switch (source.kind()) {
            case LOG -> source.lanes().end();
            case ROWS -> source.lanes().revision();
            case FILES -> LaneVector.EMPTY;
        };
        byColumn.put(new Field(column.id(), name, version, false, from));
    }

    /** Maps a column to a field that may hold values already. */
    void map(Column column, String name) {
        requireUsable(column, name);
        drop(column);
        if (isTaken(name)) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected a field of its own for '%s' in '%s'; found '%s', which another column has",
                    column.name(), source.name(), name);
        }
        byColumn.put(new Field(column.id(), name, version, true, LaneVector.EMPTY));
    }

    /**
     * Notes that a float has become a double. The field may hold more digits already, or get them later, and a copy made
     * as floats would round them away without failing.
     */
    void exposeDigits(Column column) {
        Field field = byColumn.find(column.id()).orElseThrow();
        byColumn.put(new Field(field.column(), field.name(), version, true, field.from()));
    }

    void drop(Column column) {
        byColumn.remove(column.id());
    }

    Source build() {
        return new Source(
                source.name(),
                source.kind(),
                source.location(),
                source.fieldOffset(),
                byColumn.build(),
                source.bounds());
    }

    /** A fresh field must never have held values, so no other column may use it, before or after its own. */
    private void requireUsable(Column column, String name) {
        if (source.kind() == SourceKind.LOG) {
            return;
        }
        boolean files = source.kind() == SourceKind.FILES;
        Matcher numbered = (files ? FILE_FIELD : FRESH_ROW_FIELD).matcher(name);
        if (!numbered.matches()) {
            if (files) {
                throw ErrorCode.BAD_MAPPING.exception(
                        "expected a field id for '%s' in '%s'; found '%s'", column.name(), source.name(), name);
            }
            return;
        }
        long owner = Long.parseLong(numbered.group(1)) - source.fieldOffset();
        if (owner > 0 && owner != column.id()) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected for '%s' its own field in '%s', or one numbered up to the field offset, %d; found '%s',"
                            + " which is kept for the column with id %d",
                    column.name(), source.name(), source.fieldOffset(), name, owner);
        }
    }

    /**
     * Once a log has no row left from before a column was added, every cut can do without those positions. Ends only rise,
     * so the first column that must keep them ends the search.
     */
    private void prune() {
        Fields.withPositions(source.mapping())
                .takeWhile(field -> IntStream.range(0, field.from().size())
                        .allMatch(lane ->
                                source.lanes().start().get(lane) >= field.from().get(lane)))
                .forEach(field -> byColumn.put(
                        new Field(field.column(), field.name(), field.since(), field.exposed(), LaneVector.EMPTY)));
    }

    private boolean isTaken(String name) {
        return byColumn.find(key(name), Fields.perhapsNamed(source.mapping(), name))
                .isPresent();
    }

    /** SQL ignores case, but the keys of a log's records do not. */
    private String key(String name) {
        return source.kind() == SourceKind.ROWS ? ColumnEditor.key(name) : name;
    }
}
