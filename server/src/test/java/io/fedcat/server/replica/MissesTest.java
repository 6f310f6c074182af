package io.fedcat.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MissesTest {
    private static final TableName HONEST = TableName.parse("a.honest");

    private final Misses misses = new Misses();

    @Test
    void aFloodOfMissesNeitherDelaysNorDisplacesAnotherPrincipals() {
        misses.add("eve", names(100_000));
        misses.add("ana", List.of(HONEST));

        assertThat(misses.take(table -> true).subList(0, 2)).contains(HONEST);
    }

    @Test
    void everyMissThatIsStillNeededIsTakenOnceAndInOrder() {
        List<TableName> names = names(300);
        misses.add("ana", List.of(HONEST));
        misses.add("ana", names);

        assertThat(misses.take(table -> !table.equals(HONEST))).isEqualTo(names.subList(0, 256));
        assertThat(misses.take(table -> true)).isEqualTo(names.subList(256, 300));
        assertThat(misses.take(table -> true)).isEmpty();
    }

    private static List<TableName> names(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> new TableName("a", "t" + i))
                .toList();
    }
}
