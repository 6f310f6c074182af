package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.Column;
import io.fedcat.harness.simulation.world.World;
import java.util.List;

/** An editor adds, drops, renames or widens a column. The names of dropped columns come back. */
final class ChangeSchema implements Step {

    private static final List<String> NAMES = List.of("i1", "s1", "f1", "i2", "n1");

    @Override
    public int weight(World world) {
        return 6;
    }

    @Override
    public void take(World world) {
        List<Column> columns = world.model().now().editableColumns();
        List<String> free = NAMES.stream()
                .filter(name ->
                        columns.stream().noneMatch(column -> column.firstName().equals(name)))
                .toList();
        String line;
        if (columns.isEmpty() || (!free.isEmpty() && world.dice().oneIn(2))) {
            String name = world.dice().pick(free);
            line = "add-column @ %s %s%s"
                    .formatted(name, Column.typeOf(name), world.dice().oneIn(4) ? " --unique-field" : "");
        } else {
            String name = world.dice().pick(columns).name();
            String drop = "drop-column @ " + name;
            String rename = "rename-column @ %s %s_%s"
                    .formatted(name, name.charAt(0), world.model().nextNumber());
            line = world.dice()
                    .oneOf(
                            drop,
                            rename,
                            switch (Column.typeOf(name)) {
                                case "int" -> "widen-column @ %s long".formatted(name);
                                case "float" -> "widen-column @ %s double".formatted(name);
                                case Column.NESTED ->
                                    "add-field @ %s.x%s list<int>"
                                            .formatted(name, world.model().nextNumber());
                                default -> drop;
                            });
        }
        world.start("editor", job -> job.command("schema " + line));
    }
}
