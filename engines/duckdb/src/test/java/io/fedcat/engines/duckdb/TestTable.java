package io.fedcat.engines.duckdb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.disk.Disk;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.stores.location.Tenancy;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A table in a real catalog, over the three local stores, whose rows the real workers write and move. */
final class TestTable {
    static final String LOG = "log";
    static final String ROWS = "rows";
    static final String FILES = "files";

    private final WorkerContext context;

    /** @param columns besides the key {@code id}, each as its name and type */
    TestTable(FedcatClient client, Stores stores, Path dir, String name, String... columns) {
        this(client, stores, dir, dir.resolve(name).resolve(FILES).toString(), name, columns);
    }

    TestTable(FedcatClient client, Stores stores, Path dir, String filesAt, String name, String[] columns) {
        context = WorkerContext.of(client, stores, TableName.parse(name), "test");
        List<ColumnSpec> specs = new ArrayList<>(List.of(new ColumnSpec("id", ColumnType.parse("long"), true)));
        for (String column : columns) {
            String[] words = column.split(" ", 2);
            specs.add(new ColumnSpec(words[0], ColumnType.parse(words[1]), false));
        }
        Path home = dir.resolve(name);
        commit(new CreateTable(
                context.table(),
                specs,
                List.of(
                        SourceSpec.log(LOG, home.resolve(LOG).toString(), 2),
                        SourceSpec.rows(ROWS, home.resolve(ROWS).toString(), 2),
                        SourceSpec.files(FILES, filesAt))));
    }

    Cut cut() {
        return context.client().cut(context.table()).join().cut();
    }

    /** Puts rows into a source. Those for files pass through the log, which must be empty, and become one file. */
    void put(String source, List<? extends Map<String, ?>> rows) {
        // The tests decide when a row store is rendered.
        WorkerContext writer = source.equals(ROWS) ? context.withSegmenting(Segmenting.NEVER) : context;
        new Ingester(writer, source.equals(FILES) ? LOG : source).write(rows);
        if (source.equals(FILES)) {
            move(LOG, FILES);
        }
    }

    /** Puts the rows with ids {@code [from, to)} into a source. */
    void put(String source, long from, long to, LongFunction<Map<String, ?>> values) {
        put(
                source,
                LongStream.range(from, to)
                        .mapToObj(id -> {
                            Map<String, Object> row = new HashMap<>(values.apply(id));
                            row.put("id", id);
                            return row;
                        })
                        .toList());
    }

    /** Appends a record as a producer would, whatever the schema is. */
    void produce(String json) {
        Table table = cut().table();
        context.stores().log(table, table.source(LOG)).append(0, List.of(json.getBytes(UTF_8)));
        try (Publisher publisher = new Publisher(context.withSegmenting(Segmenting.NEVER), LOG, Duration.ZERO)) {
            publisher.round();
        }
    }

    void move(String from, String to) {
        Mover mover = new Mover(context, Route.of(from, to).every(Duration.ZERO).lanesPerHandOff(2));
        // A row that was written in this very millisecond is not old enough to move.
        await().pollInSameThread()
                .pollInterval(Duration.ofMillis(5))
                .atMost(Duration.ofMinutes(1))
                .until(() -> {
                    mover.drain();
                    LaneBounds bounds = cut().table().source(from).lanes();
                    return bounds.start().equals(bounds.end());
                });
    }

    /** Moves the rows that reached {@code from} before a time. */
    void moveOlder(String from, String to, Instant before) {
        new Mover(context, Route.of(from, to).every(Duration.ZERO).lanesPerHandOff(1), InstantSource.fixed(before))
                .drain();
    }

    /** What a directory of its cache holds, the oldest first. */
    List<Path> cacheFiles(String directory) throws IOException {
        Table table = cut().table();
        Tenancy files = Tenancy.of(table, table.source(FILES));
        return Disk.list(files.location().path().resolve("fedcat/" + files.directoryName() + "/cache/" + directory));
    }

    void foldAndCompact() {
        new Folder(context, FILES, Duration.ZERO, Folder.DEFAULT_TARGET_BYTES).drain();
    }

    WorkerContext context() {
        return context;
    }

    void correct(Correction correction) {
        assertThat(new Corrector(context, ROWS).apply(List.of(correction))).isEmpty();
    }

    void alter(SchemaEdit... edits) {
        commit(new Alter(context.table(), cut().table().schema().id(), List.of(edits)));
    }

    /** Its files, by their least ids. */
    List<Path> files() {
        Table table = cut().table();
        Source source = table.source(FILES);
        try (Stream<DataFile> files =
                context.stores().files(table, source).list(source.files(), Projection.all(table, source))) {
            return files.sorted(Comparator.comparing(
                            file -> (Long) requireNonNull(file.ranges().get(1)).least()))
                    .map(file -> Path.of(file.path()))
                    .toList();
        }
    }

    private void commit(Change change) {
        context.client().submit(Commit.of("test", change)).join().orThrow();
    }
}
