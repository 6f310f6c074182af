package io.fedcat.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.budget.Capacity;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Random commands of several tenants, on a catalog whose budgets are so tight that each of them refuses some. They use only what
 * format level 11 has, and depend only on the seed and on the catalog's answers, so that the release of that level can run them too.
 */
final class RandomTraffic {
    /** "Aa" and "BB" have the same hash, and so have the names that are made of them. */
    private static final List<String> NAMESPACES = List.of("Aa", "BB", "sales", "ops", "lab");

    private static final List<String> NAMES = List.of("AaAa", "AaBB", "BBAa", "BBBB");
    private static final List<Identity> TENANTS = Stream.of("oidc:all", "oidc:sales", "oidc:one")
            .map(name -> new Identity(name, List.of(), ""))
            .toList();
    private static final int LANES = 3;

    private final Random random;
    private final int tablesInNamespace;
    private final long heapBytes;
    private final List<Command.Submit> sent = new ArrayList<>();
    private final Map<TableName, List<Claim>> granted = new HashMap<>();
    private final List<Long> tokens = new ArrayList<>(List.of(1L));
    private final Map<String, Integer> answers = new TreeMap<>();
    private final CRC32C digest = new CRC32C();
    private Catalog catalog;
    private long clockMs;

    RandomTraffic(Catalog empty, long seed) {
        this.catalog = empty;
        this.random = new Random(seed);
        this.tablesInNamespace = 2 + random.nextInt(40);
        this.heapBytes = (1L << 20) << random.nextInt(4);
        List<Grant> grants = List.of(
                new Grant("oidc:all", Privilege.WRITE, Scope.ALL),
                new Grant("oidc:all", Privilege.ALTER, Scope.ALL),
                new Grant("oidc:sales", Privilege.ADMIN, new Scope("sales")),
                new Grant("oidc:one", Privilege.ADMIN, new Scope("ops.t0")));
        submit(new ChangeAccess(List.of(), List.of(), grants, List.of()), Identity.ANYONE);
    }

    Catalog catalog() {
        return catalog;
    }

    /** Goes on from a catalog that is supposed to be equal. */
    void continueFrom(Catalog equal) {
        catalog = equal;
    }

    /** How often each kind of answer was given. */
    Map<String, Integer> answers() {
        return answers;
    }

    /** Of every answer so far, with its wording, and of the snapshot after each run. */
    long digest() {
        return digest.getValue();
    }

    void run(int commands) {
        for (int i = 0; i < commands; i++) {
            clockMs += random.nextInt(8000) == 0 ? 600_000 : random.nextInt(8);
            int draw = random.nextInt(100);
            if (draw < 3) {
                Capacity capacity = new Capacity(heapBytes / 4, heapBytes, Capacity.NO_LIMIT, Capacity.NO_LIMIT);
                apply(new Command.Tick(clockMs, catalog.version(), 20_000, 4096, new CatalogId(7), capacity));
            } else if (draw < 8) {
                Command.Submit old = sent.get(Math.max(0, sent.size() - 1 - random.nextInt(3000)));
                Identity sender = random.nextBoolean() ? old.sender() : senderFor(anyName());
                apply(new Command.Submit(clockMs, old.id(), old.fingerprint(), old.request(), sender));
            } else {
                TableName name = anyName();
                submit(requestOn(name), senderFor(name));
            }
        }
        digest.update(Snapshots.of(catalog));
    }

    private TableName anyName() {
        String name =
                random.nextInt(4) == 0 ? pick(NAMES) : "t" + random.nextInt(1 + random.nextInt(tablesInNamespace));
        return new TableName(pick(NAMESPACES), name);
    }

    private Identity senderFor(TableName name) {
        if (random.nextInt(20) == 0) {
            return random.nextBoolean() ? Identity.ANYONE : pick(TENANTS);
        }
        return name.toString().equals("ops.t0")
                ? TENANTS.get(2)
                : switch (name.namespace()) {
                    case "sales" -> TENANTS.get(1);
                    case "lab" -> Identity.ANYONE;
                    default -> TENANTS.get(0);
                };
    }

    private Request<?> requestOn(TableName name) {
        Table table = catalog.find(name);
        int draw = random.nextInt(100);
        if (table == null) {
            return Commit.of("maker", create(name));
        } else if (draw < 20) {
            String source = pick(table.sources()).name();
            ClaimKind kind = source.equals("files") || random.nextBoolean() ? ClaimKind.WRITE : ClaimKind.MOVE;
            LaneSet lanes = random.nextInt(5) == 0 ? LaneSet.of(0, 2) : LaneSet.NONE;
            long ttlMs = 1L + random.nextInt(random.nextInt(4) == 0 ? 3000 : 90_000);
            return new AcquireClaim(name, source, kind, lanes, "holder", ttlMs, random.nextBoolean());
        } else if (draw < 28) {
            return new RenewClaims(Stream.generate(this::recentToken).limit(20).toList());
        } else if (draw < 30) {
            return new ReleaseClaim(recentToken());
        } else if (draw < 31) {
            return new TakePin("p" + random.nextInt(5), null, "job", 1 + random.nextInt(100_000));
        }
        Table other = catalog.find(anyName());
        return draw < 38 && other != null
                ? Commit.of("writer", changeOf(table), changeOf(other))
                : Commit.of("writer", changeOf(table));
    }

