package io.fedcat.engines.flight.server;

import io.fedcat.engines.duckdb.InformationSchema;
import io.fedcat.engines.duckdb.ShowTables;
import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.flight.listing.ListedView;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes one call's cuts under its caller's credential, and keeps them pinned until it ends. It also sees that the caller still may read them. */
final class CallCuts implements AutoCloseable {
    /** Rows leave the server at most this long after the catalog last allowed that. */
    private static final Duration TRUSTED_FOR = Duration.ofMillis(100);

    /** A query that sends nothing is checked this often. */
    private static final Duration CHECK_EVERY = Duration.ofSeconds(1);

    private final Callers.Authenticated caller;
    private final @Nullable Long version;
    private final boolean isChecked;
    private @Nullable HeldCut held;
    private boolean isPromised;
    private boolean listsAll;
    private volatile List<TableName> tables = List.of();
    private volatile long allowedAtNanos;
    private volatile long askedAtNanos;

    CallCuts(Callers.Authenticated caller, Request request) {
        this.caller = caller;
        this.version = request.version();
        // Only DoGet sends rows, and a statement that was saved must say so.
        this.isChecked = !caller.credential().isEmpty() && request.is(Gateway.DO_GET);
        this.allowedAtNanos = caller.readAtNanos();
        this.askedAtNanos = allowedAtNanos;
    }

    /** Each attempt asks for one. */
    Cut take(List<TableName> names) {
        if (held != null && isPromised && names.equals(tables)) {
            return held.cut();
        }
        close();
        long began = System.nanoTime();
        HeldCut taken = (version == null ? CutSource.newest(caller.catalog()) : CutSource.at(caller.catalog(), version))
                .take(names);
        held = taken;
        tables = names;
        allowedAtNanos = began;
        return taken.cut();
    }

    ListedView list(InformationSchema view) {
        ShowTables.requireNewest(version);
        listsAll = true;
        return ListedView.of(view, caller.catalog());
    }

    /** Whether it tells of all the tables that its caller may read. */
    boolean listsAll() {
        return listsAll;
    }

    /** Those of its last cut. */
    List<TableName> tables() {
        return tables;
    }

    /** The client has been told the version, so a repeat must read the same. */
    void promise() {
        isPromised = true;
    }

    /** Call it before rows are sent. It waits for the catalog, and gives the refusal if the caller may no longer have them. */
    Optional<Ending> awaitPermission(BooleanSupplier hasEnded) throws InterruptedException {
        while (isChecked && System.nanoTime() - allowedAtNanos > TRUSTED_FOR.toNanos() && !hasEnded.getAsBoolean()) {
            try {
                return check().join();
            } catch (CompletionException noAnswer) {
                Thread.sleep(TRUSTED_FOR.toMillis());
            }
        }
        return Optional.empty();
    }

    /** It returns at once, and a refusal comes on the client's event loop. */
    void checkIfDue(Consumer<Ending> onRefusal) {
        long now = System.nanoTime();
        if (isChecked && Math.min(now - allowedAtNanos, now - askedAtNanos) > CHECK_EVERY.toNanos()) {
            askedAtNanos = now;
            var unused = check().thenAccept(refusal -> refusal.ifPresent(onRefusal));
        }
    }

    @Override
    public void close() {
        if (held != null) {
            held.close();
            held = null;
        }
    }

    /** It fails if the catalog does not say. */
    private CompletableFuture<Optional<Ending>> check() {
        long began = System.nanoTime();
        List<TableName> names = tables;
        CompletableFuture<?> asked = names.isEmpty()
                ? caller.catalog().principal()
                : caller.catalog().cut(names);
        return asked.handle((answer, failure) -> {
            CatalogException refusal = failure == null ? null : new CatalogException(Problem.of(failure));
            // A query outlives its table, and a missing grant is refused before a table is looked up.
            if (refusal == null || refusal.code() == ErrorCode.UNKNOWN_TABLE) {
                allowedAtNanos = began;
                return Optional.empty();
            }
            if (Callers.isDenial(refusal)) {
                return Optional.of(Ending.of(refusal));
            }
            throw refusal;
        });
    }
}
