package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.Column;
import io.fedcat.harness.simulation.world.World;
import java.util.List;
import java.util.stream.Stream;

/** An editor says how rows are to be arranged, so that folders and loads sort them. The columns may later be widened or dropped. */
final class ChangeLayout implements Step {
    @Override
    public int weight(World world) {
        return 2;
    }

    @Override
    public void take(World world) {
        List<String> names = Stream.concat(
                        Stream.of(Column.KEY, Column.STATUS.name()),
                        world.model().now().editableColumns().stream()
                                .map(Column::name)
                                .filter(name -> List.of("int", "string").contains(Column.typeOf(name))))
                .toList();
        String line = "table layout @"
                + (world.dice().oneIn(3)
                        ? ""
                        : " --partition-by " + world.dice().pick(names))
                + (world.dice().oneIn(3) ? "" : " --sort-by " + world.dice().pick(names));
        world.start("editor", job -> job.command(line));
    }
}
