package io.fedcat.stores.parquet;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.data.util.Sha256;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.FileIO;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.jspecify.annotations.Nullable;

/**
 * One Parquet file on its way to a store, with field ids, statistics and {@link Checksums}. Add its rows, {@link #finish} it, and then
 * {@link #save} it. One thread at a time may use it.
 */
public final class Draft implements AutoCloseable {
    /** Marks the files that {@link OwnFile} understands. It must change whenever their encoding does. */
    static final String CREATED_BY = "fedcat version 3 (build batches)";

    /** Rows wait in the heap until they make a row group. */
    static final long GROUP_HEAP_BYTES = Math.min(96 << 20, Runtime.getRuntime().maxMemory() / 32);

    private static final int GROUP_ROWS = 1 << 17;

    /** A smaller row group is encoded again, together with its neighbours, since a query pays for each. */
    private static final int COPIED_ROWS = 1 << 15;

    /** Fewer wide rows will do, if they have so many values. */
    private static final int COPIED_VALUES = 1 << 19;

    /** What the objects of a batch's column take, however few rows it has. */
    private static final int HEAP_PER_COLUMN = 100;

    private static final List<Leaf> ORIGIN_LEAVES = Leaf.of(FileField.withOrigin(List.of()));

    private final List<FileField> fields;
    private final List<Leaf> leaves;
    private final List<FileField> suspects;
    private final Set<Integer> unreadable;
    private final String location;
    private final Spool spool;
    private final ChunkEncoder encoder = new ChunkEncoder();
    private final List<Checksums.Part> parts = new ArrayList<>();
    private final List<RowGroup> groups = new ArrayList<>();
    private final Set<FileField> withMisreadValues = new LinkedHashSet<>();
    private final List<Batch> waiting = new ArrayList<>();
    private Set<Integer> arranging = Set.of();
    private int waitingRows;
    private long waitingBytes;
    private @Nullable DataFile finished;
    private final Map<Long, byte[]> digests = new TreeMap<>();
    private @Nullable UnaryOperator<byte[]> signing;

    /**
     * @param fields the batches' columns, and then the origin's unless the file is to have none
     * @param location ends with {@code .parquet}. The file's checksum goes before that.
     */
    public Draft(FileIO io, List<FileField> fields, String location) {
        this(io, fields, location, Set.of());
    }

    /** @param unreadable the ids of the fields on which every reader is to fail */
    public Draft(FileIO io, List<FileField> fields, String location, Set<Integer> unreadable) {
        this.fields = fields;
        this.leaves = Leaf.of(fields);
        this.suspects = MisreadValues.suspectsAmong(fields);
        this.unreadable = unreadable;
        this.location = location;
        this.spool = new Spool(io, location);
        append(Checksums.EVERY_FIELD, ParquetFooter.magic());
    }

    /** Has the bounds of these fields listed in full, however many fields there are. */
    public void noteArrangedBy(Set<Integer> fieldIds) {
        arranging = fieldIds;
    }

    public void add(Batch batch) {
        if (batch.size() == 0) {
            return;
        }
        if (waitingRows + batch.size() > GROUP_ROWS || waitingBytes >= GROUP_HEAP_BYTES) {
            endGroup();
        }
        Batch whole = batch.columns().size() < fields.size() ? batch.withOriginColumns() : batch;
        for (int column = 0; column < fields.size(); column++) {
            if (!unreadable.contains(fields.get(column).id())
                    && MisreadRows.hasNullList(whole.column(column), 0, whole.size())) {
                withMisreadValues.add(fields.get(column));
            }
        }
        waiting.add(whole);
        waitingRows += whole.size();
        waitingBytes += whole.heapBytes() + (long) HEAP_PER_COLUMN * leaves.size();
    }

    /** It does not close the reader. */
    public void addAll(BatchReader rows) {
        for (Batch batch = rows.next(); batch != null; batch = rows.next()) {
            add(batch);
        }
    }

    /** Adds all the rows of a stored file, without its other fields. Its large row groups are checked, but not decoded. */
    public void addFile(FileIO io, io.fedcat.data.file.DataFile file) {
        addFile(io, file, null);
    }

    /** As {@link #addFile}, but the rows get the origins of an edit's, from one on. */
    public void addNumbered(FileIO io, io.fedcat.data.file.DataFile file, Origin first) {
        addFile(io, file, new AtomicReference<>(first));
    }

    private void addFile(FileIO io, io.fedcat.data.file.DataFile file, @Nullable AtomicReference<Origin> nextOrigin) {

        Optional<OwnFile> opened = OwnFile.open(io, file, fields);
        if (opened.isEmpty()) {
            try (BatchReader rows = ParquetReader.throughDuckDb(io, file, fields)) {
                addAll(rows.map(numbering(nextOrigin)));
            }
            return;
        }

        try (OwnFile own = opened.get()) {
            add(own, nextOrigin);
        }
    }

    void add(OwnFile own) {
        add(own, null);
    }

    private static UnaryOperator<Batch> numbering(@Nullable AtomicReference<Origin> nextOrigin) {
        return batch ->
                nextOrigin == null ? batch : batch.numbered(nextOrigin.getAndUpdate(next -> next.plus(batch.size())));
    }

