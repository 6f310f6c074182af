package io.fedcat.model.schema;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Omittable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How a table's rows are arranged in its files, so that filters can skip most of them by their bounds. No answer depends on it.
 *
 * @param partitionBy rows that differ in one of these go into different files, unless they are few
 * @param sortBy the ids of the columns that order the rows of a partition, the most significant first
 */
public record RowLayout(
        @Omittable List<Partition> partitionBy, @Omittable List<Integer> sortBy) {
    public static final int MOST_COLUMNS = 8;

    private static final List<Transform> TRANSFORMS = List.of(Transform.values());

    /** All but the first take a date or a timestamp, in UTC. */
    public enum Transform {
        IDENTITY,
        HOUR,
        DAY,
        MONTH,
        YEAR;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** @param column its id */
    public record Partition(int column, Transform transform) {}

    public RowLayout {
        partitionBy = List.copyOf(partitionBy);
        sortBy = List.copyOf(sortBy);
    }

    /** What is left of it for a table with these columns, if anything is. */
    public @Nullable RowLayout within(List<Column> columns) {
        Set<Integer> ids = columns.stream().map(Column::id).collect(Collectors.toSet());
        return of(
                partitionBy.stream().filter(part -> ids.contains(part.column())).toList(),
                sortBy.stream().filter(ids::contains).toList());
    }

    /** Null if both are empty. */
    public static @Nullable RowLayout of(List<Partition> partitionBy, List<Integer> sortBy) {
        return partitionBy.isEmpty() && sortBy.isEmpty() ? null : new RowLayout(partitionBy, sortBy);
    }

    public boolean uses(Column column) {
        return sortBy.contains(column.id()) || partitionBy.stream().anyMatch(part -> part.column() == column.id());
    }

    public void write(ByteWriter out) {
        out.number(partitionBy.size());
        partitionBy.forEach(part -> out.number(part.column()).number(TRANSFORMS.indexOf(part.transform())));
        out.number(sortBy.size());
        sortBy.forEach(out::number);
    }

    public static RowLayout read(ByteReader in) {
        List<Partition> partitionBy = new ArrayList<>();
        for (int left = in.upTo(MOST_COLUMNS); left > 0; left--) {
            partitionBy.add(new Partition(in.upTo(Integer.MAX_VALUE), TRANSFORMS.get(in.upTo(TRANSFORMS.size() - 1))));
        }
        List<Integer> sortBy = new ArrayList<>();
        for (int left = in.upTo(MOST_COLUMNS); left > 0; left--) {
            sortBy.add(in.upTo(Integer.MAX_VALUE));
        }
        return new RowLayout(partitionBy, sortBy);
    }
}
