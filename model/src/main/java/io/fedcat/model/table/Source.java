package io.fedcat.model.table;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.codec.PackedList;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One store's share of a table.
 *
 * @param location where to find the store. The catalog never opens it. It must hold no credentials.
 * @param fieldOffset how many field numbers the store had used before it was attached. See {@link #freshField}.
 * @param mapping one field for each column, in the schema's order
 * @param marks where a log's added columns begin. Other sources have none. Like the mapping, they change only with the schema.
 * @param move absent if no worker pool is to move the source's rows. It too changes only with the schema.
 * @param marker the UUID of the empty marker that was left in a row or file store when the source was given its location. Until
 *     the source has been written, nothing else tells the store from an empty mount point. It too changes only with the schema.
 * @param badRecords absent unless a log sets them aside. It too changes only with the schema.
 * @param newFields absent for the {@linkplain NewFields#DEFAULT default}. It too changes only with the schema.
 */
public record Source(
        String name,
        SourceKind kind,
        String location,
        int fieldOffset,
        List<Field> mapping,
        Bounds bounds,
        @Omittable MarkChain marks,
        @Omittable @Nullable MovePolicy move,
        @Omittable @Nullable String marker,
        @Omittable @Nullable BadRecords badRecords,
        @Omittable @Nullable NewFields newFields) {
    /**
     * Columns that an attached Iceberg table lacks, and columns that are added later, get field ids above this one. Its owner
     * counts up from 1, so no later snapshot gives those ids a meaning.
     */
    public static final int LAST_OWNER_FIELD = 1_000_000_000;

    public Source {
        mapping = PackedList.of(Field.PACKING, mapping);
        badRecords = badRecords == BadRecords.STOP ? null : badRecords;
    }

    /** A source that sets no records aside. */
    public Source(
            String name,
            SourceKind kind,
            String location,
            int fieldOffset,
            List<Field> mapping,
            Bounds bounds,
            MarkChain marks,
            @Nullable MovePolicy move,
            @Nullable String marker) {
        this(name, kind, location, fieldOffset, mapping, bounds, marks, move, marker, null, null);
    }

    /** A source with no move policy and no marker. */
    public Source(
            String name,
            SourceKind kind,
            String location,
            int fieldOffset,
            List<Field> mapping,
            Bounds bounds,
            MarkChain marks) {
        this(name, kind, location, fieldOffset, mapping, bounds, marks, null, null, null, null);
    }

    /** A source with no marks, no move policy and no marker. */
    public Source(String name, SourceKind kind, String location, int fieldOffset, List<Field> mapping, Bounds bounds) {
        this(name, kind, location, fieldOffset, mapping, bounds, MarkChain.NONE, null, null, null, null);
    }

    /**
     * The field that a column gets when nobody names one. In a log that is the column's name, which producers know. In
     * the other stores it comes from the column's id, so that it has never held another column's values.
     */
    public static String freshField(SourceKind kind, int fieldOffset, Column column) {
        return switch (kind) {
            case LOG -> column.name();
            case ROWS -> rowField(fieldOffset + column.id());
            case FILES -> Integer.toString(fieldOffset + column.id());
        };
    }

    /** What a row store calls the field of this number. */
    public static String rowField(int number) {
        return "c" + number;
    }

    /**
     * The field that a column gets here when it is added to a table with attached history. A stock engine looks for a column under one
     * id in all files, and the attached ones may have a field that the table leaves out under the next id of its own file store.
     */
    public String fieldBesideAttached(Column column) {
        // A store with so high an offset is out of the owner's way already, and its later columns could reach these
        // ids.
        boolean lifted = kind == SourceKind.FILES && !showsAttachedTable() && fieldOffset < LAST_OWNER_FIELD / 2;
        return freshField(kind, lifted ? LAST_OWNER_FIELD : fieldOffset, column);
    }

    boolean hasFieldsBeyondPaths() {
        return kind == SourceKind.LOG
                && PackedList.of(Field.PACKING, mapping)
                        .hasAny("(", field -> !LogField.parse(field.name()).isPath());
    }

    /** The bounds of a log or a row store. */
    public LaneBounds lanes() {
        if (bounds instanceof LaneBounds lanes) {
            return lanes;
        }
        throw ErrorCode.WRONG_SOURCE_KIND.exception("expected '%s' to be a log or a row store; found %s", name, kind);
    }

    /** The bounds of a file store. */
    public FileBounds files() {
        if (bounds instanceof FileBounds files) {
            return files;
        }
        throw ErrorCode.WRONG_SOURCE_KIND.exception("expected '%s' to be a file store; found %s", name, kind);
    }

    /** Whether it is somebody else's Iceberg table. fedcat only reads such a source, so it holds no row of fedcat's. */
    public boolean showsAttachedTable() {
        return bounds instanceof FileBounds files
                && files.snapshot() != null
                && files.snapshot().wasAttached();
    }

    /** Whether it is an attached table whose owner has deleted rows that its files still hold. */
    public boolean hasOwnersDeletes() {
        return bounds instanceof FileBounds files
                && files.snapshot() != null
                && files.snapshot().hasDeletes();
    }

    boolean hasDescribedSnapshot() {
        return hasSnapshotThat(Snapshot::describesFields);
    }

    boolean hasOnlyListedSums() {
        return hasSnapshotThat(Snapshot::hasOnlyListedSums);
    }

    /** Whether it is an attached table whose checksums are in the table's own file store. */
    public boolean hasFileOfSums() {
        return hasSnapshotThat(Snapshot::namesFileOfSums);
    }

    private boolean hasSnapshotThat(Predicate<String> test) {
        return bounds instanceof FileBounds files
                && files.snapshot() != null
                && test.test(files.snapshot().metadata());
    }

    /** Whether the bounds name nothing that could be looked for in the store: no file, no position and no revision. */
    @JsonIgnore
    public boolean isUnwritten() {
        return bounds instanceof LaneBounds lanes
                ? lanes.start().equals(lanes.end())
                        && lanes.revision()
                                .equals(LaneVector.zeros(lanes.revision().size()))
                : bounds.equals(FileBounds.NONE);
    }

    /** The bounds of a file store that fedcat may write to. */
    public FileBounds writableFiles() {
        if (showsAttachedTable()) {
            throw ErrorCode.WRONG_SOURCE_KIND.exception(
                    "expected a file store of fedcat's own; found '%s', an attached table, whose owner's maintenance would"
                            + " delete fedcat's files. Attach a source of kind files at another location, and write to that",
                    name);
        }
        return files();
    }

    public Source with(Bounds newBounds) {
        return new Source(
                name, kind, location, fieldOffset, mapping, newBounds, marks, move, marker, badRecords, newFields);
    }

    public Source with(List<Field> newMapping, MarkChain newMarks) {
        return new Source(
                name, kind, location, fieldOffset, newMapping, bounds, newMarks, move, marker, badRecords, newFields);
    }

    public Source at(String newLocation) {
        return new Source(
                name, kind, newLocation, fieldOffset, mapping, bounds, marks, move, marker, badRecords, newFields);
    }

    public Source moving(@Nullable MovePolicy newMove) {
        return new Source(
                name, kind, location, fieldOffset, mapping, bounds, marks, newMove, marker, badRecords, newFields);
    }

    /** The source with this as a log's identity, or as another store's marker. */
    public Source identifiedAs(@Nullable String identity) {
        return kind == SourceKind.LOG
                ? with(new LaneBounds(lanes().start(), lanes().end(), lanes().revision(), identity))
                : new Source(
                        name,
                        kind,
                        location,
                        fieldOffset,
                        mapping,
                        bounds,
                        marks,
                        move,
                        identity,
                        badRecords,
                        newFields);
    }

    public Source with(@Nullable BadRecords newBadRecords) {
        return new Source(
                name, kind, location, fieldOffset, mapping, bounds, marks, move, marker, newBadRecords, newFields);
    }

    public boolean setsAside() {
        return badRecords == BadRecords.SET_ASIDE;
    }

    public Source taking(@Nullable NewFields fields) {
        return new Source(name, kind, location, fieldOffset, mapping, bounds, marks, move, marker, badRecords, fields);
    }

    public boolean addsFields() {
        return newFields != null && newFields.policy() == NewFields.Policy.ADD;
    }

    /** Whether it is a log whose table's health must name the fields that no column reads. */
    public boolean reportsFields() {
        return kind() == SourceKind.LOG && (newFields() == null || newFields().policy() != NewFields.Policy.IGNORE);
    }
}
