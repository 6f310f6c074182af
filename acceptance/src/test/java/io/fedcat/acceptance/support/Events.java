package io.fedcat.acceptance.support;

import static io.fedcat.model.claim.ClaimKind.WRITE;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** A table with a log, a row store and a file store, and short ways to change it. */
public record Events(FedcatClient client, TableName name, long firstSchemaId) {
    public static final TableName NAME = TableName.parse("tidewater.shipment_events");
    public static final String LOG = "log";
    public static final String ROWS = "rows";
    public static final String FILES = "files";
    public static final String AUTHOR = "test";

    private static final AtomicInteger TABLES = new AtomicInteger();
    private static final long LONGER_THAN_ANY_TEST_MS = Duration.ofHours(1).toMillis();

    /** A table under a name that no other test on the same cluster has. */
    public static Events create(FedcatClient client, int lanes) {
        return create(client, new TableName("tidewater", "events_" + TABLES.incrementAndGet()), lanes);
    }

    public static Events create(FedcatClient client, TableName name, int lanes) {
        Commit commit = Commit.of(AUTHOR, definition(name, lanes));
        return new Events(client, name, client.submit(commit).join().orThrow().version());
    }

    public static CreateTable definition(TableName name, int lanes) {
        return new CreateTable(
                name,
                List.of(
                        new ColumnSpec("event_id", ColumnType.parse("long"), true),
                        new ColumnSpec("weight", ColumnType.parse("decimal(9,2)"), false),
                        new ColumnSpec("seen_at", ColumnType.parse("timestamptz"), false)),
                List.of(
                        SourceSpec.log(LOG, "/stores/" + name + "/log", lanes),
                        SourceSpec.rows(ROWS, "/stores/" + name + "/rows", lanes),
                        SourceSpec.files(FILES, "/stores/" + name + "/files")));
    }

    /** The same table through another client. */
    public Events through(FedcatClient other) {
        return new Events(other, name, firstSchemaId);
    }

    public PinnedCut cut() {
        return client.cut(name).join();
    }

    public Table now() {
        return cut().table();
    }

    /** Claims those lanes, or all if none is named, and returns the token. */
    public long claim(String source, ClaimKind kind, int... lanes) {
        return acquire(claimRequest(source, kind, false, lanes)).token();
    }

    public long takeOver(String source, ClaimKind kind, int... lanes) {
        return acquire(claimRequest(source, kind, true, lanes)).token();
    }

    /** Claims all lanes of the log for a limited time. */
    public Claim claimFor(ClaimKind kind, Duration ttl) {
        return acquire(new AcquireClaim(name, LOG, kind, LaneSet.NONE, AUTHOR, ttl.toMillis(), false));
    }

    public AcquireClaim claimRequest(String source, ClaimKind kind, boolean force, int... lanes) {
        return new AcquireClaim(name, source, kind, LaneSet.of(lanes), AUTHOR, LONGER_THAN_ANY_TEST_MS, force);
    }

    /** Publishes the positions below {@code end} in every lane of the new log, and returns the write token. */
    public long fillLog(long end) {
        long token = claim(LOG, WRITE);
        List<LaneRange> ranges = IntStream.range(0, now().source(LOG).lanes().count())
                .mapToObj(lane -> LaneRange.of(lane, 0, end))
                .toList();
        save(new Publish(name, LOG, token, 0, ranges));
        return token;
    }

    public Publish publish(long token, int lane, long from, long to) {
        return new Publish(name, LOG, token, 0, List.of(LaneRange.of(lane, from, to)));
    }

    /** From the log to files, copied under the table's first schema. */
    public HandOff handOff(long token, int lane, long from, long to) {
        return handOffUnder(firstSchemaId, token, lane, from, to);
    }

    public HandOff handOffUnder(long schemaId, long token, int lane, long from, long to) {
        Destination files = new Destination.ToFiles(FILES, EveryRowOnce.manifest(token, lane, from, to), to - from);
        return new HandOff(name, LOG, token, schemaId, List.of(LaneRange.of(lane, from, to)), files);
    }

    /** Against the current schema. */
    public Alter alter(SchemaEdit... edits) {
        return new Alter(name, now().schema().id(), List.of(edits));
    }

    public Alter addColumn(String column) {
        return alter(new SchemaEdit.Add(column, ColumnType.parse("string")));
    }

    public CompletableFuture<Outcome<Receipt.Committed>> send(Change... changes) {
        return client.submit(Commit.of(AUTHOR, changes));
    }

    public Outcome<Receipt.Committed> commit(Change... changes) {
        return send(changes).join();
    }

    /** Commits changes that must be saved, and returns their version. */
    public long save(Change... changes) {
        return commit(changes).orThrow().version();
    }

    private Claim acquire(AcquireClaim request) {
        return client.submit(request).join().orThrow().claim();
    }
}
