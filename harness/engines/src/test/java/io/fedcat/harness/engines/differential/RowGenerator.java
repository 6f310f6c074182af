package io.fedcat.harness.engines.differential;

import static io.fedcat.harness.engines.differential.Samples.pick;

import io.fedcat.harness.engines.differential.TableModel.Row;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.table.SourceKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;

/**
 * Makes batches of rows with new keys. Within a batch, most columns keep to a few neighbouring values. So the files that
 * the batches become have narrow statistics, and filters really skip some of them.
 */
final class RowGenerator {
    private static final int MAX_NEIGHBOURS = 4;

    private final Random random;
    private final Samples samples;
    private long nextId;

    RowGenerator(Random random, Samples samples) {
        this.random = random;
        this.samples = samples;
    }

    List<Row> batch(TableModel table, SourceKind store, int size) {
        List<Supplier<Optional<Object>>> columns =
                table.columns().values().stream().map(this::columnOf).toList();
        List<String> names = List.copyOf(table.columns().keySet());
        List<Row> rows = new ArrayList<>();
        while (rows.size() < size) {
            Map<String, Object> values = new HashMap<>();
            for (int i = 0; i < names.size(); i++) {
                String name = names.get(i);
                columns.get(i).get().ifPresent(value -> values.put(name, value));
            }
            values.put(TableModel.KEY, nextId++);
            rows.add(new Row(store, values));
        }
        return rows;
    }

    private Supplier<Optional<Object>> columnOf(ColumnType type) {
        if (!(type instanceof ScalarType scalar)) {
            return () -> Optional.ofNullable(NestedSamples.perhaps(type, random, samples));
        }
        List<Object> all = samples.of(scalar);
        // The window may hang over either end, so that the extremes are as likely as any other value.
        int width = 1 + random.nextInt(MAX_NEIGHBOURS);
        int from = random.nextInt(1 - width, all.size());
        List<Object> choices =
                random.nextInt(4) == 0 ? all : all.subList(Math.max(0, from), Math.min(all.size(), from + width));
        int percentNull = pick(random, List.of(0, 0, 0, 0, 0, 20, 20, 20, 90, 100));
        return () -> random.nextInt(100) < percentNull ? Optional.empty() : Optional.of(pick(random, choices));
    }
}
