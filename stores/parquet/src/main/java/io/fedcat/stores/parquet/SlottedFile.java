package io.fedcat.stores.parquet;

import io.fedcat.data.file.Seal;
import io.fedcat.stores.dead.LiveCopy;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** A finished {@link LiveCopy}. A slot's chunk is one uncompressed page of bits without statistics, so the footer fits any marks. */
record SlottedFile(Path path, List<Group> groups, Seal seal, Seal wholeSeal) implements LiveCopy {
    /** The room for the slots of one row group. A reader fails on a slot that has never been filled. */
    record Group(long start, int rows) {
        long startOf(int slot) {
            return start + (long) slot * (header().length + bytesOfBits());
        }

        List<ColumnMetaData> chunks() {
            long bytes = startOf(1) - start;
            return IntStream.range(0, SLOTS)
                    .mapToObj(slot -> new ColumnMetaData(
                            Type.BOOLEAN,
                            List.of(Encoding.PLAIN),
                            List.of(nameOf(slot)),
                            CompressionCodec.UNCOMPRESSED,
                            rows,
                            bytes,
                            bytes,
                            start + slot * bytes))
                    .toList();
        }

        private byte[] pageOf(BitSet marks) {
            byte[] header = header();
            byte[] page = Arrays.copyOf(header, header.length + bytesOfBits());
            byte[] bits = marks.toByteArray();
            System.arraycopy(bits, 0, page, header.length, bits.length);
            return page;
        }

        private int bytesOfBits() {
            return (rows + Byte.SIZE - 1) / Byte.SIZE;
        }

        private byte[] header() {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try {
                Util.writePageHeader(
                        new PageHeader(PageType.DATA_PAGE, bytesOfBits(), bytesOfBits())
                                .setData_page_header(
                                        new DataPageHeader(rows, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
                        bytes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return bytes.toByteArray();
        }
    }

    static List<SchemaElement> elements() {
        return IntStream.range(0, SLOTS)
                .mapToObj(slot -> new SchemaElement(nameOf(slot))
                        .setType(Type.BOOLEAN)
                        .setRepetition_type(FieldRepetitionType.REQUIRED)
                        .setField_id(LiveCopy.fieldOf(slot)))
                .toList();
    }

    @Override
    public Seal mark(int slot, RoaringBitmap dead) throws IOException {
        BitSet marks = BitSetUtil.bitsetOf(dead);
        List<Seal.Stretch> pages = new ArrayList<>();
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            int first = 0;
            for (Group group : groups) {
                byte[] page = group.pageOf(marks.get(first, first + group.rows()));
                long start = group.startOf(slot);
                file.seek(start);
                file.write(page);
                pages.add(Seals.stretchOf(start, page));
                first += group.rows();
            }
        }
        return new Seal(seal.fileBytes(), pages);
    }

    private static String nameOf(int slot) {
        return "dead-" + slot;
    }
}
