package io.fedcat.cli.table;

import static io.fedcat.client.Blocking.await;
import static java.util.Objects.requireNonNullElse;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Grid;
import io.fedcat.cli.support.InputFile;
import io.fedcat.cli.support.LocationsOption;
import io.fedcat.cli.support.NodeSurvey;
import io.fedcat.cli.support.Text;
import io.fedcat.data.error.StoreException;
import io.fedcat.engines.splits.TableNames;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SetLayout;
import io.fedcat.model.change.SetMovePolicy;
import io.fedcat.model.change.SetNewFields;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.report.HealthList;
import io.fedcat.model.report.History;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.attach.ExistingTable;
import io.fedcat.stores.core.SumKeeping;
import io.fedcat.stores.location.Location;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.collect.AttachmentGaps;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "table", description = "Create, change and look at tables.")
public final class TableCommand extends CatalogCommand {
    @Command(description = "Create a table from a file such as examples/shipment_events.yaml, or propose such a file.")
    void create(
            @ArgGroup(exclusive = false) @Nullable InputFile file,
            @Mixin ProposalOptions proposal,
            @Mixin StoreDirectory stores,
            @Mixin StoreProbe probe)
            throws IOException {
        if (file == null) {
            if (proposal.many.areGiven()) {
                TopicProposals.Written written = proposal.proposeMany();
                print(written, written.text());
                written.requireAll();
                return;
            }
            ProposalOptions.Proposed proposed = proposal.propose(this::note);
            print(proposed, proposed.definition());
            return;
        }
        if (proposal.areGiven()) {
            throw ProposalOptions.misuse();
        }
        TableDefinition table = file.read(TableDefinition.class);
        report(save(Commit.of(user(), newSources(stores, probe).creationOf(table))), "Created " + table.table());
        NamePlating.post(catalog(), StoreSettings.ofThisProcess(), table.table());
    }

    @Command(description = "List the tables, of one namespace or of all.")
    void list(@Parameters(paramLabel = "NAMESPACE", arity = "0..1") @Nullable String namespace) {
        List<TableList> pages = TableNames.pages(catalog(), namespace).toList();
        TableList all = new TableList(
                pages.get(pages.size() - 1).version(),
                pages.stream().flatMap(page -> page.tables().stream()).toList(),
                false);
        Grid grid = new Grid("TABLE", "ID", "CHANGED AT", "COLUMNS", "SOURCES");
        all.tables()
                .forEach(table ->
                        grid.row(table.name(), table.id(), table.changedAt(), table.columns(), table.sources()));
        print(all, grid);
    }

    @Command(description = "Show each table's health, its rows in each source, and how far its workers are behind.")
    void health(
            @Parameters(paramLabel = "NAMESPACE", arity = "0..1") @Nullable String namespace,
            @Option(names = "--all", description = "List every table, also of more than 1,000.") boolean all) {
        List<TableHealth> tables = new ArrayList<>();
        HealthList page;
        do {
            page = catalog()
                    .health(
                            namespace,
                            tables.isEmpty()
                                    ? null
                                    : tables.get(tables.size() - 1).name(),
                            Limits.PAGE_SIZE)
                    .join();
            tables.addAll(page.tables());
        } while (page.more());
        print(new HealthList(tables, false), all ? HealthText.of(tables) : HealthText.summaryOf(tables));
    }

    @Command(description = "Show a table's columns and sources.")
    void show(
            @Parameters(paramLabel = "TABLE") TableName name,
            @Option(names = "--yaml", description = "Print its definition, as 'table create' and 'apply' read it.")
                    boolean yaml) {
        Table table = catalog().cut(name).join().table();
        if (yaml) {
            TableDefinition definition = TableDefinition.of(table);
            print(definition, DefinitionText.of(definition));
            return;
        }
        print(
                table,
                TableText.heading(table) + "\n\n" + TableText.schema(table) + "\n\n" + TableText.sources(table)
                        + TableText.movePolicies(table) + TableText.upsert(table) + TableText.layout(table));
    }

