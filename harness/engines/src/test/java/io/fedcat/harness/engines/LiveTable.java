package io.fedcat.harness.engines;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A table over all three stores, whose rows the real workers write and move. */
final class LiveTable {
    static final String LOG = "log";
    static final String ROWS = "rows";
    static final String FILES = "files";

    static final int LANES = 4;

    record Locations(String log, String rows, String files) {
        static Locations under(Path home) {
            return new Locations(
                    home.resolve(LOG).toString(),
                    home.resolve(ROWS).toString(),
                    home.resolve(FILES).toString());
        }
    }

    private final WorkerContext context;

    LiveTable(FedcatClient client, Stores stores, Locations at, String name, List<String> columns) {
        this(
                client,
                stores,
                new CreateTable(
                        TableName.parse(name),
                        columns.stream()
                                .map(column -> specOf(column, column.equals(columns.get(0))))
                                .toList(),
                        List.of(
                                SourceSpec.log(LOG, at.log(), LANES),
                                SourceSpec.rows(ROWS, at.rows(), LANES),
                                SourceSpec.files(FILES, at.files()))));
    }

    LiveTable(FedcatClient client, Stores stores, CreateTable creation) {
        context = WorkerContext.of(client, stores, creation.table(), "test");
        commit(creation);
    }

    WorkerContext context() {
        return context;
    }

    Cut cut() {
        return context.client().cut(context.table()).join().cut();
    }

    void ingest(List<? extends Map<String, ?>> rows) {
        new Ingester(context, LOG).write(rows);
    }

    /** Moves the rows that reached {@code from} before a time. */
    void move(String from, String to, Instant before) {
        new Mover(context, route(from, to), InstantSource.fixed(before)).drain();
    }

    void moveAll(String from, String to) {
        move(from, to, Instant.now().plusSeconds(1));
    }

    Folder folder() {
        return new Folder(context, FILES, Duration.ofMillis(500), Folder.DEFAULT_TARGET_BYTES);
    }

    void alter(SchemaEdit... edits) {
        commit(new Alter(context.table(), cut().table().schema().id(), List.of(edits)));
    }

    /** Whether the log, the row store and the files each have some of its rows. */
    boolean isSpread(Table table) {
        return splits(table).stream().map(Split::source).distinct().count() == 3;
    }

    List<Path> files() {
        return splits(cut().table()).stream()
                .filter(Split.OfFile.class::isInstance)
                .map(split -> Path.of(((Split.OfFile) split).file().path()))
                .toList();
    }

    static Route route(String from, String to) {
        return Route.of(from, to).every(Duration.ZERO).lanesPerHandOff(LANES);
    }

    private List<Split> splits(Table table) {
        try (Stream<Split> splits = TableScan.of(table).splits(context.stores())) {
            return splits.toList();
        }
    }

    private static ColumnSpec specOf(String column, boolean key) {
        String[] words = column.split(" ", 2);
        return new ColumnSpec(words[0], ColumnType.parse(words[1]), key);
    }

    private void commit(Change change) {
        context.client().submit(Commit.of("test", change)).join().orThrow();
    }
}
