package io.fedcat.engines.flight.listing;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.ShowTables;
import io.fedcat.engines.flight.link.JavaClient;
import io.fedcat.engines.flight.link.PlainMiddleware;
import io.fedcat.engines.splits.TableNames;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.TableName;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.arrow.flight.FlightProducer.CallContext;
import org.apache.arrow.flight.FlightServerMiddleware;
import org.jspecify.annotations.Nullable;

/**
 * Who asks for a listing.
 *
 * @param catalog a client that shows the caller's own credential
 * @param version the retained version that the call asks for; null for the newest
 */
record Asker(FedcatClient catalog, @Nullable Long version, JavaClient client, BooleanSupplier hasEnded)
        implements PlainMiddleware {
    static final FlightServerMiddleware.Key<Asker> KEY = FlightServerMiddleware.Key.of("fedcat-asker");

    static Asker of(CallContext call) {
        return call.getMiddleware(KEY);
    }

    /** The tables that it may read. They stop once the reply has ended. */
    Stream<TableName> tables(@Nullable String namespace) {
        ShowTables.requireNewest(version);
        return TableNames.pages(catalog, namespace)
                .takeWhile(page -> !hasEnded.getAsBoolean())
                .flatMap(page -> page.tables().stream())
                .takeWhile(table -> !hasEnded.getAsBoolean())
                .map(TableList.Entry::name);
    }

    Stream<String> namespaces() {
        ShowTables.requireNewest(version);
        return TableNames.namespaces(catalog);
    }
}
