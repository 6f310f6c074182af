package io.fedcat.harness.bench.schedule;

import io.fedcat.harness.bench.workload.Group;
import io.fedcat.harness.bench.workload.Workload;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One table of a run.
 *
 * @param number its place among all the run's tables
 */
public record TablePlan(int number, TableName name, int groupNumber, Group group) {
    public static final String LOG = "log";
    public static final String ROWS = "rows";
    public static final String FILES = "files";

    private static final long OFFSETS = 1L << 40;
    private static final List<ColumnType> TYPES = Stream.of("long", "string", "double", "timestamptz", "boolean")
            .map(ColumnType::parse)
            .toList();

    /** @param runId keeps this run's namespaces apart from whatever else a running cluster holds */
    public static List<TablePlan> of(Workload workload, String runId) {
        List<TablePlan> plans = new ArrayList<>();
        for (int number = 0; number < workload.tables().size(); number++) {
            Group group = workload.tables().get(number);
            String prefix = "bench_" + runId + "_" + number + "_";
            List<String> namespaces = IntStream.range(0, group.namespaces())
                    .mapToObj(i -> prefix + i)
                    .toList();
            for (int i = 0; i < group.count(); i++) {
                String namespace = namespaces.get(i % namespaces.size());
                plans.add(new TablePlan(plans.size(), new TableName(namespace, "events_" + i), number, group));
            }
        }
        return List.copyOf(plans);
    }

    public CreateTable definition(Draws draws) {
        SplittableRandom random = draws.of("definition", number);
        Map<String, ColumnSpec> columns = new LinkedHashMap<>();
        while (columns.size() < group.columns()) {
            String column = columnName(random);
            boolean key = columns.isEmpty();
            columns.putIfAbsent(column, new ColumnSpec(column, key ? TYPES.get(0) : columnType(random), key));
        }
        LaneVector offsets =
                LaneVector.of(random.longs(group.partitions(), 0, OFFSETS).toArray());
        return new CreateTable(
                name,
                List.copyOf(columns.values()),
                List.of(
                        SourceSpec.log(LOG, location(LOG), group.partitions()).startingAt(offsets),
                        SourceSpec.rows(ROWS, location(ROWS), 1),
                        SourceSpec.files(FILES, location(FILES))));
    }

    public static String columnName(SplittableRandom random) {
        int length = random.nextInt(8, 33);
        return new String(random.ints(length, 'a', 'z' + 1).toArray(), 0, length);
    }

    public static ColumnType columnType(SplittableRandom random) {
        return TYPES.get(random.nextInt(TYPES.size()));
    }

    private String location(String source) {
        return "simulated:" + name + "/" + source;
    }
}
