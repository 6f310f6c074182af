package io.fedcat.client;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.transport.Call;
import io.fedcat.client.transport.InProcessTransport;
import io.fedcat.client.transport.Query;
import io.fedcat.client.transport.Reply;
import io.fedcat.client.transport.Tasks;
import io.fedcat.client.transport.Transport;
import io.fedcat.model.Limits;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.AccessList;
import io.fedcat.model.report.ClaimList;
import io.fedcat.model.report.Clock;
import io.fedcat.model.report.ClockReading;
import io.fedcat.model.report.HealthList;
import io.fedcat.model.report.History;
import io.fedcat.model.report.PinList;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.retention.IncrementalRetention;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.retention.RetentionUpdate;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a catalog cluster. It is safe for any number of threads.
 *
 * <p>Every call tries node after node until its timeout. A read of the past waits up to a minute longer for a node that is at work on it. A read that fails does so with a {@link CatalogException},
 * whose code is {@code unavailable} if no majority answered. A cut fails early, as {@code overloaded}, only once the
 * nodes have been overloaded for long; its problem then says when to retry. A write ends in an {@link Outcome}, and fails only if it is
 * malformed, or was never sent for want of a credential. Futures complete on the client's event loop, so callbacks must not block.
 */
public final class FedcatClient implements AutoCloseable {
    private final Tasks loop;
    private final Transport caller;
    private final CutReader cuts;
    private final Writer writer;
    private final ClaimKeeper keeper;
    private final ClusterAdmin admin;
    private final Runnable onClose;

    FedcatClient(Tasks loop, Transport caller, ClientOptions options, Runnable onClose) {
        this.loop = loop;
        this.caller = caller;
        this.cuts = new CutReader(loop, caller, options.heldTables());
        this.writer = new Writer(caller);
        this.keeper = new ClaimKeeper(loop, writer);
        this.admin = new ClusterAdmin(caller, options.credentials().authority());
        this.onClose = onClose;
    }

    /** A client with an event loop of its own. It opens connections as it needs them. */
    public static FedcatClient connect(ClientOptions options) {
        if (options.isInProcess()) {
            return inProcess(options);
        }
        ClientThreads threads = new ClientThreads(1);
        return threads.connect(options, threads::close);
    }

    static FedcatClient inProcess(ClientOptions options) {
        InProcessTransport transport = new InProcessTransport(options.nodes().get(0), options.timeout());
        return new FedcatClient(transport.tasks(), transport, options, () -> {});
    }

    /** From URLs between commas, with the default options. */
    public static FedcatClient connect(String urls) {
        return connect(ClientOptions.parse(urls));
    }

    /** See {@link #cut(List)}. */
    public CompletableFuture<PinnedCut> cut(TableName table) {
        return cut(List.of(table));
    }

    /**
     * These tables at one version, which includes every commit saved before this call. It is never older than a cut
     * that this method has delivered before, also when calls overlap.
     */
    public CompletableFuture<PinnedCut> cut(List<TableName> tables) {
        return cuts.read(Limits.some("tables", tables, Limits.TABLES_PER_CUT));
    }

    /** These tables at the version of a named pin. Only such cuts may be older than earlier ones. */
    public CompletableFuture<PinnedCut> cutAtPin(String pin, List<TableName> tables) {
        long askedAt = System.nanoTime();
        Query query = new Query("/v1/cut").with("pin", pin);
        tables.stream().distinct().forEach(table -> query.with("table", table));
        return caller.call(Call.readOfThePast(query)).thenCompose(reply -> {
            Cut cut = Json.readReply(reply.bodyIfOk(), Cut.class);
            long restoredAt = requireNonNull(reply.catalog()).restoredAt();
            CompletableFuture<Long> plainKeys = cut.tables().stream().anyMatch(Table::hasFieldsBeyondPaths)
                    ? clock().thenApply(PlainKeys::through)
                    : CompletableFuture.completedFuture(0L);
            return plainKeys.thenApply(through -> {
                List<Table> found = cut.tables().stream()
                        .map(table -> table.afterRestore(restoredAt).withPlainKeysThrough(through))
                        .toList();
                return new PinnedCut(new Cut(cut.version(), cut.pinnedForMs(), found), askedAt);
            });
        });
    }

