package io.fedcat.harness.engines;

import static io.fedcat.harness.engines.LiveTable.FILES;
import static io.fedcat.harness.engines.LiveTable.LOG;
import static io.fedcat.harness.engines.LiveTable.ROWS;

import io.fedcat.data.row.Row;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.contract.EveryType;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table with a column of every type, to which everything happens that can. Each step writes a batch, moves older ones to
 * the row store and on to files, corrects a row, and changes the schema.
 */
final class Churn implements AutoCloseable {
    /** The key and the columns that never change, whose values are those of {@link #valuesOf}. */
    static final List<Column> STEADY = EveryType.addTo(Fixture.of(SourceKind.LOG, "/unused"))
            .table()
            .schema()
            .columns();

    /** The schema comes round again after this many changes. */
    static final int SHAPES = 4;

    private static final int BATCH = 20;
    private static final List<Row> PATTERN = EveryType.rows();
    /** After these the schema is as it began, but for new column ids. Names pass between columns, to mislead a reader. */
    private static final List<List<SchemaEdit>> EDITS = List.of(
            List.of(
                    new SchemaEdit.Rename("up", "swap"),
                    new SchemaEdit.Rename("down", "up"),
                    new SchemaEdit.Rename("swap", "down")),
            List.of(
                    new SchemaEdit.Widen("small", ColumnType.parse("long")),
                    new SchemaEdit.Widen("rough", ColumnType.parse("double")),
                    new SchemaEdit.Widen("price", ColumnType.parse("decimal(30,2)"))),
            List.of(),
            List.of(new SchemaEdit.Drop("small"), new SchemaEdit.Drop("rough"), new SchemaEdit.Drop("price")),
            List.of(
                    new SchemaEdit.Add("small", ColumnType.parse("int")),
                    new SchemaEdit.Add("rough", ColumnType.parse("float")),
                    new SchemaEdit.Add("price", ColumnType.parse("decimal(9,2)"))),
            List.of(),
            List.of());

    private final LiveTable table;
    private final List<Instant> times = new ArrayList<>();
    private final AtomicInteger corrected = new AtomicInteger();
    private final Meanwhile steps;

    /** @param create makes a table with the given columns */
    Churn(Function<List<String>, LiveTable> create) {
        Stream<String> changing =
                Stream.of("note string", "up long", "down long", "small int", "rough float", "price decimal(9,2)");
        table = create.apply(Stream.concat(STEADY.stream().map(column -> column.name() + " " + column.type()), changing)
                .toList());
        steps = new Meanwhile(Duration.ofMillis(100), this::step);
    }

    /** What was written to the steady columns of a row. */
    static List<@Nullable Object> valuesOf(long id) {
        List<@Nullable Object> values =
                new ArrayList<>(PATTERN.get((int) (id % PATTERN.size())).values());
        values.set(0, id);
        return values;
    }

    LiveTable table() {
        return table;
    }

    int corrected() {
        return corrected.get();
    }

    @Override
    public void close() {
        steps.close();
    }

    private void step(int number) {
        List<Column> columns = table.cut().table().schema().columns();
        table.ingest(LongStream.range((long) number * BATCH, (number + 1L) * BATCH)
                .mapToObj(id -> row(id, columns))
                .toList());
        times.add(Instant.now());
        table.move(LOG, ROWS, times.get(Math.max(0, number - 2)));
        table.move(ROWS, FILES, times.get(Math.max(0, number - 3)));
        Correction note = Correction.update(Map.of("id", (number - 3L) * BATCH), Map.of("note", "corrected"));
        if (new Corrector(table.context(), ROWS).apply(List.of(note)).isEmpty()) {
            corrected.incrementAndGet();
        }
        List<SchemaEdit> edits = EDITS.get(number % EDITS.size());
        if (!edits.isEmpty()) {
            table.alter(edits.toArray(SchemaEdit[]::new));
        }
    }

    private static Map<String, @Nullable Object> row(long id, List<Column> columns) {
        Map<String, @Nullable Object> row = new HashMap<>(
                Map.of("note", "new", "up", id, "down", -id, "small", id, "rough", 0.1f, "price", id + ".25"));
        List<@Nullable Object> values = valuesOf(id);
        for (int i = 0; i < STEADY.size(); i++) {
            row.put(STEADY.get(i).name(), values.get(i));
        }
        row.keySet().retainAll(columns.stream().map(Column::name).toList());
        return row;
    }
}
