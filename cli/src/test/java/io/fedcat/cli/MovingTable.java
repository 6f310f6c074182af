package io.fedcat.cli;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.ingest.Ingester;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Route;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A table that the real workers keep spread over its log, its row store, unfolded manifests and a folded snapshot. Its rows have
 * the ids from 0 up, and every value follows from the id, so one number says what a right answer is.
 */
final class MovingTable {
    static final TableName NAME = TableName.parse("port.moves");
    static final int BATCH = 50;

    /** Rows that are written after the widening have this much more in {@code small}, so they fit no int. */
    static final long WIDE = 1L << 32;

    private static final int LANES = 2;
    private static final long NEVER = Long.MAX_VALUE;

    private final WorkerContext context;
    private final List<Instant> stepTimes = new ArrayList<>();
    private volatile long rows;
    private volatile long corrected;
    private volatile long sign = 1;
    private volatile long widenedAt = NEVER;
    private volatile long labelledFrom;

    MovingTable(FedcatClient client, Stores stores, Path dir, String files) {
        context = WorkerContext.of(client, stores, NAME, "test");
        List<ColumnSpec> columns = Stream.of(
                        "id long",
                        "ahead long",
                        "behind long",
                        "small int",
                        "rough float",
                        "price decimal(9,2)",
                        "sent timestamptz",
                        "note string",
                        "label string")
                .map(column -> column.split(" ", -1))
                .map(words -> new ColumnSpec(words[0], ColumnType.parse(words[1]), words[0].equals("id")))
                .toList();
        commit(new CreateTable(
                NAME,
                columns,
                List.of(
                        SourceSpec.log("log", dir.resolve("log").toString(), LANES),
                        SourceSpec.rows("rows", dir.resolve("rows").toString(), LANES),
                        SourceSpec.files("files", files))));
    }

    /** How many rows have been saved. */
    long rows() {
        return rows;
    }

    /** How many rows have been saved with the note "corrected". */
    long corrected() {
        return corrected;
    }

    /** The column {@code ahead} is the id times this. */
    long sign() {
        return sign;
    }

    long widenedAt() {
        return widenedAt;
    }

    /** Earlier rows have no label. */
    long labelledFrom() {
        return labelledFrom;
    }

    /** Writes a batch, moves older batches on, corrects a row, and sometimes folds and compacts. */
    synchronized void step() {
        int step = stepTimes.size();
        new Ingester(context, "log")
                .write(LongStream.range(rows, rows + BATCH).mapToObj(this::row).toList());
        rows += BATCH;
        stepTimes.add(Instant.now());
        move("log", "rows", stepTimes.get(Math.max(0, step - 2)));
        move("rows", "files", stepTimes.get(Math.max(0, step - 3)));
        Correction note = Correction.update(Map.of("id", (step - 3L) * BATCH), Map.of("note", "corrected"));
        if (new Corrector(context, "rows").apply(List.of(note)).isEmpty()) {
            corrected++;
        }
        if (step % 4 == 3) {
            try (Folder folder = new Folder(context, "files", Duration.ZERO, Folder.DEFAULT_TARGET_BYTES)) {
                folder.drain();
            }
        }
    }

    /** Two columns exchange their names, which misleads a reader that goes by name. */
    synchronized void swapNames() {
        alter(
                new SchemaEdit.Rename("ahead", "swap"),
                new SchemaEdit.Rename("behind", "ahead"),
                new SchemaEdit.Rename("swap", "behind"));
        sign = -sign;
    }

    synchronized void widen() {
        alter(
                new SchemaEdit.Widen("small", ColumnType.parse("long")),
                new SchemaEdit.Widen("rough", ColumnType.parse("double")),
                new SchemaEdit.Widen("price", ColumnType.parse("decimal(30,2)")));
        widenedAt = rows;
    }

    synchronized void dropAndAddLabel() {
        alter(new SchemaEdit.Drop("label"));
        alter(new SchemaEdit.Add("label", ColumnType.parse("string")));
        labelledFrom = rows;
    }

    Table cut() {
        return context.client().cut(NAME).join().table();
    }

    private Map<String, Object> row(long id) {
        return Map.of(
                "id",
                id,
                "ahead",
                sign * id,
                "behind",
                -sign * id,
                "small",
                id < widenedAt ? id : WIDE + id,
                "rough",
                0.5f,
                "price",
                id + ".25",
                "sent",
                Instant.parse("2027-01-01T00:00:00Z").plusSeconds(id),
                "note",
                "new",
                "label",
                "l" + id);
    }

    private void move(String from, String to, Instant before) {
        try (Mover mover = new Mover(
                context, Route.of(from, to).every(Duration.ZERO).lanesPerHandOff(LANES), InstantSource.fixed(before))) {
            mover.drain();
        }
    }

    private void alter(SchemaEdit... edits) {
        commit(new Alter(NAME, cut().schema().id(), List.of(edits)));
    }

    private void commit(Change change) {
        context.client().submit(Commit.of("test", change)).join().orThrow();
    }
}
