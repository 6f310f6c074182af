package io.fedcat.harness.bench.write;

import static java.util.stream.Collectors.groupingBy;

import io.fedcat.harness.bench.check.CheckedClient;
import io.fedcat.harness.bench.check.Checker;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.subject.Target;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Gives each table the client that its writers use. Each group of tables has clients and threads of its own, as it would
 * have processes of its own in real use. On a shared thread, one group's burst would show in the others' lag, and the
 * catalog would get the blame.
 */
final class WritingClients {
    /** A client has at most 256 movers' requests under way, which is too few to find a commit rate. */
    private static final int CLIENTS_PER_THREAD = 4;

    /** A group that has more in a second gets up to twice its threads. */
    private static final int COMMITS_PER_THREAD = 14_000;

    /** Further groups share the threads of these. */
    private static final int MAX_GROUPS_APART = 16;

    record Client(Session session, CheckedClient checked) {
        /** Gets a cut and checks it. It must be called on the session's thread. */
        CompletableFuture<Table> read(TablePlan plan, Checker checker) {
            long floor = checker.floor(plan.number());
            return session.cut(plan.name()).thenApply(answer -> {
                checked.check(plan, floor, answer);
                return answer.table();
            });
        }
    }

    record Pairing(TablePlan table, Client client) {}

    private WritingClients() {}

    /**
     * @param connect makes a target with so many threads
     * @param threadsForIdle for a group of idle tables, whose threads have little to do once they have made them
     */
    static List<Pairing> deal(
            List<TablePlan> tables,
            IntFunction<Target> connect,
            int threadsForBusy,
            int threadsForIdle,
            Checker checker) {
        List<Pairing> pairings = new ArrayList<>();
        for (List<TablePlan> group : tables.stream()
                .collect(groupingBy(table -> table.groupNumber() % MAX_GROUPS_APART))
                .values()) {
            int threadsForGroup =
                    group.stream().allMatch(table -> table.group().idle()) ? threadsForIdle : threadsForBusy;
            double commitsPerS = group.stream()
                    .mapToDouble(
                            table -> table.group().commitsPerS() / table.group().count())
                    .sum();
            int threads =
                    (int) Math.max(threadsForGroup, Math.min(2.0 * threadsForGroup, commitsPerS / COMMITS_PER_THREAD));
            Target target = connect.apply(Math.min(threads, group.size()));
            List<Client> clients = Stream.generate(() -> new Client(target.open(), new CheckedClient(checker)))
                    .limit(Math.min(threadsForGroup * CLIENTS_PER_THREAD, group.size()))
                    .toList();
            for (int i = 0; i < group.size(); i++) {
                pairings.add(new Pairing(group.get(i), clients.get(i % clients.size())));
            }
        }
        return pairings;
    }
}
