package io.fedcat.catalog.rules;

import io.fedcat.catalog.tables.Fields;
import io.fedcat.catalog.tables.Marks;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.SourcePosition;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One source's mapping and marks while they are being changed. No two columns ever share a field. */
final class MappingEditor {
    private static final Pattern FILE_FIELD = Pattern.compile("([1-9]\\d{0,9})");
    private static final Pattern FRESH_ROW_FIELD = Pattern.compile("[cC]([1-9]\\d{0,9})");

    /** A plain SQL name that PostgreSQL does not cut short. */
    private static final Pattern ROW_FIELD = Pattern.compile("[A-Za-z_]\\w{0,62}");

    /** The columns that the row stores or their databases keep for themselves. */
    private static final Pattern RESERVED_ROW_FIELD =
            Pattern.compile("fedcat_.*|ctid|[cx]min|[cx]max|tableoid|rowid|_rowid_", Pattern.CASE_INSENSITIVE);

    private static final int MOST_ENDINGS = 3;

    private final Source source;
    private final long version;
    private final ListEditor<Field> byColumn;
    private Marks marks;

    /** The columns whose marks readers need from now on, and those whose marks they no longer need. */
    private final Set<Integer> marked = new TreeSet<>();

    private final Set<Integer> unmarked = new TreeSet<>();

    /** How many positions the fields' float marks hold. A mark that this alter drops or remaps still counts. */
    private long floatMarks;

    /** @param version the id of the schema that is being made */
    MappingEditor(Source source, Marks marks, long version) {
        this.marks = marks;
        this.source = source;
        this.version = version;
        this.byColumn = new ListEditor<>(Field.PACKING, source.mapping(), Field::column, field -> key(field.name()));
        if (source.kind() == SourceKind.LOG) {
            this.marks = marks.notPassedBy(source.lanes().start());
            Fields.withFloatMarks(source.mapping()).forEach(this::keepFloatMarkIfNeeded);
        }
    }

    /**
     * Maps a new column, so that it is null in every row that the source has now.
     *
     * @param uniqueEnding what its key in a log ends in, if that is to be one that no record has yet. Otherwise it is empty.
     * @param besideAttached whether the table has attached history
     * @param wasAnothers whether producers may still send a key for a column that has lost it; null if that is not to count
     */
    void add(
            Column column,
            String uniqueEnding,
            boolean besideAttached,
            Upsert.Format format,
            @Nullable Predicate<String> wasAnothers) {
        if (source.kind() == SourceKind.LOG) {
            byColumn.put(logField(column, uniqueEnding, format, wasAnothers));
            marks = marks.added(column.id(), source.lanes().end());
            // Any key but a unique one may be in earlier records, so readers must be told where those end.
            if (uniqueEnding.isEmpty()) {
                marked.add(column.id());
            }
            return;
        }
        // Here a fresh field is numbered by its column, and no other may use it.
        String name = besideAttached
                ? source.fieldBesideAttached(column)
                : Source.freshField(source.kind(), source.fieldOffset(), column);
        byColumn.put(new Field(column.id(), name, version, false));
        if (source.kind() == SourceKind.ROWS) {
            marks = marks.added(column.id(), source.lanes().revision());
        }
    }

    /** Maps a log's new column to a key that its records may have from the published ends on. */
    void addAt(Column column, String name, FormatLevel level) {
        map(column, name, level);
        byColumn.put(new Field(column.id(), name, version, false));
        marks = marks.added(column.id(), source.lanes().end());
        unmarked.remove(column.id());
        marked.add(column.id());
    }

    /** In a log, gives a column that has just been added another key. It keeps its mark. */
    void nameAdded(Column column, String name) {
        if (source.kind() == SourceKind.LOG) {
            requireReadable(column, name);
            NewFieldRules.requireSetting(source, name);
            put(column, name, false);
        }
    }

