package io.fedcat.engines.trino.read;

import io.fedcat.engines.trino.handles.TrinoTypes;
import io.fedcat.model.schema.Column;
import io.fedcat.stores.Conversion;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.connector.SourcePage;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** A page of a file, with nulls for the columns that were added after it was written, and with its conversions. The others are still read lazily. */
final class PaddedPage implements SourcePage {
    private final SourcePage stored;
    private final List<Column> columns;
    private final int[] channels;
    private final Map<Column, Conversion> conversions;

    /** @param channels where each column is in {@code stored}, or -1 */
    PaddedPage(SourcePage stored, List<Column> columns, int[] channels, Map<Column, Conversion> conversions) {
        this.conversions = conversions;
        this.stored = stored;
        this.columns = columns;
        this.channels = channels;
    }

    @Override
    public Block getBlock(int channel) {
        Conversion conversion = conversions.get(columns.get(channel));
        if (conversion != null) {
            return ConvertedBlocks.of(
                    stored.getBlock(channels[channel]),
                    conversion,
                    columns.get(channel).type());
        }
        return channels[channel] < 0
                ? RunLengthEncodedBlock.create(
                        TrinoTypes.of(columns.get(channel).type()), null, getPositionCount())
                : stored.getBlock(channels[channel]);
    }

    @Override
    public Page getPage() {
        return getColumns(IntStream.range(0, channels.length).toArray());
    }

    @Override
    public int getChannelCount() {
        return channels.length;
    }

    @Override
    public int getPositionCount() {
        return stored.getPositionCount();
    }

    @Override
    public void selectPositions(int[] positions, int offset, int size) {
        stored.selectPositions(positions, offset, size);
    }

    @Override
    public long getSizeInBytes() {
        return stored.getSizeInBytes();
    }

    @Override
    public long getRetainedSizeInBytes() {
        return stored.getRetainedSizeInBytes();
    }

    @Override
    public void retainedBytesForEachPart(ObjLongConsumer<Object> consumer) {
        stored.retainedBytesForEachPart(consumer);
    }
}
