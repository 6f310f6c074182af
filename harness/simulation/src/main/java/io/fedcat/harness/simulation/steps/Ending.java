package io.fedcat.harness.simulation.steps;

import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.harness.simulation.model.Sighting;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.Stores;
import java.util.List;

/** The faults stop. Whatever they have left, the ordinary commands must now take every row to the files, and find nothing wrong. */
public final class Ending {
    private Ending() {}

    public static void run(World world, List<Step> steps) {
        world.log("the faults stop");
        letAllEnd(world);
        if (world.damage().isPresent()) {
            Salvage.run(world);
        }
        steps.forEach(step -> step.end(world));
        if (!world.isKeyed()) {
            Races.editBesideCorrection(world);
        }
        checkBySql(world);
        String files = world.source(SourceKind.FILES);
        Races.readLateAcross(world, () -> moveAllTo(world, files));
        world.machine().runFor(world.retention().multipliedBy(2));
        world.operate("collector @ --once").require("the last collector");
        Sighting last = world.observer().look();
        if (last.idsIn(files).size() != last.rows().size()) {
            throw new Violation("the movers have left rows behind");
        }
    }

    private static void moveAllTo(World world, String files) {
        String mover = "mover @ --once --every 0s --leave 0s --to " + files + " --from ";
        for (String line : List.of(
                "publisher @ --once",
                mover + world.source(SourceKind.LOG),
                mover + world.source(world.isKeyed() ? SourceKind.LOG : SourceKind.ROWS),
                "folder @ --once")) {
            world.operate(line).require(line);
        }
    }

    /** Thaws the frozen, lets all processes finish, and waits for the claims of the dead to expire. */
    static void letAllEnd(World world) {
        world.machine().calm();
        world.machine().runAll();
        world.machine().runFor(World.LONGEST_CLAIM);
    }

    private static void checkBySql(World world) {
        Sighting seen = new Sighting(world.observer().table().schema().columns().stream()
                .map(Column::name)
                .toList());
        try (Stores stores = new Stores();
                QueryResult result = new SqlEngine(stores, SqlOptions.forThreads(1))
                        .query(
                                "SELECT * FROM " + World.TABLE,
                                CutSource.newest(world.observer().client()))) {
            result.toList().forEach(row -> seen.add("SQL", row));
        }
        world.model().check(world.observer().version(), seen);
    }
}
