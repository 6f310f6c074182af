package io.fedcat.demo.check;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.StoreException;
import io.fedcat.demo.traffic.Ledger;
import io.fedcat.demo.traffic.Shipments;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Cut;
import io.fedcat.stores.Stores;
import java.util.List;
import java.util.Optional;

/** Queries the whole table through the engine that {@code fedcat sql} uses, and judges each answer by the ledger. */
public final class Checker {
    private static final String QUERY = "SELECT * FROM " + Shipments.TABLE;

    private final FedcatClient client;
    private final SqlEngine engine;
    private final Ledger ledger;
    private volatile Tally tally = Tally.NONE;

    public Checker(FedcatClient client, Stores stores, Ledger ledger) {
        this.client = client;
        // One thread, since the nodes and workers may have only one other core.
        this.engine = new SqlEngine(stores, SqlOptions.forThreads(1));
        this.ledger = ledger;
    }

    public Tally tally() {
        return tally;
    }

    /** Asks one query, and counts it. Empty if the catalog gave no cut. */
    public synchronized Optional<Answer> check() {
        long askedAt = System.nanoTime();
        try (HeldCut held = CutSource.newest(client).take(List.of(Shipments.TABLE))) {
            Cut cut = held.cut();
            Audit audit =
                    new Audit(ledger, cut.table().source(Shipments.LOG).lanes().end(), askedAt, System.nanoTime());
            Answer answer =
                    Answer.of(cut, stepBack(cut).or(() -> mistakeIn(cut, audit)).orElse(null));
            tally = tally.with(answer);
            return Optional.of(answer);
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.OVERLOADED) {
                throw e;
            }
            tally = tally.withUnanswered();
            return Optional.empty();
        }
    }

    private Optional<String> stepBack(Cut cut) {
        Answer last = tally.last();
        return cut.version() < last.version() || Answer.of(cut, null).published() < last.published()
                ? Optional.of("the cut is behind that of version %d, which came before it".formatted(last.version()))
                : Optional.empty();
    }

    private Optional<String> mistakeIn(Cut cut, Audit audit) {
        try (QueryResult result = engine.query(QUERY, CutSource.of(cut))) {
            return audit.firstMistake(
                    result.columns().stream()
                            .map(QueryResult.ResultColumn::name)
                            .toList(),
                    result::next);
        } catch (StoreException | QueryException e) {
            // A pinned cut must be readable, so failing is as wrong here as a bad row.
            return Optional.of("the query failed: " + e.getMessage());
        }
    }
}
