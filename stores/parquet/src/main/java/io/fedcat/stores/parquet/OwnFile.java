package io.fedcat.stores.parquet;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FieldRepetitionType;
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

    private final List<Leaf> leaves;
    private final List<SchemaElement> stored;

    /** For each leaf, its place among the file's, or -1. */
    private final int[] places;

    private OwnFile(CheckedFile file, FileMetaData footer, List<FileField> fields) {
        this.file = file;
        this.footer = footer;
        this.fields = fields;
        this.leaves = Leaf.of(fields);
        this.stored =
                footer.getSchema().stream().filter(SchemaElement::isSetType).toList();
        Map<Integer, Integer> placeById = new HashMap<>();
        for (int i = 0; i < stored.size(); i++) {
            placeById.put(stored.get(i).getField_id(), i);
        }
        List<FileField> scalars = leaves.stream().map(Leaf::field).toList();
        this.places = scalars.stream()
                .mapToInt(field -> placeById.getOrDefault(field.id(), -1))
                .toArray();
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

    /** See {@link CheckedFile#verify}. */
    Optional<Signatures.Verified> verify(Signatures.Verifier verifier) {
        return file.verify(verifier);
    }

    /** See {@link MisreadValues#noted}. */
    Optional<List<FileField>> withMisreadValues(List<FileField> suspects) {
        return MisreadValues.noted(footer, suspects);
    }

    List<RowGroup> groups() {
        return footer.getRow_groups();
    }

    /** They have no bounds unless all the file's fields were asked for, in their order. */
    Metrics metrics() {
        int[] present = IntStream.range(0, places.length)
                .filter(leaf -> places[leaf] >= 0)
                .toArray();
        boolean areAll = Arrays.equals(
                Arrays.stream(present).map(leaf -> places[leaf]).toArray(),
                IntStream.range(0, stored.size()).toArray());
        return FileMetrics.of(
                footer, areAll ? Arrays.stream(present).mapToObj(leaves::get).toList() : List.of(), Set.of());
    }

    boolean hasFirstLeaves(int count) {
        return Arrays.stream(places, 0, count).allMatch(place -> place >= 0);
    }

    /** Of the fields that were asked for. */
    long chunkBytes() {
        return groups().stream()
                .flatMap(group ->
                        Arrays.stream(places).filter(place -> place >= 0).mapToObj(group.getColumns()::get))
                .mapToLong(chunk -> chunk.getMeta_data().getTotal_compressed_size())
                .sum();
    }

    /** It is empty if the file lacks that leaf. */
    Optional<ColumnMetaData> descriptionOf(RowGroup group, int leaf) {
        return places[leaf] < 0
                ? Optional.empty()
                : Optional.of(group.getColumns().get(places[leaf]).getMeta_data());
    }

    /** See {@link CheckedFile#signedDigestsOf}. */
    List<ByteBuffer> signedDigestsOf(long start, long length) {
        return file.signedDigestsOf(start, length);
    }

    /** @param leaf its index among those that were asked for. The file must have it. */
    EncodedChunk chunkOf(RowGroup group, int leaf) {
        ColumnMetaData chunk = group.getColumns().get(places[leaf]).getMeta_data();
        long start = ParquetFooter.startOf(chunk);
        if (start < 0 || chunk.getTotal_compressed_size() > file.length() - start) {
            throw new MissingDataException(
                    "expected the chunks of %s to lie within it; found one outside".formatted(file.path()));
        }
        byte[] bytes = new byte[(int) chunk.getTotal_compressed_size()];
        file.read(start, bytes, 0, bytes.length);
        return new EncodedChunk(EncodedChunk.moved(chunk, -start), bytes, false);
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
                && IntStream.range(0, places.length).allMatch(leaf -> places[leaf] < 0 || hasSameType(leaf))
                && hasNoGroupForAScalar()
                && groups().stream().allMatch(this::fitsTheHeap);
    }

    private boolean hasSameType(int leaf) {
        SchemaElement found = stored.get(places[leaf]);
        return ParquetTypes.elementOf(leaves.get(leaf).field())
                .setName(found.getName())
                .setRepetition_type(
                        leaves.get(leaf).isInner() ? found.getRepetition_type() : FieldRepetitionType.OPTIONAL)
                .equals(found);
    }

    /** A column may have been remapped to the field of a nested one, which must not pass for absent. */
    private boolean hasNoGroupForAScalar() {
        Set<Integer> groups = footer.getSchema().stream()
                .filter(element -> !element.isSetType() && element.isSetField_id())
                .map(SchemaElement::getField_id)
                .collect(Collectors.toSet());
        return leaves.stream().noneMatch(leaf -> groups.contains(leaf.field().id()));
    }

    private boolean fitsTheHeap(RowGroup group) {
        if (group.getColumnsSize() != stored.size() || group.getNum_rows() < 0) {
            return false;
        }
        // As a double, so that forged sizes cannot overflow.
        double bytes = 0;
        for (int i = 0; i < places.length; i++) {
            if (places[i] >= 0) {
                ColumnMetaData chunk = group.getColumns().get(places[i]).getMeta_data();
                if (chunk == null
                        || chunk.getNum_values() < group.getNum_rows()
                        || (chunk.getNum_values() > group.getNum_rows()
                                && leaves.get(i).maxRepetition() == 0)
                        || Math.min(chunk.getTotal_compressed_size(), chunk.getTotal_uncompressed_size()) < 0) {
                    return false;
                }
                bytes += (double) HEAP_PER_VALUE * chunk.getNum_values() + chunk.getTotal_compressed_size();
                bytes += chunk.getTotal_uncompressed_size();
            }
        }
        return bytes <= MAX_GROUP_BYTES;
    }

    private final class Rows implements BatchReader.Filler {
        private final Iterator<RowGroup> groups;
        private final @Nullable ChunkDecoder[] decoders = new ChunkDecoder[places.length];
        private final FieldDecoder[] columns = new FieldDecoder[fields.size() - FileField.ORIGIN_FIELDS];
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
                        : MissingDataException.unlessOutOfReach("could not read " + file.path(), e);
                throw failure;
            }
        }

        private void begin(RowGroup group) {
            Arrays.fill(decoders, null);
            Arrays.fill(columns, null);

            for (int i = 0; i < places.length; i++) {
                decoders[i] = places[i] < 0 ? null : ChunkDecoder.ofOwn(leaves.get(i), chunkOf(group, i), file.path());
            }
            Iterator<Optional<ChunkDecoder>> chunks =
                    Arrays.stream(decoders).map(Optional::ofNullable).iterator();
            Arrays.setAll(columns, i -> FieldDecoder.ofOwn(fields.get(i).type(), chunks));
            groupEnd += group.getNum_rows();
        }

        private void addRow(Batch.Builder batch) throws IOException {
            int origin = decoders.length - FileField.ORIGIN_FIELDS;
            for (int i = 0; i < columns.length; i++) {
                columns[i].read(batch.column(i), batch.row());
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
