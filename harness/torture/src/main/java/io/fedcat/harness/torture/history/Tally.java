package io.fedcat.harness.torture.history;

import java.util.Arrays;
import java.util.List;

/**
 * A digest of rows that does not depend on their order.
 *
 * @param sums for each column, in the schema's order, the sum of a hash of each row's key and value
 */
public record Tally(long rows, List<Long> sums) {
    /** Takes rows in, one at a time. */
    public static final class Counter {
        private final long[] sums;
        private long rows;

        public Counter(int columns) {
            sums = new long[columns];
        }

        /** @param values numbers or nulls, of which the first is the key */
        public void add(List<?> values) {
            long id = ((Number) values.get(0)).longValue();
            for (int i = 0; i < sums.length; i++) {
                sums[i] += values.get(i) instanceof Number value ? Cargo.mix(id, value.longValue()) : 0;
            }
            rows++;
        }

        public Tally tally() {
            return new Tally(rows, Arrays.stream(sums).boxed().toList());
        }
    }
}
