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
 * @param partitionBy and {@code sortBy} are those of a {@link LayoutSpec}
 */
public record CreateTable(
        TableName table,
        List<ColumnSpec> columns,
        @Omittable List<SourceSpec> sources,
        @Omittable @Nullable UpsertSpec upsert,
        @Omittable List<String> partitionBy,
        @Omittable List<String> sortBy)
        implements Change {
    public CreateTable {
        columns = Limits.some("columns", columns, Limits.COLUMNS_PER_TABLE);
        Limits.atMost("sources", sources.size(), Limits.SOURCES_PER_TABLE);
        sources = List.copyOf(sources);
        LayoutSpec checked = new LayoutSpec(partitionBy, sortBy);
        partitionBy = checked.partitionBy();
        sortBy = checked.sortBy();
    }

    public CreateTable(
            TableName table, List<ColumnSpec> columns, List<SourceSpec> sources, @Nullable UpsertSpec upsert) {
        this(table, columns, sources, upsert, List.of(), List.of());
    }

    public CreateTable(TableName table, List<ColumnSpec> columns, List<SourceSpec> sources) {
        this(table, columns, sources, null);
    }

    @Override
    public FormatLevel level() {
        FormatLevel ofKeys = upsert == null ? FormatLevel.OLDEST : upsert.level();
        FormatLevel ofLayout = partitionBy.isEmpty() && sortBy.isEmpty() ? FormatLevel.OLDEST : FormatLevel.LEVEL_13;
        return Stream.concat(
                        sources.stream().map(SourceSpec::level),
                        columns.stream().map(column -> column.type().level()))
                .reduce(ofKeys.max(ofLayout), FormatLevel::max);
    }

    @Override
    public FormatLevel levelOfTexts() {
        return sources.stream().map(SourceSpec::levelOfTexts).reduce(FormatLevel.OLDEST, FormatLevel::max);
    }
}
