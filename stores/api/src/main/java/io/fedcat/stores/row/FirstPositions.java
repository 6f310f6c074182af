package io.fedcat.stores.row;

import io.fedcat.model.table.Field;
import io.fedcat.model.table.MarkChain;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where some fields begin in each lane of a log. It unpacks one lane at a time, which is how logs are read. */
final class FirstPositions {
    private final MarkChain marks;
    private final List<Field> fields;

    /** Threads may race to set it, since each goes on with the one that it checked or made. */
    private volatile @Nullable Lane last;

    private static final class Lane {
        final int number;
        final long[] positions;

        Lane(int number, long[] positions) {
            this.number = number;
            this.positions = positions;
        }
    }

    FirstPositions(MarkChain marks, List<Field> fields) {
        this.marks = marks;
        this.fields = fields;
    }

    /** For each field, the first position at which it has values. The array must not be changed. */
    long[] in(int lane) {
        Lane known = last;
        if (known == null || (known.number != lane && !marks.isEmpty())) {
            Map<Integer, Long> byColumn = marks.firstPositions(lane);
            known = new Lane(
                    lane,
                    fields.stream()
                            .mapToLong(field -> byColumn.getOrDefault(field.column(), 0L))
                            .toArray());
            last = known;
        }
        return known.positions;
    }
}