    /** These tables at any version from the horizon on, under a new named pin that expires after {@code pinFor}. */
    public CompletableFuture<PinnedCut> cutAt(long version, List<TableName> tables, String holder, Duration pinFor) {
        TakePin pin = new TakePin("cut-" + UUID.randomUUID(), version, holder, pinFor.toMillis());
        return submit(pin)
                .thenCompose(outcome -> cutAtPin(outcome.orThrow().pin().name(), tables));
    }

    /** Drops what the client holds of a table, so that its next cut is sent whole. */
    public void forget(TableName table) {
        cuts.forget(table);
    }

    /**
     * Sends a commit, or a request about claims or pins, under a new id. If the principal lacks the grant, the future fails
     * as {@code forbidden}, or the outcome is unknown if a copy that was sent may have applied.
     */
    public <R extends Receipt> CompletableFuture<Outcome<R>> submit(Request<R> request) {
        return writer.submit(request);
    }

    /** Sends a request under a given id: one from {@link #newRequestId}, or from an unknown outcome. */
    public <R extends Receipt> CompletableFuture<Outcome<R>> submit(RequestId id, Request<R> request) {
        return writer.submit(id, request, false);
    }

    /** Like {@link #submit(Request)}, under an id from {@link #newRequestId} that nothing has been sent under yet. */
    public <R extends Receipt> CompletableFuture<Outcome<R>> submitNew(RequestId id, Request<R> request) {
        return writer.submit(id, request, true);
    }

    /** An id for a caller that must record it before sending. It should be used within minutes. */
    public CompletableFuture<RequestId> newRequestId() {
        return writer.newId();
    }

    /** Renews a claim that was just granted, in the background, until it is released or ends. */
    public HeldClaim keepRenewed(Claim claim) {
        return keeper.keep(claim);
    }

    /**
     * The catalog that this client talks to. It changes only to a later restore of the same catalog, and the calls that are
     * under way then fail. So a reply came from this catalog if the tag is the same before the call and after it.
     */
    public CompletableFuture<CatalogTag> catalogTag() {
        return caller.catalogTag();
    }

    public CompletableFuture<Clock> clock() {
        return caller.get(new Query("/v1/clock"), Clock.class);
    }

    /** Who the catalog takes this client for. It fails if the credential is not accepted, or has no grant. */
    public CompletableFuture<String> principal() {
        return caller.get(new Query("/v1/clock"), ClockReading.class).thenApply(ClockReading::principal);
    }

    /** The same, with the scopes that it may read. */
    public CompletableFuture<ClockReading> standing() {
        return caller.get(new Query("/v1/clock").with("scopes", true), ClockReading.class);
    }

    /** One page of tables, of one namespace or of all, starting after a given name or at the first. */
    public CompletableFuture<TableList> tables(@Nullable String namespace, @Nullable TableName after, int limit) {
        return caller.get(
                new Query("/v1/tables")
                        .with("namespace", namespace)
                        .with("after", after)
                        .with("limit", limit),
                TableList.class);
    }

    /**
     * The first page of the tables that were created, or whose schema or sources changed, after a version.
     */
    public CompletableFuture<TableList> tablesDefinedAfter(long version, @Nullable String namespace, int limit) {
        return caller.get(
                new Query("/v1/tables")
                        .with("defined_after", version)
                        .with("namespace", namespace)
                        .with("limit", limit),
                TableList.class);
    }

    /** As {@link #tables}, of those that a commit has changed since a version. A node of an earlier release lists them all. */
    public CompletableFuture<TableList> tablesChangedAfter(
            long version, @Nullable String namespace, @Nullable TableName after, int limit) {
        return caller.get(
                new Query("/v1/tables")
                        .with("changed_after", version)
                        .with("namespace", namespace)
                        .with("after", after)
                        .with("limit", limit),
                TableList.class);
    }

    /** The namespaces in which this client may read a table, in order. It does not list their other tables. */
    public CompletableFuture<List<String>> namespaces() {
        return namespacesAfter(null, new LinkedHashSet<>());
    }

    private CompletableFuture<List<String>> namespacesAfter(@Nullable TableName after, Set<String> found) {
        Query query = new Query("/v1/tables")
                .with("per_namespace", 1)
                .with("after", after)
                .with("limit", Limits.PAGE_SIZE);
        return caller.get(query, TableList.class).thenCompose(page -> {
            page.tables().forEach(table -> found.add(table.name().namespace()));
            return page.more()
                    ? namespacesAfter(
                            page.tables().get(page.tables().size() - 1).name(), found)
                    : CompletableFuture.completedFuture(List.copyOf(found));
        });
    }

