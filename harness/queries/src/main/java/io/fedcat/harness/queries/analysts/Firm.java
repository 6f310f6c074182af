package io.fedcat.harness.queries.analysts;

import io.fedcat.model.access.Secret;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables and the analysts, with the grants that chance has given them. The same options give the same firm. */
final class Firm {
    static final int SESSION_SECONDS = 30;

    private static final double GRANTED = 0.8;
    private static final double GRANTED_ONE_TABLE = 0.05;
    private static final int OWNER_IN_EVERY = 10;

    /** @param scopes those that it may read, as in its grants */
    record Analyst(int number, Secret secret, Set<String> scopes) {
        String principal() {
            return "analyst" + number;
        }

        boolean mayRead(EventTable table) {
            return scopes.contains(table.name.namespace()) || scopes.contains(table.name.toString());
        }
    }

    /** An analyst's table in their own namespace. */
    record Desk(Analyst owner, EventTable table) {}

    /** The busiest comes first. */
    final List<EventTable> live = new ArrayList<>();

    /** One row for each amount, which everybody may read. */
    final EventTable reference;

    final List<Analyst> analysts;
    final List<Analyst> latecomers;
    final List<Desk> desks = new ArrayList<>();

    private final double[] upTo;

    Firm(AnalystsBenchmark options) {
        for (int table = 0; table < 2 * options.namespaces; table++) {
            String name =
                    "area%s.%s".formatted(table % options.namespaces, table < options.namespaces ? "orders" : "visits");
            live.add(new EventTable(name, table, table == 0 ? 10L * options.rows : options.rows));
        }
        reference = new EventTable("area0.prices", live.size(), EventTable.PERIOD);
        upTo = new double[live.size()];
        Arrays.setAll(upTo, table -> 1.0 / (table + 1));
        Arrays.parallelPrefix(upTo, Double::sum);
        Random random = new Random(1);
        List<Analyst> all = IntStream.range(0, options.identities + options.identities * 2 / 5)
                .mapToObj(number -> new Analyst(number, Secret.random(), scopesOf(number, options.namespaces, random)))
                .toList();
        analysts = all.subList(0, options.identities);
        latecomers = all.subList(options.identities, all.size());
        analysts.stream()
                .filter(analyst -> analyst.number() % OWNER_IN_EVERY == 0)
                .limit((long) options.atOwnTables * (options.totalSeconds() / SESSION_SECONDS + 2))
                .forEach(owner -> desks.add(new Desk(
                        owner,
                        new EventTable(
                                "own%s.drafts".formatted(owner.number()),
                                live.size() + 1 + desks.size(),
                                EventTable.PERIOD))));
    }

    List<EventTable> tables() {
        return Stream.of(live.stream(), Stream.of(reference), desks.stream().map(Desk::table))
                .flatMap(some -> some)
                .toList();
    }

    List<Analyst> everybody() {
        return Stream.concat(analysts.stream(), latecomers.stream()).toList();
    }

    /** Of the events and of the queries, by Zipf's law. */
    double shareOf(EventTable table) {
        return 1.0 / (table.number + 1) / upTo[upTo.length - 1];
    }

    EventTable drawTable(RandomGenerator random) {
        int found = Arrays.binarySearch(upTo, random.nextDouble(upTo[upTo.length - 1]));
        return live.get(found < 0 ? -found - 1 : found);
    }

    private static Set<String> scopesOf(int number, int namespaces, Random random) {
        Set<String> scopes = new TreeSet<>();
        for (int area = 0; area < namespaces; area++) {
            if (area % 3 == 0 || random.nextDouble() < GRANTED) {
                scopes.add("area" + area);
            } else if (random.nextDouble() < GRANTED_ONE_TABLE) {
                scopes.add("area" + area + ".orders");
            }
        }
        if (number % OWNER_IN_EVERY == 0) {
            scopes.add("own" + number);
        }
        return scopes;
    }
}
