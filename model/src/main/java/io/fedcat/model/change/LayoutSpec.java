package io.fedcat.model.change;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.schema.RowLayout.Partition;
import io.fedcat.model.schema.RowLayout.Transform;
import io.fedcat.model.schema.Schema;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RowLayout} as a definition has it.
 *
 * @param partitionBy each the name of a column, or as in {@code day(ts)}
 * @param sortBy the names of columns
 */
public record LayoutSpec(List<String> partitionBy, List<String> sortBy) {
    private static final Pattern PARTITION =
            Pattern.compile("(\\w+)|(hour|day|month|year)s?\\( *(\\w+) *\\)", Pattern.CASE_INSENSITIVE);

    public LayoutSpec {
        Limits.atMost("entries in partition_by", partitionBy.size(), RowLayout.MOST_COLUMNS);
        Limits.atMost("columns in sort_by", sortBy.size(), RowLayout.MOST_COLUMNS);
        partitionBy = List.copyOf(partitionBy);
        sortBy = List.copyOf(sortBy);
        partitionBy.forEach(LayoutSpec::parsed);
        sortBy.forEach(column -> Limits.identifier("in sort_by a column name", column));
    }

    public static LayoutSpec of(Schema schema) {
        RowLayout layout = Objects.requireNonNullElse(schema.layout(), new RowLayout(List.of(), List.of()));
        Map<Integer, String> names =
                schema.columns().stream().filter(layout::uses).collect(Collectors.toMap(Column::id, Column::name));
        return new LayoutSpec(
                layout.partitionBy().stream()
                        .map(part -> (part.transform() == Transform.IDENTITY ? "%s" : part.transform() + "(%s)")
                                .formatted(names.get(part.column())))
                        .toList(),
                layout.sortBy().stream()
                        .map(id -> requireNonNull(names.get(id)))
                        .toList());
    }

    /**
     * Null if it names nothing.
     *
     * @throws io.fedcat.model.error.CatalogException if it names a column that the schema lacks, or one of the wrong type
     */
    public @Nullable RowLayout in(Schema schema) {
        return RowLayout.of(
                partitionBy.stream()
                        .map(text -> partitionOf(parsed(text), schema))
                        .distinct()
                        .toList(),
                sortBy.stream()
                        .map(name -> idOf(schema.column(name), Transform.IDENTITY))
                        .distinct()
                        .toList());
    }

    private static Matcher parsed(String text) {
        Matcher parts = PARTITION.matcher(Limits.text("an entry of partition_by", text));
        if (!parts.matches()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected in partition_by a column, or hour(), day(), month() or year() of one; found '%s'. For a column of many values, use sort_by",
                    text);
        }
        return parts;
    }

    private static Partition partitionOf(Matcher parts, Schema schema) {
        Transform transform = parts.group(2) == null
                ? Transform.IDENTITY
                : Transform.valueOf(parts.group(2).toUpperCase(Locale.ROOT));
        return new Partition(idOf(schema.column(parts.group(parts.group(2) == null ? 1 : 3)), transform), transform);
    }

    private static int idOf(Column column, Transform transform) {
        boolean fits = switch (column.type().kind()) {
            case TIMESTAMP, TIMESTAMPTZ -> true;
            case DATE -> transform != Transform.HOUR;
            case INT, LONG, DECIMAL, TIME, STRING -> transform == Transform.IDENTITY;
            // Files have no bounds for these.
            case BOOLEAN, FLOAT, DOUBLE, UUID, BINARY, NESTED -> false;
        };
        if (!fits) {
            throw ErrorCode.BAD_SCHEMA.exception(
                    "expected %s; found '%s', of the type %s",
                    transform == Transform.IDENTITY
                            ? "to arrange rows by whole numbers, decimals, dates, times or strings"
                            : "a timestamp%s in %s()"
                                    .formatted(transform == Transform.HOUR ? "" : " or a date", transform),
                    column.name(),
                    column.type());
        }
        return column.id();
    }
}
