package io.fedcat.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Random changes of tables' sources and mappings, with texts to which later levels gave a meaning. Like {@link RandomTraffic}, it uses
 * only what format level 11 has, so that the release of each level can run it.
 */
final class RandomDefinitions {
    private static final List<String> KEYS =
            List.of("%s", "%s", "a.%s", "json_text(%s)", "epoch_millis(%s)", "record_header(%s)", "kafka_key(%s)");
    private static final List<String> SNAPSHOTS =
            List.of("/lake/1.json", "/lake/a&ids=b/1.json", "/lake/1.json?&ids=&follow=c");
    private static final int CHANGES_OF_A_TABLE = 80;

    private final Random random;
    private final CRC32C digest = new CRC32C();
    private Catalog catalog;
    private int sent;

    RandomDefinitions(Catalog empty, long seed) {
        this.catalog = empty;
        this.random = new Random(seed);
    }

    /** Of every answer, with its wording, and of the last snapshot. */
    long digestOfTables(int tables) {
        for (int i = 0; i < tables; i++) {
            TableName name = new TableName("ops", "t" + i);
            List<ColumnSpec> columns = List.of(
                    new ColumnSpec("note", ColumnType.parse("string"), false),
                    new ColumnSpec("weight", ColumnType.parse("float"), false));
            submit(Commit.of("maker", new CreateTable(name, columns, List.of(SourceSpec.files("files", "/files")))));
            for (int change = 0; change < CHANGES_OF_A_TABLE; change++) {
                submit(Commit.of("maker", changeOf(requireNonNull(catalog.find(name)))));
            }
        }
        digest.update(Snapshots.of(catalog));
        return digest.getValue();
    }

    private Change changeOf(Table table) {
        long schemaId = table.schema().id();
        Source source = pick(table.sources());
        int draw = random.nextInt(20);
        if (source.name().equals("files")) {
            return draw < 14 ? attach(table) : new Alter(table.name(), schemaId, List.of(schemaEdit(table)));
        } else if (draw < 6 || source.kind() != SourceKind.LOG) {
            return new DetachSource(table.name(), schemaId, source.name(), true);
        } else if (draw == 6) {
            return new RelocateSource(table.name(), schemaId, source.name(), "/log" + random.nextInt(3));
        } else if (draw == 7) {
            return new AddLanes(
                    table.name(), schemaId, source.name(), source.lanes().count(), LaneVector.of(0));
        }
        int lane = random.nextInt(2);
        if (draw < 16) {
            long end = source.lanes().end().get(lane);
            long token = claim(table, source, ClaimKind.WRITE);
            List<LaneRange> ranges = List.of(new LaneRange(lane, end, end + 5, 1));
            return new Publish(table.name(), source.name(), token, schemaId, ranges, source.location());
        }
        long token = claim(table, source, ClaimKind.MOVE);
        LaneRange range = LaneRange.shownBy(source, lane);
        Destination files = new Destination.ToFiles("files", FileToken.prefix(token) + sent, range.length());
        return new HandOff(table.name(), source.name(), token, schemaId, List.of(range), files);
    }

    private SchemaEdit schemaEdit(Table table) {
        return switch (random.nextInt(4)) {
            case 0 -> new SchemaEdit.Widen("weight", ColumnType.parse("double"));
            case 1 ->
                new SchemaEdit.Remap(
                        "note", pick(table.sources()).name(), pick(KEYS).formatted("note"));
            default -> new SchemaEdit.Add("added" + sent, ColumnType.parse("string"), false);
        };
    }

    private AttachSource attach(Table table) {
        String name = "source" + random.nextInt(4);
        if (random.nextInt(8) == 0) {
            SourceSpec.ExistingSnapshot snapshot = new SourceSpec.ExistingSnapshot(1, pick(SNAPSHOTS));
            SourceSpec lake =
                    new SourceSpec(name, SourceKind.FILES, "/lake", 0, LaneVector.EMPTY, snapshot, 0, Map.of());
            return new AttachSource(table.name(), table.schema().id(), lake);
        }
        Map<String, String> mapping = new TreeMap<>();
        table.schema().columns().forEach(column -> mapping.put(column.name(), column.name()));
        mapping.put("note", pick(KEYS).formatted("note"));
        String location = "/log" + random.nextInt(3);
        LaneVector start = LaneVector.of(5L * random.nextInt(3), 5L * random.nextInt(3));
        SourceSpec log = new SourceSpec(name, SourceKind.LOG, location, 2, start, null, 0, mapping);
        LaneSet truncated = random.nextInt(4) == 0 ? LaneSet.of(random.nextInt(2)) : LaneSet.NONE;
        return new AttachSource(
                table.name(), table.schema().id(), random.nextBoolean() ? log : log.identifiedAs(location), truncated);
    }

    private long claim(Table table, Source source, ClaimKind kind) {
        Outcome<?> outcome =
                submit(new AcquireClaim(table.name(), source.name(), kind, LaneSet.NONE, "holder", 10_000, true));
        return ((Receipt.Granted) outcome.orThrow()).claim().token();
    }

    private Outcome<?> submit(Request<?> request) {
        sent++;
        Step step = catalog.apply(new Command.Submit(sent, new RequestId(sent, "n"), sent, request, Identity.ANYONE));
        catalog = step.catalog();
        digest.update(String.valueOf(step.answer()).getBytes(UTF_8));
        return ((Answer.Decided) requireNonNull(step.answer())).outcome();
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
