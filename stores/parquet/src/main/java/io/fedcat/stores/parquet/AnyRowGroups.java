package io.fedcat.stores.parquet;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.disk.FileRange;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BatchMemory;
import io.fedcat.data.row.NestedColumn;
import io.fedcat.data.row.NestedValues;
import io.fedcat.data.row.RowSource;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.stores.ParquetFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Reads the row groups of any writer's local file into batches. What has a rare codec, or another shape than its column, goes
 * through {@link AnyParquetFile}, with the same values.
 */
public final class AnyRowGroups implements ParquetFiles.Groups {
    private static final int HEADER_BUFFER_BYTES = 1024;
    private static final int HEAP_PER_VALUE = 12;

    private final Path path;
    private final FileMetaData footer;
    private final List<StoredField> fields;
    private final List<String> names;
    private final IdentityHashMap<SchemaElement, Integer> leaves = new IdentityHashMap<>();

    private final Predicate<String> isUnread;

    public AnyRowGroups(Path path) {
        this(path, name -> false);
    }

    /** See {@link FieldPlans}. */
    AnyRowGroups(Path path, Predicate<String> isUnread) {
        this.isUnread = isUnread;
        this.path = path;
        try (CheckedFile file = CheckedFile.open(org.apache.iceberg.Files.localInput(path.toFile()))) {
            ParquetFooter read = file.footer();
            this.footer = read.metadata();
            read.leaves().forEach(leaf -> leaves.put(leaf, leaves.size()));
        }
        this.fields = StoredField.of(footer);
        this.names = AnyParquetFile.namesOf(fields, path.toString());
        for (RowGroup group : footer.getRow_groups()) {
            if (group.getNum_rows() < 0
                    || group.getColumnsSize() != leaves.size()
                    || !group.getColumns().stream().allMatch(ColumnChunk::isSetMeta_data)) {
                throw FooterCheck.damaged(path.toString());
            }
        }
    }

    @Override
    public List<String> names() {
        return names;
    }

    @Override
    public Map<String, String> keys() {
        Map<String, String> keys = new HashMap<>();
        if (footer.isSetKey_value_metadata()) {
            footer.getKey_value_metadata()
                    .forEach(pair -> keys.put(pair.getKey(), pair.isSetValue() ? pair.getValue() : ""));
        }
        return keys;
    }

    @Override
    public boolean hasRareEncoding() {
        return footer.getRow_groups().stream()
                .flatMap(group -> group.getColumns().stream())
                .map(ColumnChunk::getMeta_data)
                .anyMatch(chunk -> chunk.getType() == Type.FIXED_LEN_BYTE_ARRAY
                        && chunk.getEncodings().contains(Encoding.BYTE_STREAM_SPLIT));
    }

    @Override
    public List<ParquetFiles.Group> all() {
        return footer.getRow_groups().stream()
                .map(group -> new ParquetFiles.Group(
                        ParquetFooter.endOf(group),
                        group.getNum_rows(),
                        group.getColumns().stream()
                                .map(ColumnChunk::getMeta_data)
                                .mapToLong(chunk -> Math.max(
                                        HEAP_PER_VALUE * chunk.getNum_values(), chunk.getTotal_uncompressed_size()))
                                .sum()))
                .toList();
    }

