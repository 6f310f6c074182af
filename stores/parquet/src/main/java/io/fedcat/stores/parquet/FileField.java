package io.fedcat.stores.parquet;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.OriginColumns;
import io.fedcat.data.row.Projection;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A field of the Parquet files and of the Iceberg schema. Readers go by its id alone. */
public record FileField(int id, String name, ColumnType type) {
    private static final String TIME_SUFFIX = "-micros";

    /** No column can have one of these names. */
    private static final List<FileField> ORIGIN = List.of(
            new FileField(DataFile.ORIGIN_SOURCE, "origin-source", ColumnType.of(ColumnType.Kind.STRING)),
            new FileField(DataFile.ORIGIN_LANE, "origin-lane", ColumnType.of(ColumnType.Kind.INT)),
            new FileField(DataFile.ORIGIN_POSITION, "origin-position", ColumnType.of(ColumnType.Kind.LONG)));

    static final int ORIGIN_FIELDS = ORIGIN.size();

    /** Where a cached row is in its log or row store. */
    static final FileField LANE =
            new FileField(DataFile.CACHED_LANE, "cached-lane", ColumnType.of(ColumnType.Kind.INT));

    static final FileField POSITION =
            new FileField(DataFile.CACHED_POSITION, "cached-position", ColumnType.of(ColumnType.Kind.LONG));

    /**
     * Polars 1.44 filters a time's microseconds as if they were nanoseconds, unless it must first rename the field. So a time has a
     * name in the files that no column can have.
     */
    public boolean isStoredUnderAnotherName() {
        return type.kind() == ColumnType.Kind.TIME;
    }

    String nameInFiles() {
        return isStoredUnderAnotherName() ? name + TIME_SUFFIX : name;
    }

    /** Undoes {@link #nameInFiles}. */
    public static String columnNamed(String nameInFiles) {
        return nameInFiles.endsWith(TIME_SUFFIX)
                ? nameInFiles.substring(0, nameInFiles.length() - TIME_SUFFIX.length())
                : nameInFiles;
    }

    /** The fields of a cached file: one for each column, then the row's lane and position, then its origin. */
    public static List<FileField> ofCached(Projection columns) {
        List<FileField> fields = new ArrayList<>(of(columns));
        fields.addAll(columns.size(), List.of(LANE, POSITION));
        return List.copyOf(fields);
    }

    /** Adds the lane and the position to a lane's batches, as {@link #ofCached} has them. */
    public static BatchReader withPlace(int lane, BatchReader batches) {
        return batches.map(batch -> {
            List<BatchColumn> columns = new ArrayList<>(batch.columns());
            columns.add(batch.columnOf(LANE.type(), row -> lane));
            columns.add(batch.columnOf(POSITION.type(), batch::position));
            return batch.withColumns(columns);
        });
    }

    /** The scalars among these fields and inside them. An inner one is named by its path. */
    public static List<FileField> scalarsOf(List<FileField> fields) {
        return Leaf.of(fields).stream().map(Leaf::field).toList();
    }

    /** Those {@linkplain #scalarsOf scalars} that a filter can name, as they lie in no list or map. */
    public static List<FileField> filterableIn(List<FileField> fields) {
        return Leaf.of(fields).stream()
                .filter(leaf -> leaf.maxRepetition() == 0)
                .map(Leaf::field)
                .toList();
    }

    /** The {@linkplain #scalarsOf scalars} of all but lists and maps that are columns. Polars may fail a filter on a struct that lacks one. */
    public static List<FileField> neededByFiltersOn(List<FileField> columns) {
        return scalarsOf(columns.stream()
                .filter(column -> column.type.children().isEmpty() || !Leaf.repeats(column.type))
                .toList());
    }

    /** The fields that are columns of a batch. The others are its origins. */
    static List<FileField> withoutOrigin(List<FileField> fields) {
        return fields.subList(0, fields.size() - ORIGIN.size());
    }

    /** These, then the origin's source, lane and position. */
    public static List<FileField> withOrigin(List<FileField> columns) {
        return Stream.concat(columns.stream(), ORIGIN.stream()).toList();
    }

    /** As {@link #withOrigin}, but under ids that no file has, for a reader of a copy that lacks the origins' bytes. */
    static List<FileField> withUnreadOrigin(List<FileField> columns) {
        return Stream.concat(
                        columns.stream(),
                        ORIGIN.stream().map(field -> new FileField(-field.id, field.name, field.type)))
                .toList();
    }

    /** One for each column, then the origin's source, lane and position. */
    public static List<FileField> of(Projection columns) {
        List<FileField> fields = new ArrayList<>();
        Set<Integer> ids = new HashSet<>();
        for (int i = 0; i < columns.size(); i++) {
            Column column = columns.columns().get(i);
            String id = columns.fields().get(i).name();
            if (!(OriginColumns.has(column) || id.matches("1?\\d{1,9}")) || !ids.add(Integer.valueOf(id))) {
                throw new StoreException("expected '%s' to have a field id of its own in '%s'; found '%s'. Remap it."
                        .formatted(column.name(), columns.source(), id));
            }
            fields.add(new FileField(Integer.parseInt(id), column.name(), column.type()));
        }
        return withOrigin(fields);
    }
}
