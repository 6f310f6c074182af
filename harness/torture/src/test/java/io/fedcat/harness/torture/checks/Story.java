package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.harness.torture.history.Event;
import io.fedcat.harness.torture.history.Event.ClockRead;
import io.fedcat.harness.torture.history.Event.CutRead;
import io.fedcat.harness.torture.history.Event.Setup;
import io.fedcat.harness.torture.history.Event.TableSeen;
import io.fedcat.harness.torture.history.Event.Write;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.history.Recording;
import io.fedcat.harness.torture.wire.Writes;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.Clock;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Bounds;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes a history by hand. Each call takes a millisecond and follows the one before, unless the story turns back. */
final class Story {
    static final Tables TABLES = new Tables("test", Path.of("/stores"), 2);
    static final TableName TABLE = TABLES.real();
    static final long PIN_MS = 1000;
    static final long TTL_MS = 100;

    private final List<Event> events = new ArrayList<>();
    private final CreateTable creation = TABLES.creation(TABLE);
    private long now = 1000;

    /** It begins with the table's creation, as version 1. */
    Story() {
        this(true);
    }

    Story(boolean ownCluster) {
        events.add(new Setup("faults", 0, 3, ownCluster, false));
        commit(1, creation);
    }

    long now() {
        return now;
    }

    /** What follows happens from that time on, which may be in the past. */
    void at(long time) {
        now = time;
    }

    void waitMs(long ms) {
        now += ms * 1000;
    }

    Call call(String node, int status) {
        now += 1001;
        return new Call("client", node, now - 1000, now, status);
    }

    Call call() {
        return call("n1", Call.OK);
    }

    void add(Event event) {
        events.add(event);
    }

    RequestId send(RequestId id, Call call, Request<?> request, @Nullable Outcome<Receipt> outcome) {
        Writes.Letter letter = Writes.Letter.of(id, request);
        add(new Write(call, id, letter.kind(), letter.body(), outcome, null));
        return id;
    }

    RequestId saved(Request<?> request, Receipt receipt) {
        return send(RequestId.random(0), call(), request, new Outcome.Saved<>(receipt));
    }

    RequestId refused(Request<?> request, ErrorCode code) {
        return send(RequestId.random(0), call(), request, new Outcome.Refused<>(code, "no"));
    }

    RequestId commit(long version, Change... changes) {
        return saved(Commit.of("writer", changes), new Receipt.Committed(version));
    }

    /** A commit that was sent at that time, and is acknowledged only now. */
    void slowCommit(long sent, long version, Change change) {
        Call call = new Call("client", "n1", sent, now, Call.OK);
        send(
                RequestId.random(0),
                call,
                Commit.of("writer", change),
                new Outcome.Saved<>(new Receipt.Committed(version)));
    }

    /** Grants lane 0, by force. */
    void grant(long token, String source, ClaimKind kind) {
        grant(token, ask(source, kind, true));
    }

    void grant(long token, AcquireClaim ask) {
        Claim claim = new Claim(
                token, TABLE, ask.source(), ask.kind(), ask.lanes(), "writer", TTL_MS, now / 1000 + TTL_MS, null);
        saved(ask, new Receipt.Granted(claim));
    }

    void cut(long version, Table table) {
        cut(call(), null, version, table);
    }

    void cut(Call call, @Nullable String pin, long version, Table table) {
        int number = events.stream()
                .filter(event -> event instanceof TableSeen seen && seen.table().equals(table))
                .mapToInt(event -> ((TableSeen) event).number())
                .findFirst()
                .orElse(events.size());
        if (number == events.size()) {
            add(new TableSeen(number, table));
        }
        add(new CutRead(call, pin, version, PIN_MS, List.of(number)));
    }

    void clock(long version, long horizon) {
        add(new ClockRead(call(), new Clock(version, now / 1000 - 1, horizon, PIN_MS, FormatLevel.NEWEST)));
    }

    /** The table under its first schema, with these bounds on lane 0 of its log. */
    Table table(long changedAt, long start, long end, Manifest... manifests) {
        List<Column> columns = List.of(
                new Column(1, Cargo.KEY, ColumnType.parse("long"), true),
                new Column(2, Cargo.AMOUNT, ColumnType.parse("long"), false));
        LaneVector zeros = LaneVector.zeros(2);
        return new Table(
                TABLE,
                1,
                changedAt,
                new Schema(1, columns),
                List.of(
                        source(
                                0,
                                "id",
                                "amount",
                                new LaneBounds(LaneVector.of(start, 0), LaneVector.of(end, 0), LaneVector.EMPTY)),
                        source(1, "c1", "c2", new LaneBounds(zeros, zeros, zeros)),
                        source(2, "1", "2", new FileBounds(null, List.of(manifests)))));
    }

    String logLocation() {
        return creation.sources().get(0).location();
    }

    Set<Promise> broken() {
        return Judge.judge(new Recording(events)).brokenPromises();
    }

    static AcquireClaim ask(String source, ClaimKind kind, boolean force) {
        return new AcquireClaim(TABLE, source, kind, LaneSet.of(0), "writer", TTL_MS, force);
    }

    static Publish publish(String source, long token, long from, long to) {
        return new Publish(TABLE, source, token, 1, List.of(LaneRange.of(0, from, to)));
    }

    static HandOff toFiles(String source, long token, LaneRange range) {
        Destination files = new Destination.ToFiles(
                Tables.FILES, FileToken.prefix(token) + range.from(), range.to() - range.from());
        return new HandOff(TABLE, source, token, 1, List.of(range), files);
    }

    static Alter addColumn(long schemaId) {
        return new Alter(TABLE, schemaId, List.of(new SchemaEdit.Add("a", ColumnType.parse("int"))));
    }

    private Source source(int index, String key, String amount, Bounds bounds) {
        SourceSpec spec = creation.sources().get(index);
        List<Field> mapping = List.of(new Field(1, key, 1, false), new Field(2, amount, 1, false));
        return new Source(spec.name(), spec.kind(), spec.location(), 0, mapping, bounds);
    }
}
