package io.fedcat.stores.parquet;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.NestedColumn;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import org.apache.iceberg.io.FileIO;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows that hold one of the {@link MisreadValues}, at any depth. */
public final class MisreadRows {
    private interface Test {
        boolean holds(BatchColumn column, int row);
    }

    private MisreadRows() {}

    /** @param field a {@linkplain MisreadValues#suspectsAmong suspect}. Of an attached file, it must be a scalar column. */
    public static RoaringBitmap in(FileIO io, String location, FileField field) {
        try (CheckedFile file = CheckedFile.open(io.newInputFile(location))) {
            return in(io, file, field);
        }
    }

    static RoaringBitmap in(FileIO io, CheckedFile file, FileField field) {
        List<FileField> columns = io instanceof AttachedFileIO
                ? List.of(field)
                : OwnFooter.of(file.footer()).columns();
        if (field.type() instanceof NestedType) {
            return columns.stream()
                    .filter(column -> column.id() == field.id())
                    .findAny()
                    .map(column -> read(io, file, column, MisreadRows::hasNullList))
                    .orElseGet(RoaringBitmap::new);
        }
        Optional<Leaf> stored = Leaf.of(columns).stream()
                .filter(leaf -> leaf.field().id() == field.id())
                .findAny();
        if (stored.isEmpty()) {
            return new RoaringBitmap();
        }
        Leaf leaf = stored.get();
        LongPredicate isMisread = MisreadValues.isMisreadIn(leaf.field().type().kind());
        return read(io, file, columns.get(leaf.column()), (column, row) -> has(column, row, leaf.steps(), isMisread));
    }

    /** Or a map of them. */
    public static boolean isListOfStructs(ColumnType type) {
        List<NestedType.Child> children = type.children();
        return !children.isEmpty()
                && Leaf.repeats(type)
                && children.get(children.size() - 1).type() instanceof NestedType.Struct;
    }

    static boolean hasListOfStructs(ColumnType type) {
        return isListOfStructs(type) || type.children().stream().anyMatch(child -> hasListOfStructs(child.type()));
    }

    /** Whether any of these rows has a null list or map of structs. */
    static boolean hasNullList(BatchColumn column, int from, int to) {
        if (!(column instanceof NestedColumn nested)) {
            return false;
        }
        if (isListOfStructs(column.type())) {
            for (int row = from; row < to; row++) {
                if (column.isNull(row)) {
                    return true;
                }
            }
        }
        for (int child = 0; child < column.type().children().size(); child++) {
            if (hasNullList(nested.child(child), nested.firstEntry(from), nested.firstEntry(to))) {
                return true;
            }
        }
        return false;
    }

    private static boolean hasNullList(BatchColumn column, int row) {
        return hasNullList(column, row, row + 1);
    }

    private static boolean has(BatchColumn column, int row, List<Integer> steps, LongPredicate isMisread) {
        if (column.isNull(row)) {
            return false;
        }
        if (!(column instanceof NestedColumn nested)) {
            return isMisread.test(((NumberColumn) column).bits(row));
        }
        for (int i = 0; i < nested.entries(row); i++) {
            if (has(
                    nested.child(steps.get(0)),
                    nested.firstEntry(row) + i,
                    steps.subList(1, steps.size()),
                    isMisread)) {
                return true;
            }
        }
        return false;
    }

    private static RoaringBitmap read(FileIO io, CheckedFile file, FileField column, Test test) {
        RoaringBitmap rows = new RoaringBitmap();
        DataFile listed = new DataFile(file.path(), file.footer().metadata().getNum_rows(), file.length(), Map.of());
        try (BatchReader batches = ParquetReader.open(io, listed, FileField.withOrigin(List.of(column)))) {
            for (Batch batch = batches.next(); batch != null; batch = batches.next()) {
                for (int row = 0; row < batch.size(); row++) {
                    if (test.holds(batch.column(0), row)) {
                        rows.add((int) batch.position(row));
                    }
                }
            }
        }
        return rows;
    }
}
