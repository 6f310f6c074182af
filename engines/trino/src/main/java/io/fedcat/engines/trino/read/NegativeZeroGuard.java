package io.fedcat.engines.trino.read;

import static io.trino.spi.type.RealType.REAL;

import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.block.ColumnarArray;
import io.trino.spi.block.ColumnarMap;
import io.trino.spi.block.RowBlock;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.SourcePage;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fails a scan that would give Trino a {@code real} of -0.0. Trino 483 tells it from 0.0 in short IN lists, and so in joins,
 * and loses rows. A connector does not learn what the engine will do with a column, so it cannot refuse only those queries.
 */
final class NegativeZeroGuard implements ConnectorPageSource {
    private static final int NEGATIVE_ZERO = Float.floatToRawIntBits(-0.0f);

    private final ConnectorPageSource pages;
    private final List<Column> columns;
    private final int[] realChannels;

    NegativeZeroGuard(ConnectorPageSource pages, List<Column> columns) {
        this.pages = pages;
        this.columns = columns;
        this.realChannels = IntStream.range(0, columns.size())
                .filter(channel -> hasFloats(columns.get(channel).type()))
                .toArray();
    }

    @Override
    public @Nullable SourcePage getNextSourcePage() {
        SourcePage page = pages.getNextSourcePage();
        if (page != null) {
            for (int channel : realChannels) {
                check(page.getBlock(channel), columns.get(channel).type(), columns.get(channel));
            }
        }
        return page;
    }

    private static boolean hasFloats(ColumnType type) {
        return type.kind() == ColumnType.Kind.FLOAT
                || type.children().stream().anyMatch(child -> hasFloats(child.type()));
    }

    private static void check(Block values, ColumnType type, Column column) {
        if (type instanceof NestedType.ListOf list) {
            check(ColumnarArray.toColumnarArray(values).getElementsBlock(), list.element(), column);
        } else if (type instanceof NestedType.MapOf map) {
            check(ColumnarMap.toColumnarMap(values).getValuesBlock(), map.value(), column);
        } else if (type instanceof NestedType.Struct) {
            List<Block> fields = RowBlock.getRowFieldsFromBlock(values);
            for (int i = 0; i < fields.size(); i++) {
                check(fields.get(i), type.children().get(i).type(), column);
            }
        } else if (type.kind() == ColumnType.Kind.FLOAT) {
            checkFloats(values, column);
        }
    }

    private static void checkFloats(Block values, Column column) {
        for (int position = 0; position < values.getPositionCount(); position++) {
            if (!values.isNull(position) && Float.floatToRawIntBits(REAL.getFloat(values, position)) == NEGATIVE_ZERO) {
                throw new TrinoException(
                        StandardErrorCode.NOT_SUPPORTED,
                        ("the float column '%s' has -0.0, whose rows Trino loses in joins and IN lists. Widen it to double. Or, if"
                                        + " no query uses it so, set fedcat.negative-zero=allow")
                                .formatted(column.name()));
            }
        }
    }

    @Override
    public boolean isFinished() {
        return pages.isFinished();
    }

    @Override
    public long getCompletedBytes() {
        return pages.getCompletedBytes();
    }

    @Override
    public long getReadTimeNanos() {
        return pages.getReadTimeNanos();
    }

    @Override
    public void close() throws IOException {
        pages.close();
    }
}
