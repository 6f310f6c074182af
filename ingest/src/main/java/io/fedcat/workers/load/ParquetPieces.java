package io.fedcat.workers.load;

import io.fedcat.data.row.RowSource;
import io.fedcat.model.schema.Column;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.workers.edit.TypedValue;
import io.fedcat.workers.input.WriterNotes;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Each row group is a piece. */
final class ParquetPieces implements Pieces {
    private final ParquetFiles parquet;
    private final Path path;
    private final List<String> names;
    private final List<Extent> extents;
    private final long[] rows;
    private final WriterNotes notes;
    /** A load may have too many files to keep all their footers. */
    private SoftReference<ParquetFiles.Groups> opened;

    ParquetPieces(ParquetFiles parquet, Path path) {
        ParquetFiles.Groups groups = parquet.open(path);
        this.parquet = parquet;
        this.path = path;
        this.names = groups.names().stream().map(String::intern).toList();
        this.extents = groups.all().stream()
                .map(group -> new Extent(group.end(), group.decodedBytes()))
                .toList();
        this.rows = groups.all().stream().mapToLong(ParquetFiles.Group::rows).toArray();
        this.notes = WriterNotes.of(groups);
        this.opened = new SoftReference<>(groups);
    }

    @Override
    public WriterNotes notes() {
        return notes;
    }

    @Override
    public long rowsBefore(int piece) {
        return Arrays.stream(rows, 0, piece).sum();
    }

    @Override
    public List<String> names() {
        return names;
    }

    @Override
    public List<Extent> extents() {
        return extents;
    }

    @Override
    public RowSource read(int piece, int[] places, List<Column> columns) throws IOException {
        return groups().read(
                        piece,
                        places,
                        columns.stream().map(Column::type).toList(),
                        (value, type) -> new TypedValue(value).fit(type));
    }

    private synchronized ParquetFiles.Groups groups() {
        ParquetFiles.Groups groups = opened.get();
        if (groups == null) {
            groups = parquet.open(path);
            opened = new SoftReference<>(groups);
        }
        return groups;
    }
}
