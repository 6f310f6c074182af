package io.fedcat.workers.pool;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.Limits;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One pass over the tables that match a pool's patterns. It goes a few pages at a time, so that the pool works on meanwhile. */
final class Listing {
    private static final Duration AT_A_TIME = Duration.ofMillis(100);

    private final FedcatClient client;
    private final List<TablePattern> patterns;
    private final long changedAfter;
    private final Set<TableList.Dropped> dropped = new HashSet<>();
    private int pattern;
    private int tables;
    private @Nullable TableName after;
    private long version = Long.MAX_VALUE;
    private long workedNanos;

    /** @param changedAfter 0 for all tables */
    Listing(FedcatClient client, List<TablePattern> patterns, long changedAfter) {
        this.client = client;
        this.patterns = patterns;
        this.changedAfter = changedAfter;
    }

    /** Returns whether it has ended. It can go on after a failure. */
    boolean goOn(Consumer<TableList.Entry> visitor) {
        long beganNanos = System.nanoTime();
        while (pattern < patterns.size() && System.nanoTime() - beganNanos < AT_A_TIME.toNanos()) {
            readPage(patterns.get(pattern), visitor);
        }
        workedNanos += System.nanoTime() - beganNanos;
        return pattern == patterns.size();
    }

    /** That of its first page. Whatever has changed since may be missing from it. */
    long version() {
        return version;
    }

    Set<TableList.Dropped> dropped() {
        return dropped;
    }

    /** How many it has read, whether they match or not. */
    int tables() {
        return tables;
    }

    Duration worked() {
        return Duration.ofNanos(workedNanos);
    }

    private void readPage(TablePattern wanted, Consumer<TableList.Entry> visitor) {
        TableList page = await(
                changedAfter == 0
                        ? client.tables(wanted.namespace(), after, Limits.PAGE_SIZE)
                        : client.tablesChangedAfter(changedAfter, wanted.namespace(), after, Limits.PAGE_SIZE));
        version = Math.min(version, page.version());
        tables += page.tables().size();
        page.tables().stream().filter(table -> wanted.matches(table.name())).forEach(visitor);
        page.dropped().stream().filter(table -> wanted.matches(table.name())).forEach(dropped::add);
        after = page.more() ? page.tables().get(page.tables().size() - 1).name() : null;
        pattern += page.more() ? 0 : 1;
    }
}