    @Command(
            description =
                    "Drop a table and end its claims. Once no cut is pinned, a collector deletes its rows and files."
                            + " What a restore or a salvage has kept stays until 'backup discard', and a drop in quarantine deletes nothing.")
    void drop(@Parameters(paramLabel = "TABLE") TableName name) {
        AtomicBoolean wasRestored = new AtomicBoolean();
        edit(
                name,
                table -> {
                    wasRestored.set(table.restoredAt() > 0);
                    return new DropTable(name, table.schema().id());
                },
                "Dropped " + name);
        if (wasRestored.get()) {
            note(
                    ("the table is older than the last restore. What that found in its stores stays until: fedcat backup discard %s --yes."
                                    + " If the table was still in quarantine, fedcat deletes nothing of it")
                            .formatted(name));
        }
    }

    @Command(description = "Add a source to a table. The file holds one entry of a table's 'sources'.")
    void attach(
            @Parameters(paramLabel = "TABLE") TableName name,
            @Mixin InputFile file,
            @Mixin StoreDirectory stores,
            @Mixin StoreProbe probe,
            @Option(
                            names = "--allow-overlap",
                            paramLabel = "LANES",
                            arity = "0..1",
                            description =
                                    "The lanes that were truncated, as in 0,3-5. They begin anew at their start, even below what"
                                            + " the table took from them before. A log of one lane need name none.")
                    @Nullable
                    LaneSet truncated,
            @Option(
                            names = "--new-from",
                            paramLabel = "LANE=POSITION",
                            split = ",",
                            description =
                                    "Where the new records of a truncated lane begin. It is needed if rows at or after the lane's"
                                            + " start were deleted or updated, or are older than a column. Those below this position read as they did.")
                    @Nullable
                    Map<Integer, Long> newFrom,
            @Mixin NoticeOption notice)
            throws IOException {
        SourceSpec read = file.read(SourceSpec.class);
        SourceSpec given = stores.asBeforeARestore(catalog(), name, read);
        if (stores.isUsedLog(given, this::clusterId)) {
            throw NewSources.usedLog(given);
        }
        SourceSpec source = newSources(stores, probe)
                .checked(List.of(stores.resolve(given, this::clusterId)))
                .get(0);
        Map<Integer, Long> firstNew = requireNonNullElse(newFrom, Map.of());
        boolean keepsMarks = await(catalog().clock()).level().has(FormatLevel.LEVEL_14);
        Outcome<Receipt.Committed> outcome = editor(notice).edit(name, firstNew, table -> {
            NewSources.requireOwnLocation(source, locations -> locations.maintainedByOwners(table));
            SourceSpec marked = probe.marked(source);
            try (Stores opened = new Stores()) {
                new AttachmentGaps(WorkerContext.of(catalog(), opened, name, "attach"), table).noteBefore(marked);
            }
            return new AttachSource(
                            name,
                            table.schema().id(),
                            marked,
                            truncated != null,
                            requireNonNullElse(truncated, LaneSet.NONE),
                            false)
                    .withNewFrom(keepsMarks ? firstNew : Map.of());
        });
        report(saved(outcome), "Attached " + source.name());
        if (!given.equals(read)) {
            note(
                    "a restore has lost this source, which gets its former location. For its rows: fedcat backup export %s DIR"
                            .formatted(name));
        }
        if (truncated != null && !keepsMarks) {
            note(
                    "warning: below format level 14, in the lanes that begin anew, a record shows what it holds under each key, even if it is older than the column");
        }
        if (source.kind() == SourceKind.LOG && !probe.skipped) {
            new LogHandover(catalog(), name, user(), this::note).holdResumedRecords(source.name());
        }
    }

