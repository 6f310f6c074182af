package io.fedcat.harness.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.schedule.Draws;
import io.fedcat.harness.bench.schedule.TablePlan;
import io.fedcat.harness.bench.workload.WorkloadFile;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Prints the bytes of each form of a cut, and the CPU time to write and read it, for journal/decisions/packed-tables.md. */
final class CutCost {
    private static final long NANOS_PER_FIGURE = 300_000_000;
    private static final Random RANDOM = new Random(1);

    /** Keeps the compiler from dropping the work. */
    static volatile long sink;

    private CutCost() {}

    public static void main(String[] arguments) {
        for (int round = 0; round < 2; round++) {
            measure(256, 40);
            measure(16_384, 40);
            measure(64, 10_000);
        }
    }

    private static void measure(int lanes, int columns) {
        String workload = "{\"tables\": [{\"partitions\": %d, \"columns\": %d}]}".formatted(lanes, columns);
        TablePlan plan = TablePlan.of(WorkloadFile.parse(workload.getBytes(UTF_8)), "cost")
                .get(0);
        Replay replay = new Replay(plan.definition(new Draws(1)), 1, 1);
        Table held = apply(replay, publish(replay.table()));
        Table published = apply(replay, publish(held));
        SchemaEdit add = new SchemaEdit.Add("added", ColumnType.parse("long"), true);
        Table altered = apply(replay, new Alter(plan.name(), 1, List.of(add)));

        System.out.printf("%d lanes, %d columns%n", lanes, columns);
        print("whole", CutPart.WHOLE, held, published);
        print("bounds", CutPart.BOUNDS, held, published);
        print("delta of a publish", CutPart.DELTA, held, published);
        print("delta of an alter", CutPart.DELTA, published, altered);
        byte[] whole = CutPart.WHOLE.encode(held, published);
        System.out.printf(
                "  whole, and each column and field looked at: %.1f us%n",
                micros(() -> lookAtAll(requireNonNull(CutPart.decode(new ByteReader(whole), held)))));
    }

    private static void print(String what, CutPart part, Table held, Table table) {
        byte[] bytes = part.encode(held, table);
        System.out.printf(
                "  %s: %d bytes, written in %.1f us, read in %.1f us%n",
                what,
                bytes.length,
                micros(() -> part.encode(held, table).length),
                micros(() -> requireNonNull(CutPart.decode(new ByteReader(bytes), held))
                        .changedAt()));
    }

    private static long lookAtAll(Table table) {
        long letters = table.schema().columns().stream()
                .mapToLong(column -> column.name().length())
                .sum();
        return letters
                + table.sources().stream()
                        .flatMap(source -> source.mapping().stream())
                        .mapToLong(field -> field.name().length())
                        .sum();
    }

    private static double micros(LongSupplier work) {
        long began = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long took = 0;
        long times = 0;
        while (took < NANOS_PER_FIGURE) {
            for (long end = times + 20; times < end; times++) {
                sink = work.getAsLong();
            }
            took = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - began;
        }
        return took / 1000.0 / times;
    }

    private static Publish publish(Table table) {
        LaneVector ends = table.source(TablePlan.LOG).lanes().end();
        List<LaneRange> ranges = IntStream.range(0, ends.size())
                .mapToObj(lane -> LaneRange.of(lane, ends.get(lane), ends.get(lane) + 1 + RANDOM.nextInt(200)))
                .toList();
        return new Publish(table.name(), TablePlan.LOG, 1, 0, ranges);
    }

    private static Table apply(Replay replay, Change change) {
        replay.apply(change, replay.decide(change, replay.table().changedAt() + 1));
        return replay.table();
    }
}
