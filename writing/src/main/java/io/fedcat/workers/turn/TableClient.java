package io.fedcat.workers.turn;

import io.fedcat.client.Blocking;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Change;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.Clock;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.retention.IncrementalRetention;
import io.fedcat.model.retention.PinnedRows;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Table;
import io.fedcat.workers.Patience;
import io.fedcat.workers.WorkerContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The catalog as a worker uses it: one table, and calls that block. They throw {@link CatalogException}. */
public final class TableClient {
    private final WorkerContext context;
    private IncrementalRetention retained = IncrementalRetention.NONE;

    public TableClient(WorkerContext context) {
        this.context = context;
    }

    /** The table as of now. */
    public Table table() {
        return await(context.client().cut(context.table())).table();
    }

    public Optional<Table> tableUnlessDropped() {
        try {
            return Optional.of(table());
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.UNKNOWN_TABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** The catalog's newest version. */
    public long version() {
        return await(context.client().clock()).version();
    }

    public Clock clock() {
        return await(context.client().clock());
    }

    public FormatLevel level() {
        return await(context.client().clock()).level();
    }

    public List<Claim> claims() {
        return await(context.client().claims(context.table())).claims();
    }

    public List<Claim> claims(String source, ClaimKind kind) {
        return claims().stream()
                .filter(claim -> claim.source().equals(source) && claim.kind() == kind)
                .toList();
    }

    public ProgressList progress() {
        return await(context.client().progress(context.table()));
    }

    /** It is empty if the table has been dropped. */
    public Optional<RowCounts> rowCounts() {
        try {
            return Optional.of(await(context.client().rowCounts(context.table())));
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.UNKNOWN_TABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** The true cause of a failure to read a cut that is not pinned. What a collector has freed since is not lost. */
    public StoreException causeOf(StoreException failure, Table cut) {
        boolean mayBeCollected = failure instanceof MissingDataException
                && tableUnlessDropped()
                        .filter(now -> now.changedAt() == cut.changedAt())
                        .isEmpty()
                && cut.changedAt() < retention().horizon();
        return mayBeCollected
                ? new StoreException(
                        "this round has outlasted the catalog's retention of its cut. The next one takes a new cut")
                : failure;
    }

    /** Only the first call makes the catalog read all of the table's retained history. */
    public Retention retention() {
        retained = await(context.client().retention(context.table(), retained));
        return retained.total();
    }

    /** As of the last {@link #retention}. */
    public Optional<PinnedRows> pinned() {
        return retained.pinned();
    }

    /** Makes the next {@link #retention} read all retained history again. */
    public void forgetRetention() {
        retained = IncrementalRetention.NONE;
    }

    /**
     * Commits changes that need no claim.
     *
     * @throws UnknownOutcomeException if the catalog fell silent
     */
    public void save(List<Change> changes) {
        Outcome<Receipt.Committed> outcome = settle(new Commit(context.name(), changes), unknown -> {});
        if (outcome instanceof Outcome.Unknown<Receipt.Committed> unknown) {
            throw new UnknownOutcomeException(unknown);
        }
        outcome.orThrow();
    }

    /** Sends a request, always under one id, until it is saved or refused or patience runs out. */
    <R extends Receipt> Outcome<R> settle(Request<R> request, Consumer<Outcome.Unknown<R>> onRetry) {
        Patience patience = new Patience(context.patience());
        RequestId id = await(context.client().newRequestId());
        Outcome<R> outcome = await(context.client().submitNew(id, request));
        while (outcome instanceof Outcome.Unknown<R> unknown && !unknown.forgotten() && patience.pause()) {
            onRetry.accept(unknown);
            outcome = await(context.client().submit(id, request));
        }
        return outcome;
    }

    private static <T> T await(CompletableFuture<T> call) {
        return Activity.excusing(() -> Blocking.await(call));
    }
}
