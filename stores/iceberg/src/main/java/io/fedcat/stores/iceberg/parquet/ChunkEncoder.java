package io.fedcat.stores.iceberg.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.row.Batch;
import io.fedcat.stores.row.BatchColumn;
import io.fedcat.stores.row.BytesColumn;
import io.fedcat.stores.row.NumberColumn;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.Statistics;

/**
 * Encodes the columns of batches as column chunks, with data pages of version 1. A column of few different values gets a
 * dictionary, whole numbers are kept as differences if that saves a quarter, and all else is plain. See journal/decisions/log-to-parquet.md.
 */
final class ChunkEncoder implements AutoCloseable {
    /** A page of byte arrays ends with the batch that passes this. Any other chunk is one page. */
    private static final int PAGE_BYTES = 1 << 20;

    private final ChunkPages pages = new ChunkPages();
    private final PageBuffer page = new PageBuffer();
    private final ChunkDictionary dictionary = new ChunkDictionary();

    /** The numbers that are not null. */
    private long[] numbers = {};

    private long[] codes = {};
    private long[] levels = {};

    /** @param batches with at least one row together */
    EncodedChunk encode(FileField field, List<Batch> batches, int column, boolean readable) {
        int rows = batches.stream().mapToInt(Batch::size).sum();
        if (numbers.length < rows) {
            numbers = new long[rows];
            codes = new long[rows];
            levels = new long[rows];
        }
        pages.begin(readable);
        return BatchColumn.holdsNumbers(field.type())
                ? encodeNumbers(field, batches, column, rows)
                : encodeBytes(field, batches, column, rows);
    }

    @Override
    public void close() {
        pages.close();
    }

    private EncodedChunk encodeNumbers(FileField field, List<Batch> batches, int column, int rows) {
        int count = 0;
        for (Batch batch : batches) {
            count = ((NumberColumn) batch.column(column)).copyPresent(batch.size(), numbers, count);
        }
        beginPage(batches, column, rows, count);
        Statistics statistics = new Statistics().setNull_count(rows - count);
        pages.addData(page, rows, count == 0 ? Encoding.PLAIN : putNumbers(field, count, statistics));
        return pages.finish(field, rows, statistics, MisreadValues.isAmong(numbers, count, field));
    }

    private Encoding putNumbers(FileField field, int count, Statistics statistics) {
        if (field.type().kind() == ColumnType.Kind.BOOLEAN) {
            page.putBits(numbers, count);
            return Encoding.PLAIN;
        }
        int bytesEach = ParquetTypes.bytesEach(ParquetTypes.elementOf(field));
        boolean allowsDeltas = false;
        if (IcebergTypes.hasRange(field.type())) {
            LongSummaryStatistics range = rangeOf(count);
            ChunkBounds.addTo(statistics, range.getMin(), range.getMax(), bytesEach);
            // No difference overflows then, which not all readers would get right.
            allowsDeltas = PageBuffer.widthOf(range.getMax() - range.getMin())
                    < Math.min(PageBuffer.MAX_WIDTH, Byte.SIZE * bytesEach - 1);
        }
        if (findCodesOfNumbers(count)) {
            return putCodes(dictionary.pageOfNumbers(bytesEach), count);
        }
        int start = page.size();
        if (allowsDeltas) {
            page.putDeltas(numbers, count);
            if (page.size() - start <= count * bytesEach / 4 * 3) {
                return Encoding.DELTA_BINARY_PACKED;
            }
            page.cutTo(start);
        }
        page.putPlain(numbers, count, bytesEach);
        return Encoding.PLAIN;
    }

    private LongSummaryStatistics rangeOf(int count) {
        long least = Long.MAX_VALUE;
        long most = Long.MIN_VALUE;
        for (int i = 0; i < count; i++) {
            least = Math.min(least, numbers[i]);
            most = Math.max(most, numbers[i]);
        }
        return new LongSummaryStatistics(count, least, most, 0);
    }

    private boolean findCodesOfNumbers(int count) {
        dictionary.reset(count);
        for (int i = 0; i < count; i++) {
            codes[i] = dictionary.codeOf(numbers[i]);
            if (codes[i] == ChunkDictionary.FULL) {
                return false;
            }
        }
        return true;
    }

