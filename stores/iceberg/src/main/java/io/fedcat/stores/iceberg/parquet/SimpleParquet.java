package io.fedcat.stores.iceberg.parquet;

import com.github.luben.zstd.Zstd;
import io.fedcat.stores.iceberg.bounded.BoundedThrift;
import io.fedcat.stores.iceberg.bounded.HeapBudget;
import io.fedcat.stores.iceberg.bounded.TooLargeException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/**
 * Parquet files of the simplest shape that every engine reads: one row group, and one page for each {@link ColumnVector}.
 * They have the same {@link Checksums} and {@link FrameChecksums} as the files that DuckDB writes.
 */
final class SimpleParquet {
    /** Marks the files that {@link #read} understands. It must change whenever their encoding does. */
    private static final String CREATED_BY = "fedcat version 2 (build simple)";

    private static final byte[] MAGIC = ParquetFooter.magic();

    private static final byte[] NO_FRAME = "a value does not fit the schema".getBytes(StandardCharsets.US_ASCII);

    /** @param suffix the end of the file's name, which has its tail's checksum */
    record Encoded(ByteArrayOutputStream bytes, String suffix) {}

    private SimpleParquet() {}

    /**
     * @param columns at least one, and all of one size
     * @param unreadable the ids of the fields whose pages are to hold what no decompressor takes
     */
    static Encoded encode(List<ColumnVector> columns, Set<Integer> unreadable) throws IOException {
        int rows = columns.get(0).size();
        ByteArrayOutputStream file = new ByteArrayOutputStream(1024 + 4 * rows * columns.size());
        file.write(MAGIC);
        List<Checksums.Part> parts = new ArrayList<>(List.of(Checksums.partOf(Checksums.EVERY_FIELD, 0, MAGIC)));
        List<ColumnChunk> chunks = new ArrayList<>();
        for (ColumnVector column : rows == 0 ? List.<ColumnVector>of() : columns) {
            ByteArrayOutputStream chunk = new ByteArrayOutputStream();
            chunks.add(new ColumnChunk(0)
                    .setMeta_data(writeChunk(
                            column, !unreadable.contains(column.field().id()), file.size(), chunk)));
            parts.add(Checksums.partOf(column.field().id(), file.size(), chunk.toByteArray()));
            chunk.writeTo(file);
        }

        List<SchemaElement> schema =
                new ArrayList<>(List.of(new SchemaElement("table").setNum_children(columns.size())));
        columns.forEach(column -> schema.add(column.element()));
        long uncompressed = chunks.stream()
                .mapToLong(chunk -> chunk.meta_data.total_uncompressed_size)
                .sum();
        List<RowGroup> groups = rows == 0 ? List.of() : List.of(new RowGroup(chunks, uncompressed, rows));
        FileMetaData footer = new FileMetaData(1, schema, rows, groups).setCreated_by(CREATED_BY);
        MisreadValues.note(
                footer,
                columns.stream()
                        .filter(MisreadValues::isIn)
                        .map(ColumnVector::field)
                        .toList());
        byte[] tail = Checksums.tail(parts, ParquetFooter.encode(footer));
        file.write(tail);
        return new Encoded(file, Checksums.suffixFor(tail));
    }

    /** Reads a whole file. The result is empty unless {@link #encode} wrote it, with these ids and types in this order, and its rows fit in memory. */
    static Optional<List<ColumnVector>> read(CheckedFile file, List<FileField> fields) throws IOException {
        try {
            return read(file, fields, new HeapBudget(file.path()));
        } catch (TooLargeException forDuckDbToRead) {
            return Optional.empty();
        }
    }

