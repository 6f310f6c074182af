package io.fedcat.stores.core;

import io.fedcat.model.codec.Json;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Table;
import io.fedcat.stores.NamePlates;
import io.fedcat.stores.hold.Board;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The name plates at a row store's location.
 *
 * @param board one that all tables of a name share
 * @param dropBoard is called once it is empty
 */
public record RowStorePlates(Board board, Consumer<Retention.Departed> dropBoard) implements NamePlates {
    @Override
    public void post(Table table) {
        List<Posted> earlier = of(table.id());
        if (earlier.stream().allMatch(plate -> plate.schemaId() < table.schema().id())) {
            board.post(
                    Posted.newName(table),
                    Json.write(
                            Plate.of(table, all().values().stream().filter(plate -> plate.tableId() == table.id()))));
            remove(earlier);
        }
    }

    @Override
    public Map<Long, Plate> all() {
        Map<Long, Plate> plates = new HashMap<>();
        board.read()
                .forEach((name, json) -> Posted.among(List.of(name))
                        .forEach(plate -> plates.put(plate.schemaId(), Plate.parse(plate.tableId(), json))));
        return plates;
    }

    /** A later plate is that of a source that the table has attached since. */
    public void remove(Retention.Departed source) {
        remove(of(source.tableId()).stream()
                .filter(plate -> plate.schemaId() < source.version())
                .toList());
        if (board.read().isEmpty()) {
            dropBoard.accept(source);
        }
    }

    private void remove(List<Posted> plates) {
        if (!plates.isEmpty()) {
            board.remove(plates.stream().map(Posted::name).toList());
        }
    }

    private List<Posted> of(long tableId) {
        return Posted.among(board.read().keySet()).stream()
                .filter(plate -> plate.tableId() == tableId)
                .toList();
    }
}
