package io.fedcat.engines.flight.runner;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.ClientThreads;
import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.CopySharing;
import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.flight.link.Setup;
import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.flight.CallInfo;
import org.apache.arrow.flight.FlightServerMiddleware;
import org.apache.arrow.flight.RequestContext;
import org.jspecify.annotations.Nullable;

/** Keeps a runner to the credential of its first call, since its memory and its files hold what that credential may read. */
final class SoleCaller implements FlightServerMiddleware.Factory<Caller> {
    private final ClientThreads threads;
    private final Setup setup;
    private final CopySharing copies;
    private String credential = "";
    private @Nullable FedcatClient catalog;

    SoleCaller(Setup setup, ClientThreads threads, CopySharing copies) {
        this.threads = threads;
        this.copies = copies;
        this.setup = setup;
    }

    @Override
    public Caller onCallStarted(CallInfo call, CallHeaders headers, RequestContext context) {
        try {
            return Caller.of(catalogOf(requireNonNull(headers.get(Request.CREDENTIAL))), headers);
        } catch (RuntimeException e) {
            throw Statuses.of(e);
        }
    }

    private synchronized FedcatClient catalogOf(String shown) {
        if (catalog == null) {
            credential = shown;
            copies.readAs(shown);
            catalog = threads.connect(setup.catalogAs(shown));
        }
        if (!credential.equals(shown)) {
            throw new IllegalStateException("A runner was given a second credential");
        }
        return catalog;
    }
}
