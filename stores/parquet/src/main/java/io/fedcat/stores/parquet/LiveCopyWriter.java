package io.fedcat.stores.parquet;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.file.Seal;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.stores.dead.LiveCopy;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import org.apache.iceberg.io.FileIO;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TypeDefinedOrder;
import org.roaringbitmap.RoaringBitmap;

/** Writes a {@link LiveCopy}. It decodes only the row groups that have a dead row. The file need not be durable. */
public final class LiveCopyWriter {
    private final RandomAccessFile out;
    private final List<FileField> fields;
    private final List<Leaf> leaves;
    private final List<RowGroup> groups = new ArrayList<>();
    private final List<SlottedFile.Group> slots = new ArrayList<>();
    private final List<Seal.Stretch> headers = new ArrayList<>();
    private final List<Seal.Stretch> everything = new ArrayList<>();

    private LiveCopyWriter(RandomAccessFile out, List<FileField> fields) {
        this.out = out;
        this.fields = fields;
        this.leaves = Leaf.of(fields);
    }

    /** See {@link io.fedcat.stores.FileStore#liveCopy}. */
    public static Optional<LiveCopy> write(
            FileIO disk, DataFile file, List<FileField> fields, RoaringBitmap dead, LongFunction<Optional<Path>> place)
            throws IOException {
        try (OwnFile own =
                OwnFile.open(disk, file, FileField.withUnreadOrigin(fields)).orElse(null)) {
            if (own == null) {
                return Optional.empty();
            }
            Optional<Path> path = place.apply(own.chunkBytes() + file.rows() * LiveCopy.SLOTS / Byte.SIZE);
            if (path.isEmpty()) {
                return Optional.empty();
            }
            try (RandomAccessFile out = new RandomAccessFile(path.get().toFile(), "rw")) {
                LiveCopyWriter writer = new LiveCopyWriter(out, fields);
                writer.copy(own, dead);
                return Optional.of(new SlottedFile(
                        path.get(),
                        writer.slots,
                        new Seal(out.length(), writer.headers),
                        new Seal(out.length(), writer.everything)));
            }
        }
    }

    private void copy(OwnFile own, RoaringBitmap dead) throws IOException {
        append(ParquetFooter.magic());
        try (ChunkEncoder encoder = new ChunkEncoder()) {
            long first = 0;
            for (RowGroup group : own.groups()) {
                if (own.hasFirstLeaves(leaves.size()) && !dead.intersects(first, first + group.getNum_rows())) {
                    addGroup((int) group.getNum_rows(), leaf -> own.chunkOf(group, leaf));
                } else {
                    List<Batch> live = liveRows(own.rowsOf(List.of(group)), first, dead);
                    addGroup(
                            live.stream().mapToInt(Batch::size).sum(),
                            leaf -> encoder.encode(leaves.get(leaf), live, true));
                }
                first += group.getNum_rows();
            }
        }
        List<SchemaElement> schema =
                new ArrayList<>(List.of(new SchemaElement("table").setNum_children(fields.size() + LiveCopy.SLOTS)));
        fields.forEach(field -> ParquetTypes.addElements(field, schema));
        schema.addAll(SlottedFile.elements());
        append(ParquetFooter.encode(new FileMetaData(
                        1,
                        schema,
                        groups.stream().mapToLong(RowGroup::getNum_rows).sum(),
                        groups)
                .setColumn_orders(Collections.nCopies(
                        leaves.size() + LiveCopy.SLOTS, ColumnOrder.TYPE_ORDER(new TypeDefinedOrder())))));
    }

    private static List<Batch> liveRows(BatchReader ofGroup, long first, RoaringBitmap dead) {
        List<Batch> batches = new ArrayList<>();
        try (BatchReader live = ofGroup.map(batch -> {
            int start = (int) (first + batch.position(0));
            BitSet isDead = new BitSet();
            dead.forEachInRange(start, batch.size(), (int row) -> isDead.set(row - start));
            return isDead.isEmpty() ? batch : batch.filter(row -> !isDead.get(row));
        })) {
            for (Batch batch = live.next(); batch != null; batch = live.next()) {
                batches.add(batch);
            }
        }
        return batches;
    }

    private void addGroup(int rows, IntFunction<EncodedChunk> chunkOfLeaf) throws IOException {
        if (rows == 0) {
            return;
        }
        List<ColumnMetaData> chunks = new ArrayList<>();
        for (int leaf = 0; leaf < leaves.size(); leaf++) {
            EncodedChunk chunk = chunkOfLeaf.apply(leaf);
            chunks.add(EncodedChunk.moved(chunk.description(), out.getFilePointer())
                    .setPath_in_schema(leaves.get(leaf).path()));
            append(chunk.bytes());
        }
        SlottedFile.Group room = new SlottedFile.Group(out.getFilePointer(), rows);
        slots.add(room);
        chunks.addAll(room.chunks());
        out.seek(room.startOf(LiveCopy.SLOTS));
        groups.add(new RowGroup(
                chunks.stream()
                        .map(chunk -> new ColumnChunk(0).setMeta_data(chunk))
                        .toList(),
                chunks.stream()
                        .mapToLong(ColumnMetaData::getTotal_uncompressed_size)
                        .sum(),
                rows));
    }

    private void append(byte[] bytes) throws IOException {
        headers.addAll(Seals.headersOf(out.getFilePointer(), bytes));
        everything.add(Seals.stretchOf(out.getFilePointer(), bytes));
        out.write(bytes);
    }
}
