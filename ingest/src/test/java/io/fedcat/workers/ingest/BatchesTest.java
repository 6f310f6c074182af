package io.fedcat.workers.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchesTest {
    @Test
    void aBatchEndsAtANumberOfRowsOrAtTheSizeOfItsValues() {
        assertThat(sizes(60_000, Map.of("id", 1))).containsExactly(50_000, 10_000);
        assertThat(sizes(70, Map.of("text", "x".repeat(1 << 20)))).containsExactly(32, 32, 6);
    }

    private static List<Integer> sizes(int count, Map<String, ?> row) {
        List<Integer> sizes = new ArrayList<>();
        new Batches(Collections.nCopies(count, row).iterator()).forEachRemaining(batch -> sizes.add(batch.size()));
        return sizes;
    }
}
