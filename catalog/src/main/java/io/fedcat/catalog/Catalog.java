package io.fedcat.catalog;

import io.fedcat.catalog.access.Access;
import io.fedcat.catalog.access.Rights;
import io.fedcat.catalog.history.HistoryArchive;
import io.fedcat.catalog.history.Timeline;
import io.fedcat.catalog.history.Versions;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.catalog.outcomes.Attempt;
import io.fedcat.catalog.outcomes.Outcomes;
import io.fedcat.catalog.restore.Backups;
import io.fedcat.catalog.retention.PinnedEnds;
import io.fedcat.catalog.retention.Sharers;
import io.fedcat.catalog.retention.StoreUse;
import io.fedcat.catalog.tables.Authorship;
import io.fedcat.catalog.tables.ChangeListing;
import io.fedcat.catalog.tables.FoundTable;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.catalog.tables.Tables;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.codec.MemorySum;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.report.ClaimList;
import io.fedcat.model.report.Clock;
import io.fedcat.model.report.History;
import io.fedcat.model.report.PinList;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.report.SchemaHistory;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.RequestKind;
import io.fedcat.model.retention.Pin;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.retention.RetentionUpdate;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state machine, as an immutable value that any thread may read. The same commands always lead to the same catalog.
 *
 * <p>Reads throw {@link CatalogException}. Those that look into the past ({@link #cutAtPin}, {@link #history}, {@link
 * #changesAfter}, {@link #schemas} and {@link #retention}) take time in proportion to the table's commits that they pass,
 * and may block on the {@link HistoryArchive}.
 */
public final class Catalog implements CatalogView {
    public static final Catalog EMPTY = empty(FormatLevel.NEWEST);

    /** A leader's clock is never further ahead of the last stamp that it has revealed. It waits, if the log is slow. */
    public static final long CLOCK_LAG_MS = 1000;

    private final State state;
    private final long sumOfCounters;

    Catalog(State state) {
        this.state = state;
        this.sumOfCounters = state.sumOfCounters();
    }

    public static Catalog empty(FormatLevel level) {
        return new Catalog(State.empty(level));
    }

    /** Every use passes through here, so that no damaged counter is served, stored or given a new checksum. */
    State state() {
        MemorySum.require(sumOfCounters, state.sumOfCounters(), "the catalog's counters");
        return state;
    }

    /** @throws BrokenInvariant and nothing else, whatever the command holds */
    public Step apply(Command command) {
        State now = state().at(command.stampMs());
        if (command instanceof Command.Tick tick) {
            return new Step(new Catalog(now.tick(tick).raisedTo(tick.level())), null, List.of());
        }
        if (command instanceof Command.Skip skip) {
            return skip(now, skip);
        }
        Command.Submit submit = (Command.Submit) command;
        Rights rights;
        try {
            rights = now.access().rightsOf(submit.sender());
        } catch (CatalogException revoked) {
            return new Step(new Catalog(now), new Answer.Rejected(revoked.problem()), List.of());
        }
        return decideOnce(now, submit, rights);
    }

    /**
     * Called before each of these commands is applied, it makes that quicker. It changes nothing.
     *
     * @return a number without meaning. The caller must keep it somewhere, or the compiler may drop the work.
     */
    public long prefetch(List<Command> commands, int next) {
        return Prefetch.before(next, commands, state());
    }

    private static Step decideOnce(State now, Command.Submit submit, Rights rights) {
        RequestKind kind = RequestKind.of(submit.request());
        Attempt attempt = attempt(now, submit.sender(), submit.id(), submit.fingerprint(), submit.digest());
        Answer settled = now.outcomes().answerById(kind, attempt, now.clockMs());
        if (settled != null) {
            return new Step(new Catalog(now), settled, List.of());
        }
        Decision decision = Decision.of(now, submit.id(), submit.request(), rights);
        // Whoever can guess a request can send it.
        Outcomes outcomes = now.outcomes()
                .remember(
                        kind,
                        decision.lackedARight(submit.request()) ? attempt.keptPrivate() : attempt,
                        decision.outcome(),
                        now.clockMs(),
                        now.budgets().capacity(),
                        now.level());
        return new Step(
                new Catalog(decision.state().with(outcomes)),
                new Answer.Decided(decision.outcome()),
                decision.changed());
    }

    private static Step skip(State now, Command.Skip skip) {
        Attempt attempt = attempt(
                now, skip.sender(), skip.id(), skip.fingerprint(), skip.sender().isAnyone() ? 0 : Attempt.PRIVATE);
        Answer settled = now.outcomes().answerToSkipped(attempt, now.clockMs());
        Outcome<?> refusal = Decision.skipped(now).outcome();
        Outcomes outcomes = now.outcomes()
                .rememberSkipped(attempt, refusal, now.clockMs(), now.budgets().capacity(), now.level());
        return new Step(
                new Catalog(now.with(outcomes)), settled == null ? new Answer.Decided(refusal) : settled, List.of());
    }

    /** The same request from another principal is no retry, and must not learn the first one's outcome. */
    private static Attempt attempt(State now, Identity sender, RequestId id, int fingerprint, long digest) {
        return new Attempt(
                sender.principal(),
                id,
                fingerprint ^ sender.principal().hashCode(),
                now.level().has(FormatLevel.LEVEL_15) ? digest : 0);
    }

    @Override
    public CatalogTag tag() {
        return new CatalogTag(id(), state().restores().lastVersion());
    }

    public long clockMs() {
        return state().clockMs();
    }

    public CatalogId id() {
        return state().tables().catalogId();
    }

    @Override
    public long version() {
        return state().version();
    }

    /** Whether a request of this sender has been decided under this id. Its next under the same id then changes nothing. */
    public boolean remembers(Identity sender, RequestId id) {
        return state().outcomes().contains(sender.principal(), id);
    }

    @Override
    public Clock clock() {
        return new Clock(
                version(),
                state().clockMs(),
                state().horizon().version(),
                state().horizon().retentionMs(),
                level(),
                state().restores().plainKeysThrough(),
                state().restores().inheritedThrough());
    }

    @Override
    public FormatLevel level() {
        return state().level();
    }

    @Override
    public boolean covers(TableName name) {
        return true;
    }

    @Override
    public @Nullable Table find(TableName name) {
        return state().tables().findTable(name);
    }

    @Override
    public @Nullable FoundTable lookUp(TableName name) {
        return state().tables().lookUp(name);
    }

    @Override
    public long prefetchCuts(List<TableName> names) {
        return state().tables().prefetchCuts(names);
    }

    /** It is 0 if no table has that name. */
    public long idOf(TableName name) {
        return state().tables().idOf(name);
    }

    /** How many of the ids so far no table has. It rises with each table that is dropped. */
    public long endedTableIds() {
        return state().tables().lastId() - state().tables().size();
    }

    /** Visits the tables whose last change came after a version, in no useful order. Passing over the others is quick. */
    public void forEachTableChangedAfter(long version, Consumer<Table> visitor) {
        state().tables().forEachChangedAfter(version, visitor);
    }

    @Override
    public Cut cut(List<TableName> names) {
        return cut(
                version(),
                state().horizon().retentionMs(),
                names,
                name -> state().tables().get(name).table());
    }

    public Cut cutAtPin(String pinName, List<TableName> names) {
        Pin pin = state().pins().get(pinName);
        long pinnedForMs = Math.max(0, pin.expiresAtMs() - state().clockMs() - CLOCK_LAG_MS);
        return cut(pin.version(), pinnedForMs, names, name -> timeline(name).at(pin.version()));
    }

    /** A page of the tables whose names follow {@code after}, in one namespace or in all. */
    public TableList tables(@Nullable String namespace, @Nullable TableName after, int limit) {
        return tables(namespace, after, limit, Rights.OF_ANYONE);
    }

    /** Likewise, of those that the asker may read. */
    public TableList tables(@Nullable String namespace, @Nullable TableName after, int limit, Rights asker) {
        return page(new ReadableTables(state().tables(), asker).list(namespace, after), limit);
    }

    /** Likewise, with only the first of each namespace that follows that of {@code after}. */
    public TableList onePerNamespace(@Nullable TableName after, int limit, Rights asker) {
        return page(new ReadableTables(state().tables(), asker).onePerNamespace(after), limit);
    }

    /** Likewise, of those whose schema ids are above a version. */
    public TableList tablesDefinedAfter(
            long version, @Nullable String namespace, @Nullable TableName after, int limit, Rights asker) {
        return changedPage(version, version, namespace, after, limit, asker);
    }

    /** Likewise, of those that any commit has changed since a version, and with {@link TableList#dropped}. */
    public TableList tablesChangedAfter(
            long version, @Nullable String namespace, @Nullable TableName after, int limit, Rights asker) {
        return withDropped(changedPage(version, 0, namespace, after, limit, asker), namespace, asker);
    }

    private TableList changedPage(
            long version,
            long definedAfter,
            @Nullable String namespace,
            @Nullable TableName after,
            int limit,
            Rights asker) {
        ChangeListing listing =
                new ChangeListing(version, definedAfter, namespace, after, name -> asker.has(Privilege.READ, name));
        return page(listing.firstOf(state().tables(), pageSize(limit) + 1), limit);
    }

    private TableList page(Stream<TableName> names, int limit) {
        List<TableList.Entry> found = state().tables()
                .findAll(names.limit(pageSize(limit) + 1L).toList())
                .map(table -> new TableList.Entry(
                        table.name(),
                        table.id(),
                        table.changedAt(),
                        table.schema().id(),
                        table.schema().columns().size(),
                        table.sources().size(),
                        poolOf(table)))
                .toList();
        return new TableList(version(), found.subList(0, Math.min(limit, found.size())), found.size() > limit);
    }

    /** Likewise, with {@link TableList#dropped}. It looks at every departed source that is not yet freed. */
    public TableList tablesWithDropped(@Nullable String namespace, @Nullable TableName after, int limit, Rights asker) {
        return withDropped(tables(namespace, after, limit, asker), namespace, asker);
    }

    private TableList withDropped(TableList page, @Nullable String namespace, Rights asker) {
        if (page.more()) {
            return page;
        }
        List<TableList.Dropped> dropped = state().tables().departures().waiting(namespace, state().freeable()).stream()
                .filter(table -> asker.has(Privilege.READ, table.name()))
                .filter(table -> !state().restores().quarantined().contains(table.name()))
                .filter(table -> {
                    TableState live = state().tables().find(table.name());
                    return live == null || live.table().sources().isEmpty();
                })
                .toList();
        return new TableList(page.version(), page.tables(), false, dropped);
    }

    /** The holder of the table's pool claim, if it has one. */
    public @Nullable String poolOf(Table table) {
        Claim claim = poolClaimOn(table);
        return claim == null ? null : claim.holder();
    }

    public @Nullable Claim poolClaimOn(Table table) {
        return state().claims().poolClaimOn(table);
    }

    public ClaimList claims(TableName name) {
        if (idOf(name) == 0) {
            throw Tables.unknown(name);
        }
        return new ClaimList(state().clockMs(), state().claims().on(name));
    }

    /** It is refused in quarantine, so that repeatable work stops before it touches a store that may be another catalog's. */
    public ProgressList progress(TableName name) {
        state().restores().requireNotQuarantined(name);
        TableState table = state().tables().get(name);
        List<RestoreList.Restore> restores = state().restores().past();
        return new ProgressList(
                table.table().id(),
                restores.isEmpty() ? 0 : restores.get(restores.size() - 1).version(),
                table.progress().report(state().clockMs()));
    }

    public RowCounts rowCounts(TableName name) {
        TableState found = state().tables().get(name);
        return new RowCounts(
                found.table().id(),
                found.tally().deleted(),
                found.tally().notIngested(),
                found.tally().skipped(),
                found.tally().countedFrom(),
                found.formerSources(),
                found.tally().backedUp(),
                found.tally().correctedAt(),
                found.intake().firstPositions(),
                found.tally().ingested());
    }

    public boolean isQuarantined(TableName name) {
        return state().restores().quarantined().contains(name);
    }

    /** Whether edits have added rows in the lanes of other authors than statements. */
    public boolean hasRowsOfOtherAuthors(TableName name) {
        return state().tables().get(name).tally().authorship() == Authorship.ROWS_BEYOND_LANE_0;
    }

    public PinList pins() {
        return new PinList(
                state().clockMs(), state().horizon().version(), state().pins().all());
    }

    /** The table's newest commits, or the newest of those below the version {@code before}. */
    public History history(TableName name, @Nullable Long before, int limit) {
        if (before != null) {
            requireNotLost(before);
        }
        long through = before == null ? version() : Math.min(version(), Math.max(before, 1) - 1);
        return timeline(name).upTo(through, pageSize(limit));
    }

    /** The table's first commits after {@code version}, its drop among them. If there are none it costs one look-up. */
    public History changesAfter(TableName name, long version, int limit) {
        state().requireVersion(Limits.notNegative("a version", version));
        return timeline(name).after(version, pageSize(limit));
    }

    public SchemaHistory schemas(TableName name) {
        return schemas(name, bytes -> {});
    }

    /** @param gathered is told of the heap that the answer takes as it grows, and may end the walk by throwing */
    public SchemaHistory schemas(TableName name, LongConsumer gathered) {
        return timeline(name).schemasOf(state().tables().get(name).table().id(), gathered);
    }

    public Retention retention(TableName name) {
        return retentionSince(name, 0).recent();
    }

    /**
     * What the table's versions from {@code since} on use, for a collector that knows about the older versions already. The
     * update reaches back to the horizon if the table's sources have changed meanwhile, because a relocation also changes
     * where the older versions' data must be kept.
     */
    public RetentionUpdate retentionSince(TableName name, long since) {
        return retentionSince(name, since, bytes -> {});
    }

    /** @param gathered is told of the heap that the answer takes as it grows, and may end the walk by throwing */
    public RetentionUpdate retentionSince(TableName name, long since, LongConsumer gathered) {
        state().restores().requireNotQuarantined(name);
        long horizon = state().horizon().version();
        TableState newest = state().tables().find(name);
        long first = newest != null && horizon < since && since <= version() ? since : horizon;
        StoreUse use = new StoreUse(newest, gathered);
        PinnedEnds pinned = new PinnedEnds(state().pins(), gathered);
        List<Retention.Departed> departed = state().tables().departures().of(name, state().freeable());
        if (!state().tables().departures().has(name) || state().tables().hasHistory(name)) {
            timeline(name).forEachSince(first, table -> {
                use.add(table);
                pinned.add(table);
            });
        }
        if (first > horizon && use.sourcesChanged()) {
            return retentionSince(name, horizon, gathered);
        }
        List<Long> liveTokens =
                state().claims().on(name).stream().map(Claim::token).toList();
        return new RetentionUpdate(
                first,
                new Retention(
                        version(),
                        horizon,
                        state().claims().lastToken(),
                        liveTokens,
                        use.stores(),
                        departed,
                        id(),
                        newest == null ? List.of() : Sharers.of(newest.table(), state().tables()),
                        isCollectionPaused()),
                pinned.result(first, state().horizon().retentionMs()));
    }

    /** Whether the horizon has passed the newest backup. */
    public boolean isCollectionPaused() {
        return state().isCollectionPaused();
    }

    public Backups backups() {
        return state().backups();
    }

    /** A page of the quarantined tables follows {@code after}. */
    public RestoreList restores(@Nullable TableName after, int limit) {
        return state().restores()
                .report(after, pageSize(limit), state().backups().unnoticed());
    }

    @Override
    public void requireNotLost(long version) {
        state().restores().requireNotLost(version);
    }

    /** The history of all tables, for a node to move out of the heap. */
    public Versions versions() {
        return state().versions();
    }

    /** The same catalog, which reads its sealed history up to that version from the archive. */
    public Catalog withHistoryArchived(long version, HistoryArchive archive) {
        return new Catalog(state().with(state().versions().archivedThrough(version, archive)));
    }

    @Override
    public Access access() {
        return state().access();
    }

    public int tableCount() {
        return state().tables().size();
    }

    /** The size of the history that is retained. */
    public long historyBytes() {
        return state().budgets().historyBytes();
    }

    public int claimCount() {
        return state().claims().size();
    }

    private Timeline timeline(TableName name) {
        return new Timeline(
                name,
                find(name),
                state().tables().lastChange(name),
                state().versions(),
                state().horizon().version());
    }

    private static Cut cut(long version, long pinnedForMs, List<TableName> names, Function<TableName, Table> lookUp) {
        return new Cut(
                version,
                pinnedForMs,
                Limits.some("tables", names, Limits.TABLES_PER_CUT).stream()
                        .map(lookUp)
                        .map(Table::decodedAnew)
                        .toList());
    }

    private static int pageSize(int limit) {
        return (int) Limits.between("a limit", limit, 1, Limits.PAGE_SIZE);
    }
}