    private void add(OwnFile own, @Nullable AtomicReference<Origin> nextOrigin) {
        int copied = leaves.size() - (nextOrigin == null ? 0 : FileField.ORIGIN_FIELDS);
        Optional<List<FileField>> noted = own.withMisreadValues(suspects);
        for (RowGroup group : own.groups()) {
            long rows = group.getNum_rows();
            // A staged file is a whole one, so its small groups have no neighbours.
            boolean staysWhole =
                    nextOrigin != null || rows >= copiedRows() || group.getTotal_byte_size() >= GROUP_HEAP_BYTES / 4;
            if (staysWhole && own.hasFirstLeaves(copied) && noted.isPresent()) {
                withMisreadValues.addAll(noted.get());
                endGroup();
                List<Batch> origins = nextOrigin == null
                        ? List.of()
                        : originsFrom(nextOrigin.getAndUpdate(next -> next.plus(rows)), rows);
                addGroup(
                        rows,
                        leaf -> leaf < copied
                                ? own.chunkOf(group, leaf)
                                : encoder.encode(ORIGIN_LEAVES.get(leaf - copied), origins, true));
            } else {
                addAll(own.rowsOf(List.of(group)).map(numbering(nextOrigin)));
            }
        }
    }

    /** Has the file {@linkplain Signatures signed} as it is finished. Call it before adding rows. */
    public void sign(Signatures.Signer signer, Supplier<byte[]> statement) {
        signing = footer -> Signatures.before(footer, statement.get(), digests, signer);
    }

    private static List<Batch> originsFrom(Origin first, long rows) {
        List<Batch> origins = new ArrayList<>();
        for (long done = 0; done < rows; done += Batch.MAX_ROWS) {
            origins.add(Batch.ofOrigins(first.plus(done), (int) Math.min(Batch.MAX_ROWS, rows - done))
                    .withOriginColumns());
        }
        return origins;
    }

    /** Says what the file will be once it has been saved. No more rows can be added. */
    public DataFile finish() {
        if (finished == null) {
            endGroup();
            FileMetaData footer = footer();
            byte[] encoded = ParquetFooter.encode(footer);
            byte[] tail = Checksums.tail(parts, signing == null ? encoded : signing.apply(encoded));
            spool.add(tail);
            String note = withMisreadValues.isEmpty() ? MisreadValues.noneInName(suspects) : "";
            finished = DataFiles.builder(PartitionSpec.unpartitioned())
                    .withPath(
                            location.substring(0, location.lastIndexOf(".parquet")) + note + Checksums.suffixFor(tail))
                    .withFormat(FileFormat.PARQUET)
                    .withFileSizeInBytes(spool.size())
                    .withMetrics(FileMetrics.of(footer, leaves, arranging))
                    .build();
        }
        return finished;
    }

    /** Finishes the file, and makes it durable. */
    public DataFile save() {
        DataFile file = finish();
        spool.saveAs(file.location());
        return file;
    }

    /** Finishes a local file that need not outlast the process. */
    public DataFile saveUnsynced() {
        DataFile file = finish();
        spool.leaveAt(file.location());
        return file;
    }

    @Override
    public void close() {
        encoder.close();
        spool.close();
    }

    private int copiedRows() {
        return Math.max(COPIED_ROWS / 8, Math.min(COPIED_ROWS, COPIED_VALUES / leaves.size()));
    }

    private void endGroup() {
        if (waitingRows > 0) {
            addGroup(
                    waitingRows,
                    i -> encoder.encode(leaves.get(i), waiting, !unreadable.contains(columnIdOf(leaves.get(i)))));
            waiting.clear();
            waitingRows = 0;
            waitingBytes = 0;
        }
    }

    private void addGroup(long rows, IntFunction<EncodedChunk> chunkOfLeaf) {
        long start = spool.size();
        long uncompressed = 0;
        List<ColumnChunk> chunks = new ArrayList<>();
        for (int i = 0; i < leaves.size(); i++) {
            Leaf leaf = leaves.get(i);
            EncodedChunk chunk = chunkOfLeaf.apply(i);
            chunks.add(new ColumnChunk(0)
                    .setMeta_data(EncodedChunk.moved(chunk.description(), spool.size())
                            .setPath_in_schema(leaf.path())));
            uncompressed += chunk.description().getTotal_uncompressed_size();
            if (chunk.hasMisreadValue()) {
                withMisreadValues.add(leaf.field());
            }
            append(columnIdOf(leaf), chunk.bytes());
        }
        groups.add(new RowGroup(chunks, uncompressed, rows)
                .setFile_offset(start)
                .setTotal_compressed_size(spool.size() - start));
    }

    private int columnIdOf(Leaf leaf) {
        return fields.get(leaf.column()).id();
    }

    private void append(int field, byte[] bytes) {
        for (Checksums.Part part : Checksums.partsOf(field, spool.size(), bytes)) {
            parts.add(part);
            if (signing != null) {
                digests.put(part.start(), Sha256.of(bytes, (int) (part.start() - spool.size()), part.length()));
            }
        }
        spool.add(bytes);
    }

    private FileMetaData footer() {
        List<SchemaElement> schema =
                new ArrayList<>(List.of(new SchemaElement("table").setNum_children(fields.size())));
        fields.forEach(field -> ParquetTypes.addElements(field, schema));
        FileMetaData footer = new FileMetaData(
                        1,
                        schema,
                        groups.stream().mapToLong(RowGroup::getNum_rows).sum(),
                        groups)
                .setCreated_by(CREATED_BY)
                .setColumn_orders(Collections.nCopies(leaves.size(), ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())));
        MisreadValues.note(footer, suspects, List.copyOf(withMisreadValues));
        return footer;
    }
}
