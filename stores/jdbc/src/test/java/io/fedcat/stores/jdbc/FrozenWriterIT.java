package io.fedcat.stores.jdbc;

import static io.fedcat.stores.contract.RowStoreContract.rows;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.error.FencedException;
import io.fedcat.data.row.Row;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.Revision;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.ChildProcess;
import io.fedcat.stores.contract.Fixture;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Writers in other processes are frozen at random lines and replaced, until two have been caught holding the lock. */
class FrozenWriterIT {
    private static final int BATCH = 500;
    private static final long TOKENS_IN_A_ROUND = 100_000;

    @Test
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theReplacementGoesOnAndTheFrozenWriterIsFencedWhenItWakes(@TempDir Path directory) throws IOException {
        Fixture events = Fixture.of(SourceKind.ROWS, directory.toString());
        List<Row> committed = new ArrayList<>();
        try (Stores stores = new Stores()) {
            RowStore store = stores.rows(events.table(), events.source());
            for (long base = 0; !Files.exists(directory.resolve("0123456789abcdef-1-store/lane-0/3.db")); base++) {
                try (ChildProcess stale =
                        new ChildProcess(directory, Writer.class, directory.toString(), Long.toString(base))) {
                    stale.readLine();
                    stale.freeze();
                    Revision replacement = revision(replacementOf(base), base, "replacement");
                    store.stage(replacement, events.all());
                    committed.addAll(replacement.rows());

                    stale.thaw();
                    assertThat(stale.readLine()).isEqualTo("fenced");
                }
                LaneRange all = new LaneRange(0, 0, committed.size(), replacementOf(base));
                assertThat(store.read(all, events.all()).toList()).isEqualTo(committed);
            }
        }
    }

    /** The token of a round's replacement, which is also the revision that the round commits. */
    static long replacementOf(long round) {
        return (round + 1) * TOKENS_IN_A_ROUND;
    }

    static Revision revision(long token, long base, String note) {
        return new Revision(
                token,
                0,
                base * BATCH,
                replacementOf(base - 1),
                rows(base * BATCH, (base + 1) * BATCH, note),
                List.of());
    }

    /** Stages the same rows under one claim after another, as if each of its commits were refused. */
    static final class Writer {
        private Writer() {}

        public static void main(String[] arguments) {
            Fixture events = Fixture.of(SourceKind.ROWS, arguments[0]);
            long base = Long.parseLong(arguments[1]);
            StoreSettings settings =
                    arguments.length > 2 ? StoreSettings.read(Path.of(arguments[2])) : StoreSettings.NONE;
            try (Stores stores = new Stores(settings)) {
                for (long attempt = 1; attempt < TOKENS_IN_A_ROUND; attempt++) {
                    stores.rows(events.table(), events.source())
                            .stage(revision(replacementOf(base - 1) + attempt, base, "stale"), events.all());
                    if (attempt == 5) {
                        System.out.println("busy");
                    }
                }
            } catch (FencedException e) {
                System.out.println("fenced");
            }
        }
    }
}