    @Command(
            name = "attach-iceberg",
            description = "Add an Iceberg table's current snapshot to a table, as history that is only read.")
    void attachIceberg(
            @Parameters(paramLabel = "TABLE") TableName name,
            @Parameters(
                            paramLabel = "METADATA",
                            description =
                                    "The Iceberg table's current metadata file, or its directory. With --rest, its NAMESPACE.NAME.")
                    String metadata,
            @Mixin IcebergAttachment attachment) {
        attachment.level = await(catalog().clock()).level();
        try (Stores stores = new Stores(personalStoreSettings())) {
            if (attachment.replace) {
                Table before = await(catalog().cut(name)).table();
                attachment.replaced = before.find(attachment.source)
                        .filter(Source::showsAttachedTable)
                        .map(source -> new FileStore.Replaced(source, new SumKeeping(stores, before)))
                        .orElse(null);
            }
            ExistingTable existing = attachment.find(metadata);
            edit(
                    name,
                    table -> attachment.change(stores, table, existing, this::note),
                    "Attached " + attachment.source);
        }
    }

    @Command(description = "Remove a source that shows no rows.")
    void detach(
            @Parameters(paramLabel = "TABLE") TableName name,
            @Parameters(paramLabel = "SOURCE") String source,
            @Option(
                            names = "--discard",
                            description =
                                    "Remove a log or an attached Iceberg table although it shows rows. They leave the table."
                                            + " For a source that has left already: stop trying to free its store.")
                    boolean discard) {
        List<Retention.Departed> givenUp = discard ? DepartedSources.giveUp(catalog(), name, source) : List.of();
        if (!givenUp.isEmpty()) {
            print(
                    new DepartedSources.GivenUp(name, givenUp),
                    "No collector will try to free %s any more.".formatted(source));
            return;
        }
        Outcome.Saved<Receipt.Committed> saved =
                edit(name, table -> new DetachSource(name, table.schema().id(), source, discard), "Detached " + source);
        new LogHandover(catalog(), name, user(), this::note)
                .tellFinalStarts(source, saved.receipt().version());
    }

    @Command(description = "Change a source's location or its options. The new location must lead to the same data.")
    void relocate(
            @Parameters(paramLabel = "TABLE") TableName name,
            @Parameters(paramLabel = "SOURCE") String source,
            @Parameters(paramLabel = "LOCATION") String given,
            // It lets the command run where the stores cannot be reached; the time that it saves was not measured. It
            // is off because a wrong location or an unsafe store then shows only later, in a worker or a query. Turn it
            // on only on a machine that cannot reach the stores. See journal/decisions/checking-a-log.md.
            @Option(names = "--no-check", description = "Do not look for the source's data there first.")
                    boolean unchecked,
            @Mixin NoticeOption notice) {
        String location = StoreDirectory.isAbsolute(given)
                ? given
                : Path.of(given).toAbsolutePath().normalize().toString();
        Relocation relocation = new Relocation(editor(notice), name, source, location);
        report(
                saved(
                        unchecked
                                ? relocation.unchecked()
                                : relocation.checked((before, relocated) -> RelocationCheck.require(
                                        before,
                                        relocated,
                                        catalog().catalogTag().join().restoredAt()))),
                "Relocated " + source);
        NamePlating.post(catalog(), StoreSettings.ofThisProcess(), name);
        relocation.advice().ifPresent(this::note);
    }

    @Command(description = "Say where and when 'fedcat workers' moves the rows of a log or a row store.")
    void move(
            @Parameters(paramLabel = "TABLE") TableName name,
            @Parameters(paramLabel = "SOURCE") String source,
            @Option(names = "--to", paramLabel = "SOURCE", description = "Without it, the rows stay where they are.")
                    @Nullable
                    String to,
            @Option(
                            names = "--leave",
                            paramLabel = "TIME",
                            defaultValue = "2m",
                            description = "Rows younger than this stay. Default: 2m.")
                    Duration leave,
            @Option(
                            names = "--every",
                            paramLabel = "TIME",
                            defaultValue = "30s",
                            description = "How often each lane is handed off. Default: 30s.")
                    Duration every) {
        MovePolicy move = to == null ? null : new MovePolicy(to, TimeSpan.of(leave), TimeSpan.of(every));
        edit(
                name,
                table -> new SetMovePolicy(name, table.schema().id(), source, move),
                (move == null ? "Removed" : "Set") + " the move policy of '" + source + "'");
    }

