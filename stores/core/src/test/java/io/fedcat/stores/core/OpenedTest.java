package io.fedcat.stores.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class OpenedTest {
    private final Queue<Runnable> sweeps = new ArrayDeque<>();
    private final Opened<StringBuilder> opened =
            new Opened<>(StoreSettings.NONE, store -> store.append(" closed"), Runnable::run, sweeps::add);

    @Test
    void onlyWhatNobodyAsksForOrHasIsLetGo() {
        open("asked for");
        open("forgotten");
        StringBuilder held = open("held");

        for (int minute = 0; minute < 10; minute++) {
            open("asked for").append('.');
            sweeps.remove().run();
            System.gc();
        }

        await().atMost(Duration.ofMinutes(1)).untilAsserted(() -> {
            System.gc();
            assertThat(opened.all()).map(String::valueOf).containsExactlyInAnyOrder("asked for..........", "held");
        });
        assertThat(open("held")).isSameAs(held);
    }

    private StringBuilder open(String source) {
        return opened.get(
                new Tenancy(
                        new CatalogId(1),
                        TableName.parse("a.b"),
                        1,
                        source,
                        SourceKind.ROWS,
                        new Location("postgresql://a/x")),
                tenancy -> new StringBuilder(source));
    }
}
