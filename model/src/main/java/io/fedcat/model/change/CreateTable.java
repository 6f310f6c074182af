package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a table. Its columns get the ids 1, 2, 3 and so on.
 *
 * @param upsert absent unless it is to be keyed
 */
public record CreateTable(
        TableName table,
        List<ColumnSpec> columns,
        @Omittable List<SourceSpec> sources,
        @Omittable @Nullable UpsertSpec upsert)
        implements Change {
    public CreateTable {
        columns = Limits.some("columns", columns, Limits.COLUMNS_PER_TABLE);
        Limits.atMost("sources", sources.size(), Limits.SOURCES_PER_TABLE);
        sources = List.copyOf(sources);
    }

    public CreateTable(TableName table, List<ColumnSpec> columns, List<SourceSpec> sources) {
        this(table, columns, sources, null);
    }

    @Override
    public FormatLevel level() {
        return Stream.concat(
                        sources.stream().map(SourceSpec::level),
                        columns.stream().map(column -> column.type().level()))
                .reduce(upsert == null ? FormatLevel.OLDEST : FormatLevel.LEVEL_12, FormatLevel::max);
    }
}