    @Command(
            description =
                    "Say how rows are arranged in the files, or with no option that they stay as they come. The folder rewrites older files.")
    void layout(
            @Parameters(index = "0", paramLabel = "TABLE") TableName name,
            @Option(
                            names = "--partition-by",
                            paramLabel = "COLUMN",
                            split = ",",
                            description = "A column, or hour(), day(), month() or year() of one.")
                    @Nullable
                    List<String> partitionBy,
            @Option(
                            names = "--sort-by",
                            paramLabel = "COLUMN",
                            split = ",",
                            description = "The order within each partition.")
                    @Nullable
                    List<String> sortBy) {
        edit(
                name,
                table -> new SetLayout(
                        name,
                        table.schema().id(),
                        Objects.requireNonNullElse(partitionBy, List.of()),
                        Objects.requireNonNullElse(sortBy, List.of())),
                (partitionBy == null && sortBy == null ? "Removed" : "Set") + " the layout");
    }

    @Command(
            name = "new-fields",
            description = "Say what becomes of the fields that producers send and no column reads.")
    void newFields(
            @Parameters(index = "0", paramLabel = "TABLE") TableName name,
            @Parameters(index = "1", paramLabel = "add|report|ignore") NewFields.Policy policy,
            @Option(names = "--source", paramLabel = "LOG", description = "Default: the table's first log.") @Nullable
                    String source,
            @Option(
                            names = "--known",
                            paramLabel = "PATH",
                            split = ",",
                            description = "Also leave this field out: never add, keep or report it.")
                    @Nullable
                    List<String> known) {
        edit(
                name,
                table -> {
                    Source log = source != null
                            ? table.source(source)
                            : table.sources().stream()
                                    .filter(each -> each.kind() == SourceKind.LOG)
                                    .findFirst()
                                    .orElseThrow(() ->
                                            ExitCode.USAGE.failure("expected " + name + " to have a log; found none"));
                    List<String> all = new ArrayList<>(Objects.requireNonNullElse(log.newFields(), NewFields.DEFAULT)
                            .known());
                    all.addAll(Objects.requireNonNullElse(known, List.of()));
                    return new SetNewFields(name, table.schema().id(), log.name(), policy, all);
                },
                "Set the policy for new fields");
    }

    @Command(
            description =
                    "List the tables that hold a log, and confirm that no other reads it. Collectors trim a topic only after that.")
    void trim(
            @Parameters(index = "0", paramLabel = "TABLE") TableName name,
            @Parameters(
                            index = "1",
                            arity = "0..1",
                            paramLabel = "SOURCE",
                            description = "Default: the table's only log.")
                    @Nullable
                    String source,
            @Option(
                            names = "--yes",
                            description = "Confirm that every table that reads the log, in any catalog, is listed.")
                    boolean yes,
            @Option(
                            names = "--release",
                            paramLabel = "TABLE",
                            description =
                                    "With --yes, first end the hold of a table that does not have the log at this location.")
                    @Nullable
                    List<TableName> released,
            @Mixin LocationsOption locations) {
        try (Stores stores = new Stores(locations.storeSettings(clientOptions()))) {
            TrimListing listing = TrimListing.of(
                    WorkerContext.of(catalog(), stores, name, user()),
                    source,
                    yes,
                    Objects.requireNonNullElse(released, List.of()));
            print(listing, listing.grid());
        }
        if (!yes) {
            throw ExitCode.REFUSED.failure("if these are all the tables that read the log, in any catalog, add --yes."
                    + " If one is missing, run 'fedcat publisher --once' for it first, or it would lose rows");
        }
        note("collectors may now delete the records that all of these have let go. A topic also needs ?trim=true");
    }

    @Command(description = "Make a table keyed, so that each key has one row, which later records replace or delete.")
    void upsert(
            @Parameters(paramLabel = "TABLE") TableName name,
            @Mixin UpsertOptions options,
            @Mixin LocationsOption locations) {
        try (Stores stores = new Stores(locations.storeSettings(clientOptions()))) {
            UpsertOptions.Result result = options.apply(
                    WorkerContext.of(catalog(), stores, name, user()).withListener(event -> {}),
                    warning -> note("warning: " + warning));
            print(result, result.text());
        }
    }

