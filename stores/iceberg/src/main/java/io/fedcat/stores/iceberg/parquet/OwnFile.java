package io.fedcat.stores.iceberg.parquet;

import io.fedcat.stores.DataFile;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.iceberg.bounded.HeapBudget;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchReader;
import io.fedcat.stores.row.Origin;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Some fields of a file that a {@link Draft} wrote, as chunks to copy or as rows. It uses no byte that has not passed its checksum. */
final class OwnFile implements AutoCloseable {
    /** A row group is read whole, and a process may run dozens of readers. DuckDB reads a larger one outside the heap. */
    private static final long MAX_GROUP_BYTES =
            Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8);

    /** A decoder keeps a level and a value for each row, and may have a dictionary. */
    private static final int HEAP_PER_VALUE = 20;

    private final CheckedFile file;
    private final FileMetaData footer;
    private final List<FileField> fields;

    /** For each field, its place among the file's, or -1. */
    private final int[] places;

    private final Set<FileField> withMisreadValues;

    private OwnFile(CheckedFile file, FileMetaData footer, List<FileField> fields) {
        this.file = file;
        this.footer = footer;
        this.fields = fields;
        Map<Integer, Integer> placeById = new HashMap<>();
        for (int i = 1; i < footer.getSchemaSize(); i++) {
            placeById.put(footer.getSchema().get(i).getField_id(), i - 1);
        }
        this.places = fields.stream()
                .mapToInt(field -> placeById.getOrDefault(field.id(), -1))
                .toArray();
        this.withMisreadValues = Set.copyOf(MisreadValues.noted(footer, fields).orElse(fields));
    }

    /**
     * It is empty for another writer's file, and for one in which a field has a narrower type.
     *
     * @param fields the batches' columns, and then the origin's
     */
    static Optional<OwnFile> open(FileIO io, DataFile listed, List<FileField> fields) {
        if (io instanceof AttachedFileIO || Checksums.tailOf(listed.path(), 0).isEmpty()) {
            return Optional.empty();
        }
        InputFile input = io.newInputFile(listed.path(), listed.bytes());
        CheckedFile file = CheckedFile.open(input);
        boolean isKept = false;
        try {
            OwnFile own = new OwnFile(file, file.footer().metadata(), fields);
            // DuckDB's reader explains a file that has other rows than its listing says.
            boolean isOwn = own.canBeDecoded()
                    && own.groups().stream().mapToLong(RowGroup::getNum_rows).sum() == listed.rows();
            if (isOwn) {
                // Other readers look at these bytes, so damage to them is to be found too.
                file.read(0, new byte[ParquetFooter.MAGIC_BYTES], 0, ParquetFooter.MAGIC_BYTES);
            }
            isKept = isOwn;
            return isKept ? Optional.of(own) : Optional.empty();
        } finally {
            if (!isKept) {
                file.close();
            }
        }
    }

    List<RowGroup> groups() {
        return footer.getRow_groups();
    }

    boolean hasAllFields() {
        return Arrays.stream(places).allMatch(place -> place >= 0);
    }

    /** @param field its index among those that were asked for. The file must have it. */
    EncodedChunk chunkOf(RowGroup group, int field) {
        ColumnMetaData chunk = group.getColumns().get(places[field]).getMeta_data();
        long start = ParquetFooter.startOf(chunk);
        if (start < 0 || chunk.getTotal_compressed_size() > file.length() - start) {
            throw new MissingDataException(
                    "expected the chunks of %s to lie within it; found one outside".formatted(file.path()));
        }
        byte[] bytes = new byte[(int) chunk.getTotal_compressed_size()];
        file.read(start, bytes, 0, bytes.length);
        return new EncodedChunk(
                EncodedChunk.moved(chunk, -start), bytes, withMisreadValues.contains(fields.get(field)));
    }

    /** All the rows. Closing their reader closes the file, and so does a failure here. */
    BatchReader rows() {
        try {
            return BatchReader.closing(rowsOf(groups()), this::close);
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Their positions count from the first of these groups. */
    BatchReader rowsOf(List<RowGroup> groups) {
        return BatchReader.of(
                FileField.withoutOrigin(fields).stream().map(FileField::type).toList(),
                groups.stream().mapToLong(RowGroup::getNum_rows).sum(),
                new Rows(groups.iterator()));
    }

    @Override
    public void close() {
        file.close();
    }

    private boolean canBeDecoded() {
        return Draft.CREATED_BY.equals(footer.getCreated_by())
                && IntStream.range(0, places.length).allMatch(field -> places[field] < 0 || hasSameType(field))
                && groups().stream().allMatch(this::fitsTheHeap);
    }

    private boolean hasSameType(int field) {
        SchemaElement stored = footer.getSchema().get(1 + places[field]);
        return ParquetTypes.elementOf(fields.get(field))
                .setName(stored.getName())
                .equals(stored);
    }

    private boolean fitsTheHeap(RowGroup group) {
        if (group.getColumnsSize() != footer.getSchemaSize() - 1 || group.getNum_rows() < 0) {
            return false;
        }
        // As a double, so that forged sizes cannot overflow.
        double bytes = 0;
        for (int place : places) {
            if (place >= 0) {
                ColumnMetaData chunk = group.getColumns().get(place).getMeta_data();
                if (chunk == null
                        || chunk.getNum_values() != group.getNum_rows()
                        || Math.min(chunk.getTotal_compressed_size(), chunk.getTotal_uncompressed_size()) < 0) {
                    return false;
                }
                bytes += (double) HEAP_PER_VALUE * group.getNum_rows() + chunk.getTotal_compressed_size();
                bytes += chunk.getTotal_uncompressed_size();
            }
        }
        return bytes <= MAX_GROUP_BYTES;
    }

    private final class Rows implements BatchReader.Filler {
        private final Iterator<RowGroup> groups;
        private final @Nullable ChunkDecoder[] decoders = new ChunkDecoder[places.length];
        private long position;
        private long groupEnd;
        private String source = "";

        /** Kept, since some columns have gone on to the next row by then. */
        private @Nullable StoreException failure;

        Rows(Iterator<RowGroup> groups) {
            this.groups = groups;
            if (groups.hasNext()) {
                begin(groups.next());
            }
        }

        @Override
        public boolean addNext(Batch.Builder batch) {
            if (failure != null) {
                throw failure;
            }
            try {
                while (position == groupEnd) {
                    if (!groups.hasNext()) {
                        return false;
                    }
                    begin(groups.next());
                }
                addRow(batch);
                return true;
            } catch (IOException | RuntimeException e) {
                failure = e instanceof StoreException known
                        ? known
                        : new MissingDataException("could not read " + file.path(), e);
                throw failure;
            }
        }

        private void begin(RowGroup group) {
            Arrays.fill(decoders, null);
            HeapBudget budget = new HeapBudget(file.path());
            for (int i = 0; i < places.length; i++) {
                decoders[i] = places[i] < 0 ? null : new ChunkDecoder(fields.get(i), chunkOf(group, i), budget);
            }
            groupEnd += group.getNum_rows();
        }

        private void addRow(Batch.Builder batch) throws IOException {
            int origin = decoders.length - FileField.ORIGIN_FIELDS;
            for (int i = 0; i < origin; i++) {
                ChunkDecoder column = decoders[i];
                if (column != null && column.advance()) {
                    column.copyTo(batch.column(i), batch.row());
                } else {
                    batch.column(i).setNull(batch.row());
                }
            }
            ChunkDecoder sources = decoders[origin];
            source = sources != null && sources.advance() ? sources.text(source) : Origin.UNKNOWN.source();
            batch.endRow(
                    source,
                    (int) nextOr(decoders[origin + 1], Origin.UNKNOWN.lane()),
                    nextOr(decoders[origin + 2], Origin.UNKNOWN.position()),
                    position++);
        }

        private static long nextOr(@Nullable ChunkDecoder column, long absent) throws IOException {
            return column != null && column.advance() ? column.number() : absent;
        }
    }
}
