package io.fedcat.stores.log;

import static io.fedcat.stores.contract.LogStoreContract.ids;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.contract.SmallDisk;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FullLogIT {
    @Test
    void aLogWhoseDiskIsFullIsTrimmedAndThenTakesRecordsAgain(@TempDir Path scratch) throws Exception {
        SmallDisk.run(scratch, 6, TrimOnAFullDisk.class);
    }

    public static final class TrimOnAFullDisk implements SmallDisk.Scenario {
        @Override
        public void run(Path disk) throws IOException {
            Fixture events = Fixture.of(SourceKind.LOG, disk.resolve("log").toString());
            try (Stores stores = new Stores()) {
                LogStore log = stores.log(events.table(), events.source());
                log.join(1, 1);
                long end = log.append(0, ids(0, 150_000));
                SmallDisk.fill(disk);
                // In this round no record has moved yet, and the other program goes on writing after it.
                stores.makeRoomToCollect(events.table(), events.source());
                log.collect(events.retaining(LaneVector.of(0), LaneVector.EMPTY));
                stores.keepRoomToCollect(events.table(), events.source());
                SmallDisk.fill(disk);

                stores.makeRoomToCollect(events.table(), events.source());
                assertThatThrownBy(() -> log.append(0, ids(0, 1)), "a producer must not take the collector's room");
                assertThat(log.collect(events.retaining(LaneVector.of(end), LaneVector.EMPTY)))
                        .isPositive();

                assertThat(log.append(0, ids(0, 1))).isEqualTo(end + 1);
            }
        }
    }
}