    @Command(name = "add-lanes", description = "Add empty lanes to a log or a row store.")
    void addLanes(
            @Parameters(paramLabel = "TABLE") TableName name,
            @Parameters(paramLabel = "SOURCE") String source,
            @Parameters(paramLabel = "COUNT", description = "How many more.") int count) {
        Limits.between("the number of new lanes", count, 1, Limits.LANES_PER_SOURCE);
        edit(
                name,
                table -> {
                    int lanes = table.source(source).lanes().count();
                    requireWritable(table, table.source(source), lanes + count);
                    return new AddLanes(name, table.schema().id(), source, lanes, LaneVector.zeros(count));
                },
                "Added " + Text.count(count, "lane") + " to " + source);
    }

    private void requireWritable(Table table, Source source, int lanes) {
        if (source.kind() != SourceKind.LOG || new Location(source.location()).isLocal()) {
            return;
        }
        try (Stores stores = new Stores()) {
            int partitions = stores.log(table, source).writableLanes(lanes);
            if (partitions < lanes) {
                throw ExitCode.USAGE.failure("expected a partition for each of " + lanes + " lanes; found " + partitions
                        + ". Add partitions to the topic instead. A publisher then adds their lanes by itself");
            }
        } catch (StoreException e) {
            // Such a lane does no harm, so this is no reason to refuse.
            note("warning: " + e.getMessage() + ". A lane that has no partition stays empty");
        }
    }

    @Command(description = "Show who changed a table last, and under which token.")
    void history(
            @Parameters(paramLabel = "TABLE") TableName name,
            @Option(names = "--before", paramLabel = "VERSION", description = "Show only older commits.") @Nullable
                    Long before,
            @Option(
                            names = "--limit",
                            paramLabel = "N",
                            defaultValue = "20",
                            description = "How many commits. Default: 20.")
                    int limit) {
        History history = catalog().history(name, before, limit).join();
        print(history, TableText.history(history, catalog().clock().join().clockMs()));
    }

    @Command(description = "Print each commit to a table as it is saved. It misses none, even if nodes fail.")
    void watch(
            @Parameters(paramLabel = "TABLE") TableName name,
            @Option(names = "--after", paramLabel = "VERSION", description = "Where to begin. Default: the newest.")
                    @Nullable
                    Long after,
            @Option(names = "--limit", paramLabel = "N", description = "End after this many commits.") @Nullable
                    Long limit) {
        long from = after == null ? catalog().cut(name).join().version() : after;
        Watch watch = new Watch(catalog(), name, from, this::note);
        // A closed pipe, as after 'head', shows only as an error on the stream.
        for (long printed = 0; (limit == null || printed < limit) && !out().checkError(); printed++) {
            History.Entry entry = watch.next();
            print(entry, TableText.lines(entry));
        }
    }

    @Command(description = "Show what the collector must keep of a table's stores.")
    void retention(@Parameters(paramLabel = "TABLE") TableName name) {
        Retention retention = catalog().retention(name).join();
        print(retention, TableText.retention(retention));
    }

    private NewSources newSources(StoreDirectory stores, StoreProbe probe) {
        return new NewSources(catalog(), stores, probe, this::clusterId, this::note);
    }

    private String clusterId() {
        return new NodeSurvey(catalog(), clientOptions()).any().cluster();
    }

    private Outcome.Saved<Receipt.Committed> edit(TableName name, Function<Table, Change> change, String done) {
        return edit(name, new NoticeOption(), change, done);
    }

    private TableEditor editor(NoticeOption notice) {
        return new TableEditor(catalog(), user(), personalStoreSettings(), notice);
    }

    private Outcome.Saved<Receipt.Committed> edit(
            TableName name, NoticeOption notice, Function<Table, Change> change, String done) {
        Outcome.Saved<Receipt.Committed> saved = saved(editor(notice).edit(name, change));
        report(saved, done);
        return saved;
    }

    private void report(Outcome.Saved<Receipt.Committed> saved, String done) {
        print(saved, done + " at version " + saved.receipt().version() + ".");
    }
}