    private static Optional<List<ColumnVector>> read(CheckedFile file, List<FileField> fields, HeapBudget budget)
            throws IOException {
        FileMetaData footer = file.footer().metadata();
        if (!CREATED_BY.equals(footer.created_by) || footer.schema.size() != 1 + fields.size()) {
            return Optional.empty();
        }
        List<ColumnVector> columns = new ArrayList<>();
        for (int i = 0; i < fields.size(); i++) {
            int rows = Math.toIntExact(footer.num_rows);
            budget.take((long) Long.BYTES * rows);
            ColumnVector column = new ColumnVector(fields.get(i), rows);
            if (!footer.schema.get(1 + i).setName(column.element().name).equals(column.element())) {
                return Optional.empty();
            }
            for (RowGroup group : footer.row_groups) {
                readChunk(file, group.columns.get(i).meta_data, column, budget);
            }
            columns.add(column);
        }
        return Optional.of(columns);
    }

    private static ColumnMetaData writeChunk(
            ColumnVector column, boolean readable, long start, ByteArrayOutputStream out) throws IOException {
        boolean hasDictionary = column.dictionarySize() > 0;
        Encoding encoding = hasDictionary ? Encoding.RLE_DICTIONARY : Encoding.PLAIN;
        // Naming PLAIN keeps engines from skipping the file by its dictionary, in which Iceberg would misorder UUIDs.
        List<Encoding> encodings =
                Stream.of(Encoding.RLE, Encoding.PLAIN, encoding).distinct().toList();
        ColumnMetaData chunk = new ColumnMetaData()
                .setType(column.element().type)
                .setEncodings(encodings)
                .setPath_in_schema(List.of(column.element().name))
                .setCodec(CompressionCodec.ZSTD)
                .setNum_values(column.size());
        long uncompressed = 0;
        if (hasDictionary) {
            chunk.setDictionary_page_offset(start);
            PageHeader header = new PageHeader()
                    .setType(PageType.DICTIONARY_PAGE)
                    .setDictionary_page_header(new DictionaryPageHeader(column.dictionarySize(), Encoding.PLAIN));
            uncompressed += writePage(header, column.encodeDictionary(), readable, out);
        }
        chunk.setData_page_offset(start + out.size());
        PageHeader header = new PageHeader()
                .setType(PageType.DATA_PAGE)
                .setData_page_header(new DataPageHeader(column.size(), encoding, Encoding.RLE, Encoding.RLE));
        uncompressed += writePage(header, column.encodeValues(), readable, out);
        return chunk.setTotal_compressed_size(out.size()).setTotal_uncompressed_size(uncompressed);
    }

    /** Returns the size that the page and its header would have without compression. */
    private static int writePage(PageHeader header, ByteBuffer page, boolean readable, ByteArrayOutputStream out)
            throws IOException {
        byte[] compressed = readable ? FrameChecksums.compress(page) : NO_FRAME;
        int before = out.size();
        Util.writePageHeader(
                header.setUncompressed_page_size(page.limit()).setCompressed_page_size(compressed.length), out);
        int headerBytes = out.size() - before;
        out.write(compressed);
        return headerBytes + page.limit();
    }

    private static void readChunk(CheckedFile file, ColumnMetaData chunk, ColumnVector into, HeapBudget budget)
            throws IOException {
        int values = Math.toIntExact(chunk.num_values);
        budget.take((long) Long.BYTES * values);
        budget.take(chunk.total_compressed_size);
        boolean hasDictionary = chunk.isSetDictionary_page_offset();
        ByteArrayInputStream in = new ByteArrayInputStream(bytesOf(
                file,
                hasDictionary ? chunk.dictionary_page_offset : chunk.data_page_offset,
                Math.toIntExact(chunk.total_compressed_size)));
        if (hasDictionary) {
            into.decodeDictionary(readPage(in, budget), budget);
        }
        into.decodeValues(readPage(in, budget), values);
    }

    private static ByteBuffer readPage(ByteArrayInputStream in, HeapBudget budget) throws IOException {
        PageHeader header = BoundedThrift.readPageHeader(in, in.available(), budget);
        byte[] compressed = in.readNBytes(header.compressed_page_size);
        budget.take(header.uncompressed_page_size);
        return ByteBuffer.wrap(Zstd.decompress(compressed, header.uncompressed_page_size));
    }

    private static byte[] bytesOf(CheckedFile file, long position, int length) {
        byte[] bytes = new byte[length];
        file.read(position, bytes, 0, length);
        return bytes;
    }
}
