package io.fedcat.engines.jdbc;

import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.arrow.driver.jdbc.shaded.io.grpc.Context;
import org.jspecify.annotations.Nullable;

/** Ends one thread's calls to the server on demand or at a time limit. Arrow's driver can do that only while it fetches rows. */
final class Stopper {
    interface Calls<T> {
        T make() throws SQLException;
    }

    /** The states of the failures that it reports. */
    static final Set<String> STATES = Set.of(Prepared.IN_DOUBT, "HYT00", "HY008");

    private volatile Context.@Nullable CancellableContext running;

    /**
     * Calls inside other calls share their limit.
     *
     * @param seconds 0 for no limit
     */
    <T> T within(int seconds, Calls<T> calls) throws SQLException {
        Context.CancellableContext outer = running;
        Context.CancellableContext context = outer == null ? Context.ROOT.withCancellation() : outer;
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        if (outer == null && seconds > 0) {
            done.orTimeout(seconds, TimeUnit.SECONDS).exceptionally(context::cancel);
        }
        running = context;
        Context before = context.attach();
        try {
            if (context.isCancelled()) {
                throw new SQLException("it was not run");
            }
            return calls.make();
        } catch (SQLException | RuntimeException e) {
            if (!context.isCancelled() || e instanceof BatchUpdateException) {
                throw e;
            }
            SQLException failure = Facade.explained(e);
            boolean inDoubt = Prepared.IN_DOUBT.equals(failure.getSQLState());
            String outcome = inDoubt ? Prepared.MAY_BE_SAVED : "nothing was changed";
            throw context.cancellationCause() instanceof TimeoutException
                    ? new SQLTimeoutException(
                            "the statement took over %s s, and %s".formatted(seconds, outcome),
                            inDoubt ? Prepared.IN_DOUBT : "HYT00",
                            e)
                    : new SQLException(
                            "the statement was cancelled, and " + outcome, inDoubt ? Prepared.IN_DOUBT : "HY008", e);
        } finally {
            context.detach(before);
            running = outer;
            done.complete(true);
        }
    }

    /** Any thread may call this. */
    void stop() {
        Context.CancellableContext context = running;
        if (context != null) {
            context.cancel(null);
        }
    }
}
