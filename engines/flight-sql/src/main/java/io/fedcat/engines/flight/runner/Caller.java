package io.fedcat.engines.flight.runner;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.model.error.ErrorCode;
import java.util.Objects;
import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightProducer.CallContext;
import org.apache.arrow.flight.FlightServerMiddleware;
import org.jspecify.annotations.Nullable;

/**
 * Who makes a call.
 *
 * @param catalog a client that shows the caller's own credential
 * @param version the retained version that the call asks for; null for the newest
 * @param autocommits whether the application has said that it expects each statement to be saved at once
 * @param pass see {@link Request#PASS}
 */
record Caller(
        FedcatClient catalog,
        String credential,
        @Nullable Long version,
        JavaClient client,
        boolean crowded,
        boolean autocommits,
        String pass,
        CallControl control)
        implements FlightServerMiddleware {
    static final FlightServerMiddleware.Key<Caller> KEY = FlightServerMiddleware.Key.of("fedcat-caller");

    static Caller of(CallContext call) {
        return call.getMiddleware(KEY);
    }

    static Caller of(FedcatClient catalog, CallHeaders headers) {
        return new Caller(
                catalog,
                requireNonNull(headers.get(Request.CREDENTIAL)),
                versionIn(headers),
                JavaClient.of(headers),
                headers.containsKey(Request.CROWDED),
                "always".equalsIgnoreCase(headers.get(Request.AUTOCOMMIT)),
                Objects.requireNonNullElse(headers.get(Request.PASS), ""),
                requireNonNull(CallControl.KEY.get()));
    }

    @Override
    public String toString() {
        return "a caller";
    }

    boolean zoneBlind() {
        return client.zoneBlind();
    }

    CutSource cuts() {
        return version == null ? CutSource.newest(catalog) : CutSource.at(catalog, version);
    }

    @Override
    public void onBeforeSendingHeaders(CallHeaders outgoing) {}

    @Override
    public void onCallCompleted(CallStatus status) {}

    @Override
    public void onCallErrored(Throwable error) {}

    private static @Nullable Long versionIn(CallHeaders headers) {
        String version = headers.get(Statement.VERSION);
        if (version != null && !version.matches("\\d{1,18}")) {
            throw ErrorCode.MALFORMED.exception("expected %s to be a version; found '%s'", Statement.VERSION, version);
        }
        return version == null ? null : Long.valueOf(version);
    }
}
