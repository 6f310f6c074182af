package io.fedcat.stores.parquet;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.NestedValues;
import io.fedcat.data.row.RowSource;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** One row group of an attached file that DuckDB cannot decode, read as a load would read it. */
final class DecodedGroup implements BatchReader {
    private final List<ColumnType> types;
    private final List<Integer> absent;
    private final RowSource rows;
    private long position;

    private DecodedGroup(Path copy, MendedFooter footer, List<FileField> fields, int group) {
        List<Integer> ids = fields.stream().map(FileField::id).toList();
        List<Integer> places = StoredField.of(footer.metadata()).stream()
                .map(stored -> ids.indexOf(stored.element().getField_id()))
                .toList();

        this.types = fields.stream().map(FileField::type).toList();
        this.absent = IntStream.range(0, ids.size())
                .boxed()
                .filter(column -> !places.contains(column))
                .toList();
        this.position = footer.metadata().getRow_groups().stream()
                .limit(group)
                .mapToLong(RowGroup::getNum_rows)
                .sum();
        try {
            this.rows = new AnyRowGroups(
                            copy, name -> name.startsWith(NestedFit.UNREAD) || name.equals(StoredShape.WITNESS))
                    .read(group, places.stream().mapToInt(Integer::intValue).toArray(), types, DecodedGroup::fit);
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    /** @param copy a local one with that footer */
    static BatchReader read(Path copy, MendedFooter footer, List<FileField> fields, Runnable onClose) {
        BatchReader groups = BatchReader.concat(
                IntStream.range(0, footer.metadata().getRow_groupsSize())
                        .boxed()
                        .toList(),
                group -> new DecodedGroup(copy, footer, fields, group));
        return BatchReader.closing(groups, () -> {
            try (groups) {
                onClose.run();
            }
        });
    }

    @Override
    public @Nullable Batch next() {
        Batch.Builder batch = Batch.Builder.of(types, Long.MAX_VALUE, BatchMemory.BATCH_BYTES);
        try {
            int count = rows.setNext(batch);
            absent.forEach(column -> IntStream.range(0, count).forEach(batch.column(column)::setNull));
            batch.endRows(count);
            long first = position;
            position += count;
            return count == 0 ? null : batch.build().withPositions(row -> first + row);
        } catch (IOException | IllegalArgumentException e) {
            throw unreadable(e);
        }
    }

    @Override
    public void close() {
        try {
            rows.close();
        } catch (IOException e) {
            throw unreadable(e);
        }
    }

    /** The footer shows nanoseconds as plain numbers. They are cut off as {@link StoredShape#inNanos} does it. */
    private static Object fit(Object stored, ColumnType type) {
        if (type instanceof NestedType) {
            return NestedValues.fit(stored, type, NestedValues.OtherFields.IGNORED, DecodedGroup::fit);
        }
        boolean isTime = type.kind() == ColumnType.Kind.TIME
                || type.kind() == ColumnType.Kind.TIMESTAMP
                || type.kind() == ColumnType.Kind.TIMESTAMPTZ;
        return Values.fitStored(
                isTime && stored instanceof Long nanos ? IcebergTypes.toValue(nanos / 1000, type) : stored, type);
    }

    private static StoreException unreadable(Exception cause) {
        return MissingDataException.unlessOutOfReach("could not decode an attached file", cause);
    }
}
