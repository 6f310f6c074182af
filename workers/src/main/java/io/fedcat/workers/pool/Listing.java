package io.fedcat.workers.pool;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.Limits;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * The tables that match a pool's patterns.
 *
 * @param longestWait for one page
 */
record Listing(Map<TableName, TableList.Entry> tables, Set<TableList.Dropped> dropped, Duration longestWait) {
    /** @param meanwhile is given the tables of each page that is not the last, and returns them as they are afterwards */
    static Listing read(
            FedcatClient client, List<TablePattern> patterns, UnaryOperator<List<TableList.Entry>> meanwhile) {
        Set<TableList.Dropped> dropped = new HashSet<>();
        Map<TableName, TableList.Entry> tables = new HashMap<>();
        long longestNanos = 0;
        for (TablePattern pattern : patterns) {
            TableName after = null;
            TableList page;
            do {
                long askedAtNanos = System.nanoTime();
                page = await(client.tables(pattern.namespace(), after, Limits.PAGE_SIZE));
                longestNanos = Math.max(longestNanos, System.nanoTime() - askedAtNanos);
                List<TableList.Entry> matching = page.tables().stream()
                        .filter(table -> pattern.matches(table.name()))
                        .toList();
                (page.more() ? meanwhile.apply(matching) : matching).forEach(table -> tables.put(table.name(), table));
                if (!page.tables().isEmpty()) {
                    after = page.tables().get(page.tables().size() - 1).name();
                }
            } while (page.more());
            page.dropped().stream()
                    .filter(table -> pattern.matches(table.name()))
                    .forEach(dropped::add);
        }
        return new Listing(tables, dropped, Duration.ofNanos(longestNanos));
    }
}
