package io.fedcat.workers.pool;

import io.fedcat.client.FedcatClient;
import io.fedcat.client.PinnedCut;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Reads many tables in few requests. One that is gone or too large fails its whole request, so the others are then read alone. */
final class Cuts {
    private Cuts() {}

    static Map<TableName, CompletableFuture<Table>> of(FedcatClient client, List<TableName> names) {
        Map<TableName, CompletableFuture<Table>> tables = new LinkedHashMap<>();
        for (int first = 0; first < names.size(); first += Limits.TABLES_PER_CUT) {
            List<TableName> some = names.subList(first, Math.min(names.size(), first + Limits.TABLES_PER_CUT));
            CompletableFuture<PinnedCut> together = client.cut(some);
            for (TableName name : some) {
                tables.put(
                        name,
                        together.exceptionallyCompose(failure -> some.size() == 1 || isCatalogDown(failure)
                                        ? CompletableFuture.failedFuture(failure)
                                        : client.cut(name))
                                .thenApply(cut -> cut.table(name)));
            }
        }
        return tables;
    }

    static boolean isDropped(Throwable failure) {
        return Problem.of(failure).code() == ErrorCode.UNKNOWN_TABLE;
    }

    static boolean isCatalogDown(Throwable failure) {
        ErrorCode code = Problem.of(failure).code();
        return code == ErrorCode.UNAVAILABLE || code == ErrorCode.OVERLOADED;
    }
}
