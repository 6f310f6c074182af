package io.fedcat.harness.queries.scans;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.fold.Folder;
import io.fedcat.workers.turn.Turn;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Puts events straight into a table's files, as hand-offs from a log that never held them. */
final class Backfill {
    static final String FILES = "files";

    private static final String LOG = "backfill";
    private static final int LANES = 4;
    private static final long ROWS_PER_HAND_OFF = 500_000;

    private Backfill() {}

    /** Creates the table with these other sources, and with the events below {@code rows} in its files. */
    static void createTable(
            WorkerContext context, Path dir, String filesAt, List<SourceSpec> others, Events events, long rows) {
        List<SourceSpec> sources = new ArrayList<>(others);
        sources.add(SourceSpec.files(FILES, filesAt));
        sources.add(SourceSpec.log(
                LOG, dir.resolve(context.table().name() + "-backfill").toString(), LANES));
        CreateTable creation = new CreateTable(context.table(), Events.COLUMNS, sources);
        context.client().submit(Commit.of(context.name(), creation)).join().orThrow();
        IntStream.range(0, LANES).parallel().forEach(lane -> {
            long position = 0;
            for (long id = lane * ROWS_PER_HAND_OFF; id < rows; id += LANES * ROWS_PER_HAND_OFF) {
                long count = Math.min(ROWS_PER_HAND_OFF, rows - id);
                handOff(context, events, id, LaneRange.of(lane, position, position + count));
                position += count;
            }
        });
        long schemaId =
                context.client().cut(context.table()).join().table().schema().id();
        context.client()
                .submit(Commit.of(context.name(), new DetachSource(context.table(), schemaId, LOG)))
                .join()
                .orThrow();
        try (Folder folder = new Folder(context, FILES, Duration.ZERO, Folder.DEFAULT_TARGET_BYTES)) {
            folder.drain();
        }
    }

    private static void handOff(WorkerContext context, Events events, long firstId, LaneRange range) {
        LaneSet lanes = LaneSet.of(range.lane());
        try (Turn publishing = Turn.await(context, LOG, ClaimKind.WRITE, lanes);
                Turn moving = Turn.await(context, LOG, ClaimKind.MOVE, lanes)) {
            Table table = moving.table();
            Source files = table.source(FILES);
            Iterator<Row> rows = LongStream.range(range.from(), range.to())
                    .mapToObj(position -> new Row(
                            new Origin(LOG, range.lane(), position),
                            position,
                            events.values(firstId + position - range.from())))
                    .iterator();
            Manifest manifest = context.stores()
                    .files(table, files)
                    .write(moving.token(), Projection.all(table, files), () -> rows.hasNext() ? rows.next() : null)
                    .orElseThrow();
            long schemaId = table.schema().id();
            Destination into = new Destination.ToFiles(FILES, manifest.path(), manifest.rows());
            Commit commit = Commit.of(
                    context.name(),
                    new Publish(table.name(), LOG, publishing.token(), schemaId, List.of(range)),
                    new HandOff(table.name(), LOG, moving.token(), schemaId, List.of(range), into));
            context.client().submit(commit).join().orThrow();
        }
    }
}
