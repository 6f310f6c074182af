package io.fedcat.stores.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fedcat.stores.parquet.bounded.BoundedThrift;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/**
 * The footer of a Parquet file, as its own structures. It takes up the file from {@code start} on.
 *
 * @param tail the file's bytes from there on. The structures lack what is of a later release of Parquet than our library.
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing changes or compares the bytes.
public record ParquetFooter(long start, FileMetaData metadata, byte[] tail) {
    static final int MAGIC_BYTES = 4;

    private static final int TRAILER_BYTES = Integer.BYTES + MAGIC_BYTES;

    /** Reads exactly {@code count} bytes of a file. */
    interface Bytes {
        void read(long position, byte[] into, int offset, int count) throws IOException;
    }

    static ParquetFooter read(Bytes file, long fileLength, HeapBudget budget) throws IOException {
        if (fileLength < MAGIC_BYTES + TRAILER_BYTES) {
            throw new IOException("the file has only " + fileLength + " bytes");
        }
        ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES).order(LITTLE_ENDIAN);
        file.read(fileLength - TRAILER_BYTES, trailer.array(), 0, TRAILER_BYTES);
        int length = trailer.getInt();
        if (length < 0 || length > fileLength - TRAILER_BYTES) {
            throw new IOException("the footer is said to have " + length + " bytes");
        }
        long start = fileLength - TRAILER_BYTES - length;
        budget.take(length);
        byte[] tail = new byte[length + TRAILER_BYTES];
        file.read(start, tail, 0, length);
        System.arraycopy(trailer.array(), 0, tail, length, TRAILER_BYTES);
        return new ParquetFooter(
                start, BoundedThrift.readFooter(new ByteArrayInputStream(tail, 0, length), length, budget), tail);
    }

    /** The footer, its length and the file's last four bytes. */
    public static byte[] encode(FileMetaData metadata) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        try {
            Util.writeFileMetaData(metadata, out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        out.writeBytes(ByteBuffer.allocate(TRAILER_BYTES)
                .order(LITTLE_ENDIAN)
                .putInt(out.size())
                .put(magic())
                .array());
        return out.toByteArray();
    }

    static byte[] magic() {
        return "PAR1".getBytes(US_ASCII);
    }

    /** Where a column chunk's first page is. Some writers give 0 as the offset of a dictionary that they did not write. */
    static long startOf(ColumnMetaData chunk) {
        long dictionary = chunk.getDictionary_page_offset();
        return dictionary > 0 && dictionary < chunk.getData_page_offset() ? dictionary : chunk.getData_page_offset();
    }

    static long startOf(RowGroup group) {
        return chunksWithValues(group).mapToLong(ParquetFooter::startOf).min().orElse(0);
    }

    static long endOf(RowGroup group) {
        return chunksWithValues(group)
                .mapToLong(chunk -> startOf(chunk) + chunk.getTotal_compressed_size())
                .max()
                .orElse(0);
    }

    private static Stream<ColumnMetaData> chunksWithValues(RowGroup group) {
        return group.getColumns().stream().map(ColumnChunk::getMeta_data).filter(chunk -> chunk.getNum_values() > 0);
    }

    /** The fields that hold values, in the order of each row group's chunks. */
    List<SchemaElement> leaves() {
        return metadata.getSchema().stream().filter(SchemaElement::isSetType).toList();
    }

    /** For each of the {@link #leaves}, the id of the field at the top that it is or lies in. */
    List<Integer> topIds() {
        List<Integer> ids = new ArrayList<>();
        int top = 0;
        long inside = 0;
        for (SchemaElement element : metadata.getSchema().stream().skip(1).toList()) {
            top = inside == 0 ? element.getField_id() : top;
            inside += Math.max(0, element.getNum_children()) - (inside == 0 ? 0 : 1);
            if (element.isSetType()) {
                ids.add(top);
            }
        }
        return ids;
    }

    /** The chunks of one field, of which there are none if the file lacks it. */
    public List<ColumnMetaData> chunksOf(int fieldId) {
        int column = leaves().stream()
                .map(leaf -> leaf.isSetField_id() && leaf.getField_id() == fieldId)
                .toList()
                .indexOf(true);
        return column < 0
                ? List.of()
                : metadata.getRow_groups().stream()
                        .map(group -> group.getColumns().get(column).getMeta_data())
                        .toList();
    }
}
