package io.fedcat.workers.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalancerTest {
    @Test
    void poolsThatJoinOneByOneEndWithEqualSharesAndThenTakeNothing() {
        Map<TableName, String> holders = new HashMap<>();
        List<String> pools = new ArrayList<>();
        for (String joining : List.of("a", "b", "c", "d")) {
            pools.add(0, joining);
            for (String pool : pools) {
                Balancer.toClaim(pool, listing(holders)).forEach(table -> holders.put(table.name(), pool));
            }
        }

        assertThat(pools).allSatisfy(pool -> {
            assertThat(Collections.frequency(holders.values(), pool)).isBetween(25, 26);
            assertThat(Balancer.toClaim(pool, listing(holders))).isEmpty();
        });
    }

    private static List<TableList.Entry> listing(Map<TableName, String> holders) {
        return IntStream.range(0, 101)
                .mapToObj(i -> new TableName("a", "t" + i))
                .map(name -> new TableList.Entry(name, 1, 1, 1, 1, 1, holders.get(name)))
                .toList();
    }
}