    /** In a log, has a column read as null in the changes from before a place. */
    void startAt(Column column, @Nullable SourcePosition start) {
        if (source.kind() == SourceKind.LOG && start != null) {
            byColumn.put(byColumn.find(column.id()).orElseThrow().startingAt(start));
        }
    }

    /** The column's field, if that has a position. */
    Optional<Field> fieldWithAStart(Column column) {
        return byColumn.find(column.id()).filter(field -> field.start() != null);
    }

    /** Maps a column to a field that may hold values already. */
    void map(Column column, String name, FormatLevel level) {
        if (source.kind() == SourceKind.LOG && level.has(FormatLevel.LEVEL_12)) {
            requireReadable(column, name);
        }
        if (source.kind() == SourceKind.LOG && level.has(FormatLevel.LEVEL_18)) {
            NewFieldRules.requireSetting(source, name);
        }
        // Paimon numbers its fields from 0.
        if (!(name.equals("0") && source.showsAttachedTable() && level.has(FormatLevel.LEVEL_12))) {
            requireUsable(column, name);
        }
        put(column, name, true);
        unmark(column);
    }

    private void requireReadable(Column column, String key) {
        LogField.parse(key).objection(column.type()).ifPresent(expected -> {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected for '%s' in '%s' %s; found '%s'", column.name(), source.name(), expected, key);
        });
    }

