package io.fedcat.stores.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.contract.SmallDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** SQLite lanes on a disk of 24 MiB. Each batch takes about 2 MiB. */
class FullSqliteIT {
    private static final int MEBIBYTES = 24;
    private static final int BATCH = 2500;

    @TempDir
    Path scratch;

    @Test
    void aLaneThatHasFilledItsDiskIsCollectedAndThenTakesRowsAgain() throws Exception {
        SmallDisk.run(scratch, MEBIBYTES, CollectionOnAFullDisk.class);
    }

    @Test
    void aLaneThatCannotBeCopiedIsNotSealed() throws Exception {
        SmallDisk.run(scratch, MEBIBYTES, PauseOnAHalfFullDisk.class);
    }

    @Test
    void aDraftThatADeadProcessLeftDoesNotKeepALaneSealed() throws Exception {
        SmallDisk.run(scratch, MEBIBYTES, DraftOfADeadProcess.class);
    }

    public static final class CollectionOnAFullDisk extends OnALane {
        @Override
        void use(Path disk, Path lane) throws Exception {
            assertThatThrownBy(() -> append(100));
            SmallDisk.fill(disk);
            long moved = 4L * BATCH;

            stores.makeRoomToCollect(events.table(), events.source());
            store.collect(events.retaining(LaneVector.of(moved), LaneVector.of(revision)));

            append(1);
            assertThat(store.read(new LaneRange(0, moved, end, revision), events.all())
                            .toList())
                    .isEqualTo(rows(moved, end));
        }
    }

    public static final class PauseOnAHalfFullDisk extends OnALane {
        @Override
        void use(Path disk, Path lane) throws Exception {
            append(6);
            try (Connection paused = DriverManager.getConnection("jdbc:sqlite:" + lane.resolve("1.db"));
                    Statement sql = paused.createStatement()) {
                sql.execute("BEGIN IMMEDIATE");
                assertThatThrownBy(() -> append(1));
            }

            append(1);
        }
    }

    public static final class DraftOfADeadProcess extends OnALane {
        @Override
        void use(Path disk, Path lane) throws Exception {
            append(2);
            Files.createFile(lane.resolve("1.sealed"));
            Files.write(lane.resolve("2.123e4567-e89b-12d3-a456-426614174000.draft"), new byte[8 << 20]);
            Files.write(
                    lane.resolve("2.123e4567-e89b-12d3-a456-426614174001.draft"),
                    new byte[(int) disk.toFile().getUsableSpace() - (2 << 20)]);

            append(1);

            assertThat(store.read(new LaneRange(0, 0, end, revision), events.all())
                            .toList())
                    .isEqualTo(rows(0, end));
        }
    }

    @SuppressWarnings("NullAway.Init") // Running fills the fields.
    abstract static class OnALane implements SmallDisk.Scenario {
        Fixture events;
        Stores stores;
        RowStore store;
        long end;
        long revision;
        private long token;

        abstract void use(Path disk, Path lane) throws Exception;

        @Override
        public final void run(Path disk) throws Exception {
            events = Fixture.of(SourceKind.ROWS, disk.resolve("rows").toString());
            try (Stores opened = new Stores()) {
                stores = opened;
                store = stores.rows(events.table(), events.source());
                use(disk, Path.of(store.placeOf(0).replace("the directory ", "")));
            }
        }

        final void append(int batches) {
            for (int i = 0; i < batches; i++) {
                store.stage(new Revision(++token, 0, end, revision, rows(end, end + BATCH), List.of()), events.all());
                revision = token;
                end += BATCH;
            }
        }

        static List<Row> rows(long from, long to) {
            return LongStream.range(from, to)
                    .mapToObj(at -> Row.of(new Origin("log", 0, at), at, at * 7919 % 1_000_003, "x".repeat(700)))
                    .toList();
        }
    }
}
