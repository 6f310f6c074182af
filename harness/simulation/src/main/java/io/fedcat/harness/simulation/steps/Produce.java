package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.NewRows;
import io.fedcat.harness.simulation.world.Job;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.publish.Publisher;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A producer appends records to the log under their keys, or a publisher runs. */
final class Produce implements Step {

    @Override
    public int weight(World world) {
        return 8;
    }

    @Override
    public void take(World world) {

        Source log = world.sourceOf(SourceKind.LOG);
        if (world.dice().oneIn(2)) {
            Segmenting segmenting = world.dice().oneOf(Segmenting.NEVER, Segmenting.ALWAYS, Segmenting.ALWAYS);
            Rounds.start(
                    world,
                    "publisher",
                    job -> new Publisher(job.context().withSegmenting(segmenting), log.name(), Duration.ZERO));
            return;
        }
        Consumer<Job> append = append(world, log);
        world.start("producer", job -> job.attempt(() -> append.accept(job)));
    }

    /** New records of one lane, which the model expects from now on. */
    static Consumer<Job> append(World world, Source log) {
        Table table = world.observer().table();
        NewRows rows = Ingest.expect(world, SourceKind.LOG);
        List<byte[]> records = rows.values().stream()
                .map(row -> Json.write(fieldsOf(row, table, log)))
                .toList();
        int lane = world.dice().between(0, log.lanes().count() - 1);
        return job -> job.stores().log(table, log).append(lane, records);
    }

    static Map<String, @Nullable Object> fieldsOf(Map<String, @Nullable Object> row, Table table, Source log) {
        Map<String, @Nullable Object> byKey = new LinkedHashMap<>();
        List<Column> columns = table.schema().columns();
        for (int i = 0; i < columns.size(); i++) {
            byKey.put(log.mapping().get(i).name(), row.get(columns.get(i).name()));
        }
        return byKey;
    }
}
