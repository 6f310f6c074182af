package io.fedcat.harness.torture.workload;

import io.fedcat.client.ClientThreads;
import io.fedcat.harness.torture.wire.Wire;
import io.fedcat.harness.torture.wire.Writes;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** Clients with other habits than those of the usual load. */
public record Strangers(Wire wire, Crew crew, ClientThreads threads) {
    /** Each spoils the end of a commit that would otherwise create a table. */
    private static final List<String> BAD_ENDINGS = List.of(
            "",
            "]} {}",
            ",null]}",
            ",{\"type\":\"burn\"}]}",
            ",{\"type\":\"drop_table\",\"table\":\"../b\",\"schema_id\":1}]}",
            "],\"forse\":true}");

    /** Each Java client is new, so it gets its tables whole, with the first positions of every added column. */
    public void visit(List<TableName> tables) {
        crew.hire("visitor of " + tables, Duration.ofMillis(50), random -> {
            // No two clients may share a name, since each is held to an order of its own.
            String name =
                    "visitor of %s %d".formatted(tables.get(0), wire.recorder().now());
            try (JavaClient client = new JavaClient(name, threads.connect(wire.direct()), wire)) {
                client.cut(tables).join();
            }
        });
    }

    /** It shares its names with the usual editors, so a name passes between the two ways of adding a column. */
    void editWithUniqueFields(Tables tables) {
        crew.hire(
                "unique editor",
                Duration.ofSeconds(1),
                random -> SchemaEditor.edit(wire, tables.real(), false, true, random));
        crew.hire(
                "unique paper editor",
                Duration.ofMillis(150),
                random -> SchemaEditor.edit(wire, Dice.any(tables.paper(), random), true, true, random));
    }

    /** A node that is offered too much turns these away first. */
    void knock(TableName table) {
        crew.hire(
                "newcomer",
                Duration.ofMillis(20),
                random -> wire.reads()
                        .cutAsNewcomer("newcomer", wire.anyNode(random), table)
                        .join());
    }

    void sendBadInput(Tables tables) {
        crew.hire("vandal", Duration.ofMillis(50), random -> sendBadInput(tables, random));
    }

    private void sendBadInput(Tables tables, Random random) {
        TableName table = new TableName(tables.namespace(), "never" + random.nextInt(Integer.MAX_VALUE));
        Writes.Letter sound = Writes.Letter.of(wire.writes().newId(), Commit.of("vandal", tables.creation(table)));
        String open = sound.body().substring(0, sound.body().lastIndexOf("]}"));
        wire.writes().sendMalformed("vandal", wire.anyNode(random), sound.kind(), open + Dice.any(BAD_ENDINGS, random));
    }
}