    /** The health of one page of tables, as one node sees it. See {@link #tables}. */
    public CompletableFuture<HealthList> health(@Nullable String namespace, @Nullable TableName after, int limit) {
        return caller.get(
                new Query("/v1/health")
                        .with("namespace", namespace)
                        .with("after", after)
                        .with("limit", limit),
                HealthList.class);
    }

    /** The tables that one node found in trouble at its last look at all of them, the worst first. */
    public CompletableFuture<HealthList> troubledTables(int limit) {
        return caller.get(new Query("/v1/health/troubled").with("limit", limit), HealthList.class);
    }

    /** Sends a pool's report to every known node, once. It fails if any node did not take it. */
    public CompletableFuture<Void> report(PoolReport report) {
        Call call = Call.post(PoolReport.PATH, Json.write(report));
        return caller.knownNodes()
                .thenCompose(nodes -> CompletableFuture.allOf(nodes.stream()
                        .map(node -> caller.call(call.onlyAt(node)).thenAccept(Reply::bodyIfOk))
                        .toArray(CompletableFuture<?>[]::new)));
    }

    public CompletableFuture<ClaimList> claims(TableName table) {
        return caller.get(Query.of(table, "claims"), ClaimList.class);
    }

    /** The notes in which ingests and inboxes record how far they have come. */
    public CompletableFuture<ProgressList> progress(TableName table) {
        return caller.get(Query.of(table, "progress"), ProgressList.class);
    }

    public CompletableFuture<RowCounts> rowCounts(TableName table) {
        return caller.get(Query.of(table, "row-counts"), RowCounts.class);
    }

    public CompletableFuture<PinList> pins() {
        return caller.get(new Query("/v1/pins"), PinList.class);
    }

    /** A table's last commits: of all, or of those before a version. */
    public CompletableFuture<History> history(TableName table, @Nullable Long before, int limit) {
        return caller.json(
                Call.readOfThePast(
                        Query.of(table, "history").with("before", before).with("limit", limit)),
                History.class);
    }

    /**
     * A table's first commits after a version, waiting up to {@code wait} (a minute at most) if there are none yet. To
     * follow a table without missing a change, ask again after {@link History#through}.
     */
    public CompletableFuture<History> changesAfter(TableName table, long version, int limit, Duration wait) {
        Call call = Call.await(
                wait,
                leftMs -> Query.of(table, "history")
                        .with("after", version)
                        .with("limit", limit)
                        .with("wait_ms", leftMs));
        return caller.json(call, History.class);
    }

    /** What the collector must keep of a table. */
    public CompletableFuture<Retention> retention(TableName table) {
        return caller.json(
                Call.readOfThePast(Query.of(table, "retention")).taking(Duration.ofSeconds(5)), Retention.class);
    }

    /**
     * The same for a collector that asks again and again. The catalog reads only the commits since the last call.
     *
     * @param known what the last call for this table gave, or {@link IncrementalRetention#NONE}
     */
    public CompletableFuture<IncrementalRetention> retention(TableName table, IncrementalRetention known) {
        Query query = Query.of(table, "retention-update").with("since", known.version());
        return caller.json(Call.readOfThePast(query).taking(Duration.ofSeconds(5)), RetentionUpdate.class)
                .thenCompose(update -> known.accepts(update)
                        ? CompletableFuture.completedFuture(known.plus(update))
                        : retention(table, IncrementalRetention.NONE));
    }

    /** The access keys and grants that are this client's own, or that it may change with {@link ChangeAccess}. */
    public CompletableFuture<AccessList> access() {
        return caller.get(new Query("/v1/access"), AccessList.class);
    }

    /** Runs tasks on the thread that this client's futures complete on. They must not block. */
    public Executor eventLoop() {
        return loop::execute;
    }

    /** The operator's calls. */
    public ClusterAdmin cluster() {
        return admin;
    }

    /** Closes the connections. Calls under way fail or end unknown, and claims are left to expire. */
    @Override
    public void close() {
        loop.execute(() -> {
            keeper.close();
            caller.close();
            onClose.run();
        });
    }
}
