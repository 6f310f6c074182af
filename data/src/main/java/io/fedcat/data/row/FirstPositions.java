package io.fedcat.data.row;

import io.fedcat.model.table.Field;
import io.fedcat.model.table.MarkChain;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where some fields begin in each lane of a log. It unpacks one lane at a time, which is how logs are read. */
final class FirstPositions {
    private final MarkChain marks;
    private final List<Field> fields;

    /** A few, since threads read different lanes at once. They may race to set one, and each goes on with the one that it checked or made. */
    private final @Nullable Lane[] recent;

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
        this.recent = new Lane[marks.isEmpty() ? 1 : 256];
    }

    /** For each field, the first position at which it has values. The array must not be changed. */
    long[] in(int lane) {
        int place = lane & (recent.length - 1);
        Lane known = recent[place];
        if (known == null || (known.number != lane && recent.length > 1)) {
            Map<Integer, Long> byColumn = marks.firstPositions(lane);
            known = new Lane(
                    lane,
                    fields.stream()
                            .mapToLong(field -> byColumn.getOrDefault(field.column(), 0L))
                            .toArray());
            recent[place] = known;
        }
        return known.positions;
    }
}
