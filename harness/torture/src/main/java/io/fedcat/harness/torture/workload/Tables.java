package io.fedcat.harness.torture.workload;

import io.fedcat.harness.torture.history.Cargo;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.change.UpsertSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A run's tables. The real one has stores, and real workers. Paper tables exist only in the catalog, so their writers
 * can break every rule, hundreds of times a second.
 *
 * @param stores the directory for the real table's stores
 * @param servers which keep its log and its rows, in a run on real stores
 */
public record Tables(String namespace, Path stores, int logLanes, Optional<RealStores> servers) {
    public static final String LOG = "log";
    public static final String ROWS = "rows";
    public static final String FILES = "files";
    public static final String EDITED = "edited";
    public static final String KEYED = "keyed";

    static final int PAPER_LOG_LANES = 4;
    static final int ROW_LANES = 2;

    private static final int PAPER_TABLES = 3;

    public Tables(String namespace, Path stores, int logLanes) {
        this(namespace, stores, logLanes, Optional.empty());
    }

    public TableName real() {
        return new TableName(namespace, "events");
    }

    /** It has all three stores, and takes statements. Only the scenario of edits has it. */
    public TableName edited() {
        return new TableName(namespace, EDITED);
    }

    /** Likewise, but it follows a change stream, and has no row store. */
    public TableName keyed() {
        return new TableName(namespace, KEYED);
    }

    public List<TableName> paper() {
        return IntStream.range(0, PAPER_TABLES)
                .mapToObj(i -> new TableName(namespace, "paper" + i))
                .toList();
    }

    /** A paper table that only a rush has. */
    public TableName wide() {
        return new TableName(namespace, "wide");
    }

    public List<TableName> all() {
        return Stream.concat(Stream.of(real()), paper().stream()).toList();
    }

    /** Each creation gets stores of its own. */
    public CreateTable creation(TableName table) {
        String unique = table.name() + "-" + UUID.randomUUID().toString().substring(0, 8);
        String home = stores.resolve(unique) + "/";
        boolean hasStores = List.of(real(), edited(), keyed()).contains(table);
        Optional<RealStores> real = servers.filter(running -> hasStores);
        String log = real.map(running -> running.newLog(unique, logLanes)).orElse(home + LOG);
        String rows = real.map(RealStores::rowStore).orElse(home + ROWS);
        ColumnType number = ColumnType.of(ColumnType.Kind.LONG);
        return new CreateTable(
                table,
                List.of(new ColumnSpec(Cargo.KEY, number, true), new ColumnSpec(Cargo.AMOUNT, number, false)),
                List.of(
                        SourceSpec.log(LOG, log, hasStores ? logLanes : PAPER_LOG_LANES),
                        SourceSpec.rows(ROWS, rows, ROW_LANES),
                        SourceSpec.files(FILES, home + FILES)));
    }

    /** For {@link #edited} or {@link #keyed}. */
    public CreateTable creationWithSeq(TableName table) {
        CreateTable plain = creation(table);
        boolean isKeyed = table.equals(keyed());
        ColumnSpec seq = new ColumnSpec(Cargo.SEQ, ColumnType.of(ColumnType.Kind.LONG), false);
        return new CreateTable(
                table,
                Stream.concat(plain.columns().stream(), Stream.of(seq)).toList(),
                plain.sources().stream()
                        .filter(source -> !isKeyed || !source.name().equals(ROWS))
                        .toList(),
                isKeyed ? new UpsertSpec(List.of(Cargo.SEQ), null, 0) : null);
    }

    /** One of the tables that nobody reads or writes. Their names come before and after the others'. */
    public CreateTable idleCreation(int number) {
        return creation(new TableName((number % 2 == 0 ? "idle_" : "unused_") + real().namespace(), "t" + number));
    }

    /** Drops a table and creates it again. In one commit, so that a reader who finds no table has found a fault. */
    public Commit recreation(Table table) {
        return Commit.of("recreator", new DropTable(table.name(), table.schema().id()), creation(table.name()));
    }
}