    @Override
    public RowSource read(int group, int[] places, List<ColumnType> types, NestedValues.Scalars fitting)
            throws IOException {
        FileChannel file = FileChannel.open(path);
        try {
            return new Rows(file, group, places, types, fitting);
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    private final class Rows implements RowSource {
        private final FileChannel file;
        private final int number;
        private final RowGroup group;
        private final int[] places;
        private final NestedValues.Scalars fitting;
        private final List<ChunkDecoder> chunks = new ArrayList<>();
        private final FieldDecoder[] decoders;
        private final boolean[] hasMaps;
        private final Stream<Map<String, Object>> objects;
        /** Null if the decoders do the work. */
        private final @Nullable Iterator<Map<String, Object>> nextObjects;

        private final int[] flat;
        private final int[] nested;
        /** With {@link #field}, what is being read. It counts from 1. */
        private long row;

        private int field;

        Rows(FileChannel file, int number, int[] places, List<ColumnType> types, NestedValues.Scalars fitting) {
            this.file = file;
            this.number = number;
            this.group = footer.getRow_groups().get(number);
            this.places = places;
            this.fitting = fitting;
            this.hasMaps = new boolean[places.length];
            FieldPlans plans = new FieldPlans(this::chunkOf, fitting, isUnread);
            List<Optional<FieldDecoder>> each = new ArrayList<>();
            for (int i = 0; i < places.length; i++) {
                each.add(
                        places[i] < 0
                                ? Optional.of(FieldDecoder.ofNulls())
                                : plans.of(fields.get(i), types.get(places[i])));
                hasMaps[i] = places[i] >= 0 && hasMap(types.get(places[i]));
            }
            Optional<List<FieldDecoder>> planned = FieldPlans.all(each)
                    .filter(all -> group.getColumns().stream()
                            .allMatch(chunk -> PageReader.CODECS.contains(
                                    chunk.getMeta_data().getCodec())));
            this.decoders = planned.orElse(List.of()).toArray(FieldDecoder[]::new);
            this.flat = IntStream.range(0, decoders.length)
                    .filter(i -> decoders[i].isLeaf())
                    .toArray();
            this.nested = IntStream.range(0, decoders.length)
                    .filter(i -> places[i] >= 0 && !decoders[i].isLeaf())
                    .toArray();
            this.objects = planned.isPresent()
                    ? Stream.empty()
                    : AnyParquetFile.read(org.apache.iceberg.Files.localInput(path.toFile()), some -> some == number);
            this.nextObjects = planned.isPresent() ? null : objects.iterator();
        }

        @Override
        public int setNext(Batch.Builder batch) throws IOException {
            if (row == group.getNum_rows()) {
                if (nextObjects == null && !chunks.stream().allMatch(ChunkDecoder::isAtEnd)) {
                    throw new IOException("a column has more values than its row group");
                }
                return 0;
            }
            try {
                return nextObjects == null ? decodeNext(batch) : fitNext(nextObjects, batch);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("in column '%s', %s".formatted(names.get(field), e.getMessage()), e);
            } catch (StoreException e) {
                throw e;
            } catch (RuntimeException e) {
                // Each codec has exceptions of its own.
                throw new IOException("the column '%s' is damaged".formatted(names.get(field)), e);
            }
        }

        private int fitNext(Iterator<Map<String, Object>> from, Batch.Builder batch) {
            row++;
            Map<String, Object> values = from.next();
            for (field = 0; field < places.length; field++) {
                if (places[field] >= 0) {
                    fit(values.get(names.get(field)), batch.column(places[field]), batch.row());
                }
            }
            return 1;
        }

        /** Nested columns go first and row by row, since only reading them tells how many rows fit. The others follow column by column. */
        private int decodeNext(Batch.Builder batch) throws IOException {
            int first = batch.row();
            long before = row++;
            int count = (int) Math.min(batch.room(), group.getNum_rows() - before);
            for (int leaf : flat) {
                field = leaf;
                count = decoders[leaf].rowsAtHand(count, BatchMemory.BATCH_BYTES / flat.length);
            }
            int end = nested.length == 0 ? first + count : first;
            for (long bytes = 0; end < first + count && bytes < BatchMemory.BATCH_BYTES; end++, row++) {
                bytes += decodeNested(batch, end);
            }
            for (int leaf : flat) {
                field = leaf;
                BatchColumn column = batch.column(places[leaf]);
                decoders[leaf].makeRoom(column, first, end);
                for (int at = decoders[leaf].readMany(column, first, end);
                        at < end;
                        at = decoders[leaf].readMany(column, at + 1, end)) {
                    row = before + at - first + 1;
                    decoders[leaf].read(column, at);
                }
            }
            row = before + end - first;
            return end - first;
        }

        /** Returns how many bytes they take. */
        private long decodeNested(Batch.Builder batch, int at) throws IOException {
            long bytes = 0;
            for (int each : nested) {
                field = each;
                NestedColumn column = (NestedColumn) batch.column(places[each]);
                decoders[each].read(column, at);
                if (hasMaps[each] && column.hasBadKey(at)) {
                    throw new IllegalArgumentException(
                            "expected a key of its own for each entry of a map; found one twice, or none");
                }
                bytes += column.lengthOf(at, at + 1);
            }
            return bytes;
        }

        @Override
        public String place(int rowsBack) {
            return "row "
                    + (row
                            - rowsBack
                            + footer.getRow_groups().stream()
                                    .limit(number)
                                    .mapToLong(RowGroup::getNum_rows)
                                    .sum());
        }

        @Override
        public void close() throws IOException {
            try (file) {
                objects.close();
            }
        }

        private void fit(@Nullable Object value, BatchColumn column, int into) {
            column.set(into, value == null ? null : fitting.fit(value, column.type()));
        }

        private ChunkDecoder chunkOf(SchemaElement leaf, int maxDefinition, int maxRepetition) {
            ColumnMetaData chunk =
                    group.getColumns().get(requireNonNull(leaves.get(leaf))).getMeta_data();
            long start = ParquetFooter.startOf(chunk);
            InputStream bytes = new BufferedInputStream(
                    new FileRange(file, start, start + chunk.getTotal_compressed_size()), HEADER_BUFFER_BYTES);
            ChunkDecoder decoder =
                    new ChunkDecoder(leaf, maxDefinition, maxRepetition, new PageReader(chunk, bytes, path.toString()));
            chunks.add(decoder);
            return decoder;
        }
    }

    static boolean hasMap(ColumnType type) {
        return type instanceof NestedType.MapOf || type.children().stream().anyMatch(child -> hasMap(child.type()));
    }
}
