package io.fedcat.model.change;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.util.List;

/** Creates a table. Its columns get the ids 1, 2, 3 and so on. */
public record CreateTable(
        TableName table,
        List<ColumnSpec> columns,
        @Omittable List<SourceSpec> sources) implements Change {
    public CreateTable {
        columns = Limits.some("columns", columns, Limits.COLUMNS_PER_TABLE);
        Limits.atMost("sources", sources.size(), Limits.SOURCES_PER_TABLE);
        sources = List.copyOf(sources);
    }

    @Override
    public FormatLevel level() {
        return sources.stream().map(SourceSpec::level).reduce(FormatLevel.OLDEST, FormatLevel::max);
    }
}