    private CreateTable create(TableName name) {
        List<ColumnSpec> columns = IntStream.range(0, random.nextInt(40) == 0 ? 500 : 1 + random.nextInt(8))
                .mapToObj(i -> new ColumnSpec("column_" + i, ColumnType.parse("long"), i == 0))
                .toList();
        return new CreateTable(
                name,
                columns,
                List.of(
                        SourceSpec.log("log", "/log", LANES).startingAt(LaneVector.of(0, random.nextInt(2), 0)),
                        SourceSpec.rows("rows", "/rows", LANES),
                        SourceSpec.files("files", "/files")));
    }

    private Change changeOf(Table table) {
        int draw = random.nextInt(100);
        long schemaId = table.schema().id() - (random.nextInt(20) == 0 ? random.nextInt(500) : 0);
        Source source = table.source(random.nextInt(3) == 0 ? "rows" : "log");
        if (draw < 45) {
            return publish(table, source, Math.max(0, schemaId));
        } else if (draw < 80) {
            return handOff(table, source, Math.max(0, schemaId));
        } else if (draw < 88) {
            return fold(table);
        } else if (draw < 96) {
            String column = "added_" + random.nextInt(4);
            SchemaEdit edit = table.schema().find(column).isPresent()
                    ? new SchemaEdit.Drop(column)
                    : new SchemaEdit.Add(column, ColumnType.parse("string"), random.nextBoolean());
            return new Alter(table.name(), table.schema().id(), List.of(edit));
        } else if (draw < 98) {
            return new RelocateSource(table.name(), table.schema().id(), "files", "/files" + random.nextInt(9));
        }
        return new DropTable(table.name(), table.schema().id());
    }

    private Publish publish(Table table, Source source, long schemaId) {
        LaneBounds bounds = source.lanes();
        boolean named = source.kind() == SourceKind.LOG && (bounds.identity() != null || random.nextInt(9) == 0);
        List<LaneRange> ranges = lanes().mapToObj(lane -> new LaneRange(
                        lane,
                        bounds.end().get(lane) + (random.nextInt(50) == 0 ? 1 : 0),
                        bounds.end().get(lane) + random.nextInt(1000),
                        named ? 1 + random.nextInt(2) : bounds.revisionOf(lane)))
                .toList();
        String identity = named ? Objects.requireNonNullElse(bounds.identity(), "topic" + random.nextInt(9)) : null;
        long token = tokenOn(table, source.name(), ClaimKind.WRITE);
        return new Publish(table.name(), source.name(), token, schemaId, ranges, identity);
    }

    private HandOff handOff(Table table, Source source, long schemaId) {
        List<LaneRange> ranges =
                lanes().mapToObj(lane -> LaneRange.shownBy(source, lane)).toList();
        long token = tokenOn(table, source.name(), ClaimKind.MOVE);
        String manifest = FileToken.prefix(token) + random.nextInt(200) + "x".repeat(random.nextInt(300));
        long rows = ranges.stream().mapToLong(LaneRange::length).sum();
        return new HandOff(
                table.name(), source.name(), token, schemaId, ranges, new Destination.ToFiles("files", manifest, rows));
    }

    private Fold fold(Table table) {
        FileBounds files = table.source("files").files();
        long token = tokenOn(table, "files", ClaimKind.WRITE);
        List<String> paths = files.manifests().stream()
                .filter(unused -> random.nextInt(4) > 0)
                .map(Manifest::path)
                .toList();
        Long base = files.snapshot() == null ? null : files.snapshot().id();
        String metadata = FileToken.prefix(token) + sent.size();
        return new Fold(table.name(), "files", token, table.schema().id(), base, paths, sent.size(), metadata);
    }

    private IntStream lanes() {
        return random.nextInt(30) == 0 ? IntStream.of(1, 0, 1) : IntStream.range(random.nextInt(LANES), LANES);
    }

    private long tokenOn(Table table, String source, ClaimKind kind) {
        return granted.getOrDefault(table.name(), List.of()).stream()
                .filter(claim -> claim.source().equals(source) && claim.kind() == kind)
                .mapToLong(Claim::token)
                .max()
                .orElseGet(this::recentToken);
    }

    private long recentToken() {
        return tokens.get(Math.max(0, tokens.size() - 1 - random.nextInt(200)));
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }

    private void submit(Request<?> request, Identity sender) {
        RequestId id = new RequestId(Math.max(0, clockMs - random.nextInt(600)), "n" + sent.size());
        sent.add(new Command.Submit(clockMs, id, sent.size(), request, sender));
        apply(sent.get(sent.size() - 1));
    }

    private void apply(Command command) {
        Step step = catalog.apply(command);
        catalog = step.catalog();
        digest.update((step.answer() + " " + step.changed()).getBytes(UTF_8));
        if (step.answer() instanceof Answer.Rejected rejected) {
            answers.merge(rejected.problem().code().name(), 1, Integer::sum);
        } else if (step.answer() != null) {
            note(((Answer.Decided) requireNonNull(step.answer())).outcome());
        }
    }

    private void note(Outcome<?> outcome) {
        String kind = outcome instanceof Outcome.Refused<?> refused
                ? refused.code().name()
                : outcome.getClass().getSimpleName();
        answers.merge(kind, 1, Integer::sum);
        if (outcome instanceof Outcome.Saved<?> saved && saved.receipt() instanceof Receipt.Granted grant) {
            granted.computeIfAbsent(grant.claim().table(), unused -> new ArrayList<>())
                    .add(grant.claim());
            tokens.add(grant.claim().token());
        }
    }
}
