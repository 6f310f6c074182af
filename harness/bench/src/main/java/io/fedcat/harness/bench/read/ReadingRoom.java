package io.fedcat.harness.bench.read;

import io.fedcat.harness.bench.check.Checker;
import io.fedcat.harness.bench.measure.Meter;
import io.fedcat.harness.bench.measure.Watch;
import io.fedcat.harness.bench.schedule.Draws;
import io.fedcat.harness.bench.schedule.Popularity;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.workload.Readers;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiConsumer;

/**
 * What all of one generator's readers share.
 *
 * @param scanner takes a held cut to the generator that has its table's stores
 */
public record ReadingRoom(
        Readers settings,
        List<TablePlan> tables,
        Popularity popularity,
        Draws draws,
        Meter meter,
        Checker checker,
        Watch watch,
        ScheduledExecutorService timer,
        BiConsumer<Integer, Table> scanner) {}
