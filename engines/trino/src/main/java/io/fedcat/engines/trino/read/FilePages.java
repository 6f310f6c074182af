package io.fedcat.engines.trino.read;

import io.airlift.units.DataSize;
import io.fedcat.engines.splits.MaskedFile;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.engines.trino.handles.Failures;
import io.fedcat.engines.trino.handles.SplitHandle;
import io.fedcat.model.schema.Column;
import io.fedcat.stores.Conversion;
import io.trino.memory.context.AggregatedMemoryContext;
import io.trino.parquet.ParquetReaderOptions;
import io.trino.parquet.reader.ParquetReader;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.MemoryContext;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.predicate.TupleDomain;
import io.trino.spi.type.BigintType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.joda.time.DateTimeZone;
import org.jspecify.annotations.Nullable;

/** Reads a file with Trino's own decoder of Parquet, but from the file store's checked bytes. */
final class FilePages implements ConnectorPageSource {
    private static final ParquetReaderOptions OPTIONS = ParquetReaderOptions.builder()
            // Only the footer's length and the magic number. A guess at more would read the last column too.
            .withFooterReadSize(DataSize.ofBytes(8))
            // They hash values as they were written, and a column may have been widened since.
            .withBloomFilter(false)
            .withUseColumnIndex(false)
            .build();

    private final ParquetBytes file;
    private final MaskedFile masked;
    private final ParquetReader decoder;
    private final List<Column> columns;
    private final int[] channels;
    private final Map<Column, Conversion> conversions;
    private boolean finished;

    private FilePages(
            ParquetBytes file, MaskedFile masked, ParquetReader decoder, List<Column> columns, Footer footer) {
        List<Column> stored = List.copyOf(footer.fields().keySet());
        this.conversions = footer.conversions();
        this.file = file;
        this.masked = masked;
        this.decoder = decoder;
        this.columns = columns;
        this.channels = columns.stream().mapToInt(stored::indexOf).toArray();
    }

    static FilePages open(
            ParquetBytes file,
            MaskedFile masked,
            TableScan scan,
            SplitHandle slice,
            TupleDomain<ColumnHandle> wanted,
            MemoryContext memory) {
        try {
            Footer footer = Footer.read(file, scan, OPTIONS);
            ParquetReader decoder = new ParquetReader(
                    Optional.ofNullable(footer.whole().getFileMetaData().getCreatedBy()),
                    footer.decoded(),
                    /* appendRowNumberColumn= */ !masked.dead().isEmpty(),
                    footer.rowGroups(file, slice, wanted, OPTIONS),
                    file,
                    DateTimeZone.UTC,
                    AggregatedMemoryContext.newAggregatedMemoryContext(memory),
                    OPTIONS,
                    failure -> unreadable(file, failure),
                    Optional.empty(),
                    Optional.empty(),
                    Optional.empty());
            return new FilePages(file, masked, decoder, scan.columns(), footer);
        } catch (IOException | RuntimeException e) {
            file.close();
            throw unreadable(file, e);
        }
    }

    @Override
    public @Nullable SourcePage getNextSourcePage() {
        try {
            SourcePage page = decoder.nextPage();
            finished = page == null;
            if (page != null && !masked.dead().isEmpty()) {
                dropDead(page);
                return new PaddedPage(page, columns, channels, conversions);
            }
            return page == null || (page.getChannelCount() == channels.length && conversions.isEmpty())
                    ? page
                    : new PaddedPage(page, columns, channels, conversions);
        } catch (IOException e) {
            throw unreadable(file, e);
        }
    }

    /** A page's rows are consecutive, since no index of pages is used. Its last channel has their numbers. */
    private void dropDead(SourcePage page) {
        Block numbers = page.getBlock(page.getChannelCount() - 1);
        if (numbers.getPositionCount() > 0) {
            masked.liveAmong(BigintType.BIGINT.getLong(numbers, 0), page.getPositionCount())
                    .ifPresent(live -> page.selectPositions(live, 0, live.length));
        }
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public long getCompletedBytes() {
        return file.getReadBytes();
    }

    @Override
    public long getReadTimeNanos() {
        return file.getReadTimeNanos();
    }

    @Override
    public void close() throws IOException {
        decoder.close();
    }

    private static TrinoException unreadable(ParquetBytes file, Exception failure) {
        return failure instanceof TrinoException coded
                ? coded
                : new TrinoException(
                        Failures.FEDCAT_STORE_ERROR,
                        "could not read %s: %s".formatted(file.split(), failure.getMessage()),
                        failure);
    }
}
