package io.fedcat.workers.pool;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.table.TableName;
import io.fedcat.workers.pool.KnownTable.Activity;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BalancerTest {
    private final Map<TableName, String> holders = new HashMap<>();
    private final Map<TableName, Activity> activities = new HashMap<>();

    @Test
    void poolsThatJoinOneByOneEndWithEqualSharesAndThenTakeNothing() {
        give("a", 101, Activity.IDLE);
        List<String> pools = new ArrayList<>();
        for (String joining : List.of("a", "b", "c", "d")) {
            pools.add(0, joining);
            pools.forEach(this::balance);
        }

        assertThat(pools).allSatisfy(pool -> {
            assertThat(Collections.frequency(holders.values(), pool)).isBetween(25, 26);
            assertThat(balance(pool)).isEmpty();
        });
    }

    @Test
    void equalNumbersOfTablesAreNotEqualLoads() {
        give("a", 40, Activity.BUSY);
        give("a", 20, Activity.LIVE);
        give("b", 60, Activity.IDLE);

        List.of("b", "a").forEach(this::balance);

        assertThat(List.of("a", "b")).allSatisfy(pool -> {
            assertThat(List.of(Activity.values()))
                    .map(activity -> count(pool, activity))
                    .containsExactly(20L, 10L, 30L);
            assertThat(balance(pool)).isEmpty();
        });
    }

    @Test
    void aSmallDifferenceMovesNothing() {
        give("a", 1080, Activity.BUSY);
        give("b", 1000, Activity.BUSY);

        assertThat(balance("b")).isEmpty();
    }

    private void give(String pool, int tables, Activity activity) {
        for (int i = 0; i < tables; i++) {
            TableName name = new TableName("a", "t" + holders.size());
            holders.put(name, pool);
            activities.put(name, activity);
        }
    }

    private List<TableName> balance(String pool) {
        List<TableName> taken = Balancer.toTake(
                pool,
                activities.entrySet().stream()
                        .map(table -> new Balancer.Placed(
                                table.getKey(), holders.getOrDefault(table.getKey(), ""), table.getValue()))
                        .toList());
        taken.forEach(table -> holders.put(table, pool));
        return taken;
    }

    private long count(String pool, Activity activity) {
        return holders.keySet().stream()
                .filter(table -> pool.equals(holders.get(table)) && activities.get(table) == activity)
                .count();
    }
}
