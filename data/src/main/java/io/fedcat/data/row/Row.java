package io.fedcat.data.row;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One row of a table.
 *
 * @param position in the lane that holds it now; for a row of a file, its number in that file
 * @param values one for each column of a {@link Projection}; see {@link Values}. The list is not copied, because a
 *     mover makes hundreds of thousands of rows a second. It must not be changed.
 */
public record Row(Origin origin, long position, List<@Nullable Object> values) {
    public static Row of(Origin origin, long position, @Nullable Object... values) {
        return new Row(origin, position, Collections.unmodifiableList(Arrays.asList(values)));
    }

    public @Nullable Object get(int index) {
        return values.get(index);
    }

    /** This row as it is handed into a row-store lane. */
    public Row at(long newPosition) {
        return new Row(origin, newPosition, values);
    }

    /** This row as it is corrected. */
    public Row with(List<@Nullable Object> newValues) {
        return of(origin, position, newValues.toArray());
    }
}
