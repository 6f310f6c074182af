package io.fedcat.stores.parquet;

import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BytesColumn;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.model.schema.ColumnType;
import java.util.Arrays;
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
    private long[] repetitions = {};

    /** How many levels the page and the chunk have so far. A field at the top has one for each row. */
    private int levelsInPage;

    private int levelsInChunk;

    /** @param batches with at least one row together */
    EncodedChunk encode(Leaf leaf, List<Batch> batches, boolean readable) {
        List<LeafValues> parts =
                batches.stream().map(batch -> LeafValues.of(leaf, batch)).toList();
        int size = parts.stream().mapToInt(LeafValues::size).sum();
        if (numbers.length < size) {
            numbers = new long[size];
            codes = new long[size];
        }
        pages.begin(readable);
        levelsInChunk = 0;
        return BatchColumn.holdsNumbers(leaf.field().type()) ? encodeNumbers(leaf, parts) : encodeBytes(leaf, parts);
    }

    @Override
    public void close() {
        pages.close();
    }

    private EncodedChunk encodeNumbers(Leaf leaf, List<LeafValues> parts) {
        int count = 0;
        for (LeafValues part : parts) {
            count = ((NumberColumn) part.values()).copyPresent(part.size(), numbers, count);
        }
        beginPage(parts, count);
        Statistics statistics = new Statistics().setNull_count(levelsInChunk - count);
        pages.addData(page, levelsInPage, count == 0 ? Encoding.PLAIN : putNumbers(leaf.field(), count, statistics));
        return pages.finish(leaf, levelsInChunk, statistics, MisreadValues.isAmong(numbers, count, leaf.field()));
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

    private EncodedChunk encodeBytes(Leaf leaf, List<LeafValues> parts) {
        FileField field = leaf.field();
        int count = presentIn(parts);
        int fixedLength = ParquetTypes.elementOf(field).getType_length();
        ChunkBounds bounds = new ChunkBounds(field);
        if (count > 0 && findCodesOfBytes(parts, count, fixedLength)) {
            beginPage(parts, count);
            pages.addData(page, levelsInPage, putCodes(dictionary.pageOfBytes(), count));
            for (int code = 0; code < dictionary.size(); code++) {
                bounds.include(dictionary.pageOfBytes().array(), dictionary.startOf(code), dictionary.endOf(code));
            }
        } else {
            for (int from = 0, to = 0; from < parts.size(); from = to) {
                for (long bytes = 0; to < parts.size() && bytes < PAGE_BYTES; to++) {
                    bytes += ((BytesColumn) parts.get(to).values())
                            .offset(parts.get(to).size());
                }
                addPlainPage(parts.subList(from, to), fixedLength, bounds);
            }
        }
        Statistics statistics = new Statistics().setNull_count(levelsInChunk - count);
        if (IcebergTypes.hasRange(field.type())) {
            bounds.addTo(statistics);
        }
        return pages.finish(leaf, levelsInChunk, statistics, false);
    }

    private boolean findCodesOfBytes(List<LeafValues> parts, int count, int fixedLength) {
        dictionary.reset(count);
        int next = 0;
        for (LeafValues part : parts) {
            BytesColumn values = (BytesColumn) part.values();
            for (int row = 0; row < part.size(); row++) {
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

    private void addPlainPage(List<LeafValues> parts, int fixedLength, ChunkBounds bounds) {
        beginPage(parts, presentIn(parts));
        for (LeafValues part : parts) {
            BytesColumn values = (BytesColumn) part.values();
            for (int row = 0; row < part.size(); row++) {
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
        pages.addData(page, levelsInPage, Encoding.PLAIN);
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

    /** A page begins with its levels: those of repetition if it lies in a list or a map, and then those of definition. */
    private void beginPage(List<LeafValues> parts, int present) {
        Leaf leaf = parts.get(0).leaf();
        page.cutTo(0);
        if (!leaf.isInner()
                && present == parts.stream().mapToInt(LeafValues::rows).sum()) {
            levelsInPage = present;
            page.putInt(0);
            page.putRun(1, present, 1);
            page.setInt(0, page.size() - Integer.BYTES);
        } else {
            levelsInPage = 0;
            parts.forEach(part -> part.listLevels(this::addLevels));
            putLevels(repetitions, leaf.maxRepetition());
            putLevels(levels, leaf.maxDefinition());
        }
        levelsInChunk += levelsInPage;
    }

    private void addLevels(int repetition, int definition) {
        if (levelsInPage == levels.length) {
            levels = Arrays.copyOf(levels, Math.max(Batch.MAX_ROWS, 2 * levels.length));
            repetitions = Arrays.copyOf(repetitions, levels.length);
        }
        repetitions[levelsInPage] = repetition;
        levels[levelsInPage++] = definition;
    }

    /** They follow their length. */
    private void putLevels(long[] all, int most) {
        if (most > 0) {
            int start = page.size();
            page.putInt(0);
            page.putHybrid(all, levelsInPage, PageBuffer.widthOf(most));
            page.setInt(start, page.size() - start - Integer.BYTES);
        }
    }

    private static int presentIn(List<LeafValues> parts) {
        return parts.stream().mapToInt(LeafValues::present).sum();
    }
}
