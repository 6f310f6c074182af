package io.fedcat.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.budget.Capacity;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.Arrays;
import java.util.List;

/** A catalog with one table of three sources, and short ways to work on it. */
final class Fixture {
    static final TableName EVENTS = TableName.parse("tidewater.events");
    static final long TTL_MS = 10_000;
    static final long RETENTION_MS = 600_000;
    static final List<ColumnSpec> COLUMNS = List.of(
            new ColumnSpec("id", ColumnType.parse("long"), true),
            new ColumnSpec("pallets", ColumnType.parse("int"), false),
            new ColumnSpec("weight", ColumnType.parse("float"), false),
            new ColumnSpec("price", ColumnType.parse("decimal(9,2)"), false));

    Catalog catalog;
    Capacity capacity = Capacity.UNLIMITED;
    private int names;

    Fixture() {
        this(4);
    }

    Fixture(int lanes) {
        this(FormatLevel.NEWEST, lanes);
    }

    Fixture(FormatLevel level) {
        this(level, 4);
    }

    private Fixture(FormatLevel level, int lanes) {
        catalog = Catalog.empty(level);
        tick(0);
        save(create(EVENTS, lanes));
    }

    static CreateTable create(TableName name, int lanes) {
        return new CreateTable(
                name,
                COLUMNS,
                List.of(
                        SourceSpec.log("log", "/log", lanes),
                        SourceSpec.rows("rows", "/rows", lanes),
                        SourceSpec.files("files", "/files")));
    }

    static void assertRefused(Outcome<?> outcome, ErrorCode code, String... inMessage) {
        assertThat(outcome).isInstanceOfSatisfying(Outcome.Refused.class, refused -> {
            assertThat(refused.code()).as(refused.message()).isEqualTo(code);
            assertThat(refused.message()).contains("expected", "found");
            Arrays.stream(inMessage)
                    .forEach(part -> assertThat(refused.message()).contains(part));
        });
    }

    long now() {
        return catalog.clock().clockMs();
    }

    long horizon() {
        return catalog.clock().horizon();
    }

    Table table() {
        return requireNonNull(catalog.find(EVENTS));
    }

    long schemaId() {
        return table().schema().id();
    }

    LaneBounds lanes(String source) {
        return table().source(source).lanes();
    }

    List<String> manifests() {
        return table().source("files").files().manifests().stream()
                .map(Manifest::path)
                .toList();
    }

    Step apply(Command command) {
        Step step = catalog.apply(command);
        catalog = step.catalog();
        return step;
    }

    void tick(long elapsedMs) {
        apply(new Command.Tick(
                now() + elapsedMs, catalog.version(), RETENTION_MS, Long.MAX_VALUE, CatalogId.NONE, capacity));
    }

    /** Lets the horizon reach the newest version, if no pin holds it. */
    void outwaitRetention() {
        tick(0);
        tick(2 * RETENTION_MS);
    }

    Answer send(RequestId id, Request<?> request) {
        return requireNonNull(apply(new Command.Submit(now(), id, request.hashCode(), request, Identity.ANYONE))
                .answer());
    }

    @SuppressWarnings("unchecked") // Each kind of request has one kind of receipt.
    <R extends Receipt> Outcome<R> submit(Request<R> request) {
        return (Outcome<R>) ((Answer.Decided) send(new RequestId(now(), "n" + ++names), request)).outcome();
    }

    long save(Change... changes) {
        return submit(Commit.of("tester", changes)).orThrow().version();
    }

    /** Commits, expecting this refusal and no trace of it. */
    void refuse(ErrorCode code, Change change, String... inMessage) {
        Catalog before = catalog;
        assertRefused(submit(Commit.of("tester", change)), code, inMessage);
        assertThat(catalog.state())
                .isEqualTo(before.state().with(catalog.state().outcomes()));
    }

    Outcome<Receipt.Granted> acquire(String source, ClaimKind kind, String lanes, boolean force) {
        return submit(new AcquireClaim(EVENTS, source, kind, LaneSet.parse(lanes), "tester", TTL_MS, force));
    }

    /** Takes over these lanes, or all if none are named. */
    long claim(String source, ClaimKind kind, int... lanes) {
        return acquire(source, kind, LaneSet.of(lanes).toString(), true)
                .orThrow()
                .claim()
                .token();
    }

    /** The lane from its start, at its present revision. */
    LaneRange prefix(String source, int lane, long to) {
        return range(source, lane, lanes(source).start().get(lane), to);
    }

    private LaneRange range(String source, int lane, long from, long to) {
        LaneVector revision = lanes(source).revision();
        return new LaneRange(lane, from, to, revision.size() == 0 ? 0 : revision.get(lane));
    }

    Publish publication(String source, int lane, long to) {
        LaneRange range = range(source, lane, lanes(source).end().get(lane), to);
        return new Publish(EVENTS, source, claim(source, ClaimKind.WRITE, lane), schemaId(), List.of(range));
    }

    long publish(String source, int lane, long to) {
        return save(publication(source, lane, to));
    }

    /** A hand-off to files of what the lane holds below {@code to}, copied now under a new claim. */
    HandOff copy(String source, int lane, long to) {
        return handOff(source, claim(source, ClaimKind.MOVE, lane), schemaId(), prefix(source, lane, to));
    }

    HandOff handOff(String source, long token, long schemaId, LaneRange... ranges) {
        Destination files = new Destination.ToFiles(
                "files",
                FileToken.prefix(token) + ++names,
                Arrays.stream(ranges).mapToLong(LaneRange::length).sum());
        return new HandOff(EVENTS, source, token, schemaId, List.of(ranges), files);
    }

    Correct correction(int lane, Long... positions) {
        LaneBounds rows = lanes("rows");
        long token = claim("rows", ClaimKind.WRITE, lane);
        return new Correct(
                EVENTS,
                "rows",
                token,
                schemaId(),
                lane,
                rows.end().get(lane),
                rows.revision().get(lane),
                List.of(positions));
    }

    Fold fold(long token, long schemaId, List<String> manifests) {
        Snapshot base = table().source("files").files().snapshot();
        return new Fold(
                EVENTS,
                "files",
                token,
                schemaId,
                base == null ? null : base.id(),
                manifests,
                ++names,
                FileToken.prefix(token) + names);
    }

    Alter alter(SchemaEdit... edits) {
        return new Alter(EVENTS, schemaId(), List.of(edits));
    }

    static SchemaEdit add(String column) {
        return add(column, false);
    }

    static SchemaEdit add(String column, boolean uniqueField) {
        return new SchemaEdit.Add(column, ColumnType.parse("string"), uniqueField);
    }

    static SchemaEdit widen(String column, String type) {
        return new SchemaEdit.Widen(column, ColumnType.parse(type));
    }
}