    private void put(Column column, String name, boolean exposed) {
        byColumn.remove(column.id());
        if (isTaken(name)) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected a field of its own for '%s' in '%s'; found '%s', which another column has",
                    column.name(), source.name(), name);
        }
        byColumn.put(new Field(column.id(), name, version, exposed));
    }

    /**
     * Notes that a float has become a double. A log's published records stay floats, whatever digits they hold. Later
     * rows may have more digits, which a copy made as floats would round away without failing, so the field is exposed.
     *
     * @param attachedAt the id of the first schema that had the source
     */
    void widenFloat(Column column, long attachedAt) {
        Field field = byColumn.find(column.id()).orElseThrow();
        requireOnlyFloats(column, field, attachedAt);
        boolean hasRecords = source.kind() == SourceKind.LOG
                && !source.lanes().start().equals(source.lanes().end());
        LaneVector floatBelow = hasRecords ? source.lanes().end() : LaneVector.EMPTY;
        floatMarks += floatBelow.size();
        if (floatMarks > Limits.FLOAT_MARKS_PER_LOG) {
            throw ErrorCode.TOO_LARGE.exception(
                    "expected at most %d lanes times widened float columns in '%s'; found more with '%s'. Widen it once"
                            + " the records from before the other widenings have left that log",
                    Limits.FLOAT_MARKS_PER_LOG, source.name(), column.name());
        }
        byColumn.put(field.keptIn(version).withFloatBelow(floatBelow));
    }

    /** Notes that a column has gained inner fields, which a copy made without them would lose. */
    void expose(Column column) {
        byColumn.put(byColumn.find(column.id()).orElseThrow().keptIn(version));
    }

    void drop(Column column) {
        byColumn.remove(column.id());
        marks = marks.dropped(column.id());
        unmark(column);
    }

    /** The column's key, if this is a log. */
    Optional<String> keyOf(Column column) {
        return source.kind() == SourceKind.LOG ? byColumn.find(column.id()).map(Field::name) : Optional.empty();
    }

    Marks marks() {
        return marks;
    }

    /** Once a log has no row left from before a column was added, all can do without its mark. */
    Source build() {
        MarkChain shown = source.kind() == SourceKind.LOG
                ? source.marks()
                        .notPassedBy(source.lanes().start())
                        .without(unmarked)
                        .plus(marked, source.lanes().end())
                : MarkChain.NONE;
        return source.with(byColumn.build(), shown);
    }

    /**
     * A field that the column was remapped to may hold more digits than a float. They would show in this source's rows, and not in
     * those that were copied as floats. Only a log's readers can go on rounding. A remap in the same alter asks for new values.
     */
    private void requireOnlyFloats(Column column, Field field, long attachedAt) {
        boolean remapped = field.exposed() && field.since() > attachedAt && field.since() < version;
        boolean showsRows = source.bounds() instanceof LaneBounds lanes
                ? !lanes.start().equals(lanes.end())
                : !source.bounds().equals(FileBounds.NONE);
        if (source.kind() != SourceKind.LOG && remapped && showsRows && !isKeptFor(column, field.name())) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected '%s' to have only floats in '%s', so that widening changes no value; found that it was remapped"
                            + " to '%s', which may hold more digits. Widen it once that source shows no rows. Or, to let those"
                            + " digits show, commit one alter that remaps it to that field again and then widens it",
                    column.name(), source.name(), field.name());
        }
    }

    private void keepFloatMarkIfNeeded(Field field) {
        if (source.lanes().start().hasReached(field.floatBelow())) {
            byColumn.put(field.withFloatBelow(LaneVector.EMPTY));
        } else {
            floatMarks += field.floatBelow().size();
        }
    }

    private void unmark(Column column) {
        if (!marked.remove(column.id()) && !source.marks().isEmpty()) {
            unmarked.add(column.id());
        }
    }

    /** A fresh field must never have held values, so no other column may use it, before or after its own. */
    private void requireUsable(Column column, String name) {
        if (source.kind() == SourceKind.LOG
                || name.equals(Source.freshField(source.kind(), source.fieldOffset(), column))) {
            return;
        }
        boolean files = source.kind() == SourceKind.FILES;
        if (!files
                && (!ROW_FIELD.matcher(name).matches()
                        || RESERVED_ROW_FIELD.matcher(name).matches())) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected for '%s' an SQL column of '%s': up to 63 letters, digits and underscores, and not a name"
                            + " that the store reserves; found '%s'",
                    column.name(), source.name(), name);
        }
        Matcher numbered = (files ? FILE_FIELD : FRESH_ROW_FIELD).matcher(name);
        if (!numbered.matches()) {
            if (files) {
                throw ErrorCode.BAD_MAPPING.exception(
                        "expected a field id for '%s' in '%s'; found '%s'", column.name(), source.name(), name);
            }
            return;
        }
        long owner = Long.parseLong(numbered.group(1)) - source.fieldOffset();
        if (owner > 0 && owner != column.id() && !isKeptFor(column, name)) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected for '%s' its own field in '%s', or one numbered up to the field offset, %d; found '%s',"
                            + " which is kept for the column with id %d",
                    column.name(), source.name(), source.fieldOffset(), name, owner);
        }
    }

    private boolean isKeptFor(Column column, String name) {
        return name.equals(Source.freshField(source.kind(), source.fieldOffset(), column))
                || name.equals(source.fieldBesideAttached(column));
    }

    private Field logField(
            Column column, String ending, Upsert.Format format, @Nullable Predicate<String> wasAnothers) {
        String stem = format.pathOf(Source.freshField(source.kind(), source.fieldOffset(), column));
        if (wasAnothers != null && ending.isEmpty()) {
            Predicate<String> isSent = key -> LogField.namesOf(key).anyMatch(wasAnothers.or(this::isTaken));
            // A table that has lost count of its keys takes every one for used.
            for (int tries = 0; tries < MOST_ENDINGS && isSent.test(stem); tries++) {
                stem = stem + "_" + column.id();
            }
        }
        while (isTaken(stem + ending)) {
            stem = stem + "_" + column.id();
        }
        return new Field(column.id(), stem + ending, version, false);
    }

    private boolean isTaken(String name) {
        return byColumn.find(key(name), () -> Fields.perhapsNamed(source.mapping(), name))
                .isPresent();
    }

    /** SQL ignores case, but the keys of a log's records do not. */
    private String key(String name) {
        return source.kind() == SourceKind.ROWS ? ColumnEditor.key(name) : name;
    }
}
