package io.fedcat.stores.log;

import static io.fedcat.stores.contract.LogStoreContract.ids;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Row;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.contract.ChildProcess;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three processes append to one lane, whose small segments roll all the time, while two are frozen at random lines. */
class FrozenProducerIT {
    private static final int BATCH = 20;

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void nobodyWaitsAndEveryConfirmedRecordIsAtItsPositionOnce(@TempDir Path directory) throws IOException {
        Fixture events = Fixture.of(SourceKind.LOG, directory.toString());
        LogStore log = open(events);
        List<String> confirmed = new ArrayList<>();
        try (ChildProcess first = new ChildProcess(directory, Producer.class, directory.toString(), "1000000000");
                ChildProcess second = new ChildProcess(directory, Producer.class, directory.toString(), "2000000000")) {
            for (int round = 0; round < 60; round++) {
                ChildProcess frozen = round % 2 == 0 ? first : second;
                confirmed.add(frozen.readLine());
                frozen.freeze();
                confirmed.add(append(log, (long) round * BATCH));
                frozen.thaw();
            }
            confirmed.addAll(first.kill());
            confirmed.addAll(second.kill());
        }

        List<Row> rows = log.read(LaneRange.of(0, 0, log.ends(1).get(0)), events.only("id"))
                .toList();
        List<String> found =
                rows.stream().map(row -> row.get(0) + "@" + row.position()).toList();
        assertThat(confirmed).isSubsetOf(found);
        assertThat(rows.stream().map(Row::values).distinct().count()).isEqualTo(rows.size());
    }

    /** Appends a batch, and names its first record and that record's position. */
    private static String append(LogStore log, long firstId) {
        return firstId + "@" + (log.append(0, ids(firstId, firstId + BATCH)) - BATCH);
    }

    private static LogStore open(Fixture events) {
        return new LocalLog(Tenancy.of(events.table(), events.source()), 4096);
    }

    static final class Producer {
        private Producer() {}

        public static void main(String[] arguments) {
            LogStore log = open(Fixture.of(SourceKind.LOG, arguments[0]));
            for (long id = Long.parseLong(arguments[1]); !System.out.checkError(); id += BATCH) {
                System.out.println(append(log, id));
            }
        }
    }
}
