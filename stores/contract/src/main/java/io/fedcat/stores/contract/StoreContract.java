package io.fedcat.stores.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.StoreProvider;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.Notices;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.StoreMarker;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What the three contracts share. A store's test extends one of them, and says where the store is. */
abstract class StoreContract {
    private final List<Stores> opened = new ArrayList<>();

    /** A location at which there is no store yet. It stays the same throughout a test. */
    protected abstract String location();

    abstract SourceKind kind();

    @Test
    void aNoticeOutlivesItsWriterAndConcernsOneTable() {
        Fixture events = Fixture.of(kind(), location());
        assertThat(noticesOf(events).read()).isEmpty();

        Notices.Notice later = noticesOf(events).post(20, "relocate 'log' to /m\u00f6ved");
        Notices.Notice earlier = noticesOf(events).post(9, "one\nline");

        assertThat(noticesOf(events).read()).containsExactly(earlier, later);
        assertThat(earlier.text()).isEqualTo("one line");
        assertThat(noticesOf(events.as("test.other", 11)).read()).isEmpty();
        assertThat(noticesOf(events.inAnotherCatalog()).read()).isEmpty();
        noticesOf(events).withdraw(later);
        assertThat(noticesOf(events).read()).containsExactly(earlier);
    }

    private Notices noticesOf(Fixture fixture) {
        return new Notices(anotherProcess(), fixture.table(), fixture.source());
    }

    protected StoreSettings settings() {
        return StoreSettings.NONE;
    }

    /** Opens stores afresh, as another process would. */
    protected final synchronized Stores anotherProcess() {
        Stores stores = new Stores(settings());
        opened.add(stores);
        return stores;
    }

    @AfterEach
    final void closeStores() {
        opened.forEach(Stores::close);
    }

    final void assertMarks(Class<? extends StoreProvider<?>> kind) {
        Location location = new Location(location());
        StoreProvider<?> provider = ServiceLoader.load(kind).stream()
                .map(ServiceLoader.Provider::get)
                .filter(each -> each.opens(location))
                .findFirst()
                .orElseThrow();
        StoreMarker another = new StoreMarker(UUID.randomUUID().toString());

        String uuid = provider.mark(location, settings()).orElseThrow();

        assertThat(provider.mark(location, settings())).contains(uuid);
        provider.requireMarker(location, new StoreMarker(uuid), settings());
        assertThatExceptionOfType(MissingDataException.class)
                .isThrownBy(() -> provider.requireMarker(location, another, settings()))
                .withMessageContaining(another.name());
    }

    /** The values of one column. */
    static List<@Nullable Object> column(int index, RowReader rows) {
        List<@Nullable Object> values = new ArrayList<>();
        for (Row row : rows.toList()) {
            values.add(row.get(index));
        }
        return values;
    }

    static void atOnce(List<Callable<Void>> tasks) throws Exception {
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            for (Future<Void> finished : threads.invokeAll(tasks)) {
                finished.get();
            }
        } finally {
            threads.shutdown();
        }
    }

    /** Waits for the clock to reach the next millisecond, and returns it. */
    static Instant nextMillisecond() {
        long next = System.currentTimeMillis() + 1;
        while (System.currentTimeMillis() < next) {
            Thread.onSpinWait();
        }
        return Instant.ofEpochMilli(next);
    }
}
