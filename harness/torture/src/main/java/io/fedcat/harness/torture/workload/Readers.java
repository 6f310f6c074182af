package io.fedcat.harness.torture.workload;

import io.fedcat.harness.torture.wire.Node;
import io.fedcat.harness.torture.wire.Reads;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.model.report.History;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Everyone who only reads: over plain HTTP from each node by name, and through Java clients. */
public record Readers(Wire wire, Tables tables, Crew crew) {
    private static final int FEW_OPEN = 4;
    private static final int PAGE = 20;

    /** Reads cuts, and all else that there is to read, from every node. */
    public void watchNodes(List<TableName> watched) {
        for (Node node : wire.nodes()) {
            String name = "reader of " + node.name();
            Reads reads = wire.reads();
            keepAsking(name, Duration.ofMillis(5), random -> reads.cut(name, node, some(watched, random)));
            keepAsking("lister of " + node.name(), Duration.ofMillis(40), random -> switch (random.nextInt(8)) {
                case 0 -> reads.pins(name, node);
                case 1 -> reads.tables(name, node, tables.namespace());
                case 2 -> reads.retention(name, node, Dice.any(watched, random));
                case 3, 4 -> reads.claims(name, node, Dice.any(watched, random));
                default -> reads.clock(name, node);
            });
            crew.hire("pulse of " + node.name(), Duration.ofMillis(20), random -> reads.feelPulse(node));
        }
    }

    /** Asks one Java client for cuts two at a time, so that it has an order to keep. */
    public void overlapCalls(String name, JavaClient client) {
        keepAsking(
                name,
                Duration.ofMillis(10),
                random -> CompletableFuture.allOf(
                        client.cut(some(tables.all(), random)), client.cut(some(tables.all(), random))));
    }

    /** Follows a table's history from node to node. Once it has fallen behind the horizon, it starts afresh. */
    public void follow(TableName table) {
        String name = "follower of " + table;
        AtomicLong after = new AtomicLong();
        crew.hire(name, Duration.ofMillis(20), random -> {
            Optional<History> page = wire.reads()
                    .changes(name, wire.anyNode(random), table, after.get(), PAGE)
                    .join();
            if (page.isPresent()) {
                after.set(page.get().through());
            } else {
                wire.reads()
                        .clock(name, wire.anyNode(random))
                        .join()
                        .filter(clock -> clock.horizon() > after.get())
                        .ifPresent(clock -> after.set(clock.version()));
            }
        });
    }

    /**
     * Never waits for a reply, but only slows down. A frozen or deposed leader gives its stale answers to requests that
     * reach it after its successor's commits, and a reader that waited would send none.
     */
    private void keepAsking(String name, Duration pause, Function<Random, CompletableFuture<?>> ask) {
        AtomicInteger open = new AtomicInteger();
        crew.hire(name, pause, random -> {
            if (open.get() < FEW_OPEN || Dice.oneIn(20, random)) {
                open.incrementAndGet();
                ask.apply(random).whenComplete((answer, failure) -> open.decrementAndGet());
            }
        });
    }

    private static List<TableName> some(List<TableName> all, Random random) {
        return Dice.oneIn(4, random) ? all : List.of(Dice.any(all, random));
    }
}
