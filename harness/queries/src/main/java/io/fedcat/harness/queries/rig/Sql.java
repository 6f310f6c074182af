package io.fedcat.harness.queries.rig;

import io.fedcat.client.Credentials;
import io.fedcat.engines.flight.client.RemoteResult;
import io.fedcat.engines.flight.client.SqlServerClient;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the SQL servers, and cancels a query that takes too long. It is safe for any threads. */
public final class Sql implements AutoCloseable {
    /** @param atNanos when its last row had come */
    public record Answer<T>(long version, T atVersion, List<List<@Nullable Object>> rows, long atNanos) {}

    private final SqlServerClient server;
    private final Supplier<Duration> patience;
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(1);

    public Sql(List<URI> urls, Supplier<Duration> patience) throws IOException {
        this.server = new SqlServerClient(urls, Credentials.NONE);
        this.patience = patience;
        timer.setRemoveOnCancelPolicy(true);
    }

    /** @param lookUp is given the version before the rows are read, while that is still pinned */
    public <T> Answer<T> ask(String sql, LongFunction<T> lookUp) {
        try (RemoteResult result = server.query(sql, null)) {
            ScheduledFuture<?> limit =
                    timer.schedule(result::cancel, patience.get().toMillis(), TimeUnit.MILLISECONDS);
            try {
                long version = result.version().orElseThrow();
                T found = lookUp.apply(version);
                List<List<@Nullable Object>> rows = new ArrayList<>();
                for (List<@Nullable Object> row = result.next(); row != null; row = result.next()) {
                    rows.add(row);
                }
                return new Answer<>(version, found, rows, System.nanoTime());
            } catch (RuntimeException e) {
                throw limit.getDelay(TimeUnit.NANOSECONDS) > 0
                        ? e
                        : new IllegalStateException("no answer came in time", e);
            } finally {
                limit.cancel(false);
            }
        }
    }

    public SqlServerClient.Executed execute(String sql) {
        return server.execute(sql, cancel -> {
            var unused = timer.schedule(cancel, patience.get().toMillis(), TimeUnit.MILLISECONDS);
        });
    }

    @Override
    public void close() {
        timer.shutdownNow();
        server.close();
    }
}
