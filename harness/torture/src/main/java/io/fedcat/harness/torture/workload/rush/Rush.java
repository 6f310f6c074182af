package io.fedcat.harness.torture.workload.rush;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.ClientThreads;
import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.workload.Crew;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.harness.torture.workload.Readers;
import io.fedcat.harness.torture.workload.Strangers;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Thousands of cuts a second on every node, bursts of commits, and Java clients that follow those by deltas. */
public final class Rush implements AutoCloseable {

    /** So that the tables that they hold are from one commit to thousands behind. */
    private static final List<Integer> READERS_PAUSES_MS = List.of(5, 20, 100, 500, 2000, 8000);

    private final Wire wire;
    private final Tables tables;
    private final Crew crew;
    private final ClientThreads threads = new ClientThreads(2);

    public Rush(Wire wire, Tables tables, long seed) {
        this.wire = wire;
        this.tables = tables;
        this.crew = new Crew(wire.recorder(), seed);
    }

    /** The table of {@link #creation} must be there. */
    public void start() {
        TableName wide = tables.wide();
        Hoppers hoppers = new Hoppers(wire);
        hoppers.join(crew);
        Burster burster = new Burster(wire, client("burster", wire.direct()), wide, hoppers::hear);
        crew.hire("burster", Duration.ZERO, burster::turn);
        new Readers(wire, tables, crew).follow(wide);
        for (int i = 0; i < READERS_PAUSES_MS.size(); i++) {
            String name = "delta reader " + i;
            JavaClient client = client(name, wire.direct().withZone(zone(i % 2)));
            crew.hire(
                    name,
                    Duration.ofMillis(READERS_PAUSES_MS.get(i)),
                    random -> client.cut(List.of(wide)).join());
        }
    }

    public void admitStrangers() {
        new Strangers(wire, crew, threads).visit(List.of(tables.wide()));
    }

    public static String zone(int number) {
        return "zone" + number;
    }

    public static CreateTable creation(Tables tables) {
        String home = tables.stores().resolve(tables.wide().name()) + "/";
        ColumnType number = ColumnType.of(ColumnType.Kind.LONG);
        return new CreateTable(
                tables.wide(),
                IntStream.range(0, Burster.COLUMNS)
                        .mapToObj(i -> new ColumnSpec(i == 0 ? Cargo.KEY : "c" + i, number, i == 0))
                        .toList(),
                List.of(
                        SourceSpec.log(Tables.LOG, home + Tables.LOG, Burster.LANES),
                        SourceSpec.files(Tables.FILES, home + Tables.FILES)));
    }

    @Override
    public void close() {
        crew.close();
        threads.close();
    }

    private JavaClient client(String name, ClientOptions options) {
        return new JavaClient(name, threads.connect(options), wire);
    }
}
