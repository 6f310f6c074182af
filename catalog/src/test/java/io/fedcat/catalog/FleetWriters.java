package io.fedcat.catalog;

import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tables of {@code workloads/fleet-peak.json}, at any size, and the publishes, hand-offs and folds of their writers. */
final class FleetWriters {
    static final long TTL_MS = 3_600_000;
    private static final int FOLD_EVERY = 32;
    private static final List<ColumnType> TYPES = Stream.of("long", "string", "double", "timestamptz", "boolean")
            .map(ColumnType::parse)
            .toList();

    /** Of 100,000 tables, with the commits that they get in a second. */
    private record Group(int count, int namespaces, int lanes, int columns, int publishes, int handOffs) {}

    private static final List<Group> GROUPS = List.of(
            new Group(20, 5, 256, 20, 1000, 850),
            new Group(2000, 50, 32, 20, 20_000, 10_650),
            new Group(8000, 200, 8, 25, 10_000, 5350),
            new Group(89_980, 1000, 4, 15, 1500, 0));
    private static final int PER_SECOND =
            GROUPS.stream().mapToInt(group -> group.publishes + group.handOffs).sum();

    /** Applies a request, and gives its receipt. */
    interface Sender {
        Receipt send(Request<?> request);
    }

    private static final class Written {
        final TableName name;
        final long[] start;
        final long[] end;
        final List<String> manifests = new ArrayList<>(0);
        long schemaId;
        long writer;
        long mover;
        long folder;
        long snapshot;
        int nextLane;

        Written(TableName name, long[] start) {
            this.name = name;
            this.start = start;
            this.end = start.clone();
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<List<Written>> tables = new ArrayList<>();
    private final List<Long> tokens = new ArrayList<>();

    FleetWriters(int count, Sender catalog) {
        for (Group group : GROUPS) {
            List<Written> own = new ArrayList<>();
            int namespaces = (int) Math.max(1, (long) group.namespaces * count / 100_000);
            for (int i = 0; i < Math.max(1, (long) group.count * count / 100_000); i++) {
                TableName name = new TableName("fleet_" + tables.size() + "_" + i % namespaces, "events_" + i);
                own.add(create(name, group, catalog));
            }
            tables.add(own);
        }
    }

    List<Long> tokens() {
        return tokens;
    }

    TableName anyName() {
        List<Written> quiet = tables.get(tables.size() - 1);
        return quiet.get(random.nextInt(quiet.size())).name;
    }

    private Written create(TableName name, Group group, Sender catalog) {
        Written table = new Written(name, random.longs(group.lanes, 0, 1L << 40).toArray());
        List<ColumnSpec> columns = IntStream.range(0, group.columns)
                .mapToObj(i -> new ColumnSpec(columnName(), TYPES.get(i % TYPES.size()), i == 0))
                .toList();
        List<SourceSpec> sources = List.of(
                SourceSpec.log("log", "simulated:" + name + "/log", group.lanes).startingAt(LaneVector.of(table.start)),
                SourceSpec.rows("rows", "simulated:" + name + "/rows", 1),
                SourceSpec.files("files", "simulated:" + name + "/files"));
        table.schemaId = ((Receipt.Committed) catalog.send(Commit.of("admin", new CreateTable(name, columns, sources))))
                .version();
        table.writer = claim(name, "log", ClaimKind.WRITE, catalog);
        if (group.handOffs > 0) {
            table.mover = claim(name, "log", ClaimKind.MOVE, catalog);
            table.folder = claim(name, "files", ClaimKind.WRITE, catalog);
        }
        return table;
    }

    private String columnName() {
        int length = random.nextInt(8, 33);
        return new String(random.ints(length, 'a', 'z' + 1).toArray(), 0, length);
    }

    private long claim(TableName name, String source, ClaimKind kind, Sender catalog) {
        Receipt granted = catalog.send(new AcquireClaim(name, source, kind, LaneSet.NONE, "worker-1", TTL_MS, false));
        tokens.add(((Receipt.Granted) granted).claim().token());
        return tokens.get(tokens.size() - 1);
    }

    Commit next() {
        int draw = random.nextInt(PER_SECOND);
        int group = 0;
        while (draw >= GROUPS.get(group).publishes + GROUPS.get(group).handOffs) {
            draw -= GROUPS.get(group).publishes + GROUPS.get(group).handOffs;
            group++;
        }
        Written table = tables.get(group).get(random.nextInt(tables.get(group).size()));
        if (draw < GROUPS.get(group).publishes) {
            return publish(table);
        }
        return table.manifests.size() < FOLD_EVERY ? handOff(table) : fold(table);
    }

    private Commit publish(Written table) {
        List<LaneRange> ranges = new ArrayList<>();
        for (int lane = 0; lane < table.end.length; lane++) {
            long from = table.end[lane];
            table.end[lane] += random.nextInt(1, 200);
            ranges.add(LaneRange.of(lane, from, table.end[lane]));
        }
        return Commit.of("publisher-1", new Publish(table.name, "log", table.writer, 0, ranges));
    }

    private Commit handOff(Written table) {
        int lane = table.nextLane++ % table.end.length;
        LaneRange range = LaneRange.of(lane, table.start[lane], table.end[lane]);
        table.start[lane] = table.end[lane];
        String manifest = fileName(table.mover, ".avro");
        table.manifests.add(manifest);
        Destination files = new Destination.ToFiles("files", manifest, range.length());
        return Commit.of("mover-1", new HandOff(table.name, "log", table.mover, table.schemaId, List.of(range), files));
    }

    private Commit fold(Written table) {
        Long base = table.snapshot == 0 ? null : Long.valueOf(table.snapshot);
        String metadata = fileName(table.folder, ".json");
        Fold fold = new Fold(
                table.name, "files", table.folder, table.schemaId, base, table.manifests, ++table.snapshot, metadata);
        table.manifests.clear();
        return Commit.of("folder-1", fold);
    }

    private String fileName(long token, String suffix) {
        return FileToken.prefix(token) + new UUID(random.nextLong(), random.nextLong()) + suffix;
    }
}