    private EncodedChunk encodeBytes(FileField field, List<Batch> batches, int column, int rows) {
        int count = presentIn(batches, column);
        int fixedLength = ParquetTypes.elementOf(field).getType_length();
        ChunkBounds bounds = new ChunkBounds(field);
        if (count > 0 && findCodesOfBytes(batches, column, count, fixedLength)) {
            beginPage(batches, column, rows, count);
            pages.addData(page, rows, putCodes(dictionary.pageOfBytes(), count));
            for (int code = 0; code < dictionary.size(); code++) {
                bounds.include(dictionary.pageOfBytes().array(), dictionary.startOf(code), dictionary.endOf(code));
            }
        } else {
            for (int from = 0, to = 0; from < batches.size(); from = to) {
                for (long bytes = 0; to < batches.size() && bytes < PAGE_BYTES; to++) {
                    bytes += ((BytesColumn) batches.get(to).column(column))
                            .offset(batches.get(to).size());
                }
                addPlainPage(batches.subList(from, to), column, fixedLength, bounds);
            }
        }
        Statistics statistics = new Statistics().setNull_count(rows - count);
        if (IcebergTypes.hasRange(field.type())) {
            bounds.addTo(statistics);
        }
        return pages.finish(field, rows, statistics, false);
    }

    private boolean findCodesOfBytes(List<Batch> batches, int column, int count, int fixedLength) {
        dictionary.reset(count);
        int next = 0;
        for (Batch batch : batches) {
            BytesColumn values = (BytesColumn) batch.column(column);
            for (int row = 0; row < batch.size(); row++) {
                if (!values.isNull(row)) {
                    int code = dictionary.codeOf(
                            values.data(), startOf(values, row, fixedLength), values.offset(row + 1), fixedLength == 0);
                    if (code == ChunkDictionary.FULL) {
                        return false;
                    }
                    codes[next++] = code;
                }
            }
        }
        return true;
    }

    private void addPlainPage(List<Batch> batches, int column, int fixedLength, ChunkBounds bounds) {
        int rows = batches.stream().mapToInt(Batch::size).sum();
        beginPage(batches, column, rows, presentIn(batches, column));
        for (Batch batch : batches) {
            BytesColumn values = (BytesColumn) batch.column(column);
            for (int row = 0; row < batch.size(); row++) {
                if (!values.isNull(row)) {
                    int start = startOf(values, row, fixedLength);
                    int end = values.offset(row + 1);
                    if (fixedLength == 0) {
                        page.putInt(end - start);
                    }
                    page.put(values.data(), start, end - start);
                    bounds.include(values.data(), start, end);
                }
            }
        }
        pages.addData(page, rows, Encoding.PLAIN);
    }

    /** Parquet gives a decimal only as many bytes as its precision needs. */
    private static int startOf(BytesColumn values, int row, int fixedLength) {
        return fixedLength == 0 ? values.offset(row) : values.offset(row + 1) - fixedLength;
    }

    private Encoding putCodes(PageBuffer entries, int count) {
        pages.addDictionary(entries, dictionary.size());
        int width = Math.max(1, PageBuffer.widthOf(dictionary.size() - 1L));
        page.putByte(width);
        page.putHybrid(codes, count, width);
        return Encoding.RLE_DICTIONARY;
    }

    /** A page begins with the length of its definition levels, and those levels. */
    private void beginPage(List<Batch> batches, int column, int rows, int present) {
        page.cutTo(0);
        page.putInt(0);
        if (present == rows) {
            page.putRun(1, rows, 1);
        } else {
            int next = 0;
            for (Batch batch : batches) {
                BatchColumn values = batch.column(column);
                for (int row = 0; row < batch.size(); row++) {
                    levels[next++] = values.isNull(row) ? 0 : 1;
                }
            }
            page.putHybrid(levels, rows, 1);
        }
        page.setInt(0, page.size() - Integer.BYTES);
    }

    private static int presentIn(List<Batch> batches, int column) {
        int present = 0;
        for (Batch batch : batches) {
            BatchColumn values = batch.column(column);
            for (int row = 0; row < batch.size(); row++) {
                present += values.isNull(row) ? 0 : 1;
            }
        }
        return present;
    }
}
