package io.fedcat.engines.flight.runner;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.flight.link.JavaClient;
import io.fedcat.engines.flight.link.PlainMiddleware;
import io.fedcat.engines.flight.link.Request;
import org.apache.arrow.flight.FlightProducer.CallContext;
import org.apache.arrow.flight.FlightServerMiddleware;
import org.jspecify.annotations.Nullable;

/**
 * Who makes a call.
 *
 * @param writer null unless the call concerns a statement
 */
record Caller(Request request, @Nullable Writer writer, JavaClient client, CallControl control)
        implements PlainMiddleware {
    static final FlightServerMiddleware.Key<Caller> KEY = FlightServerMiddleware.Key.of("fedcat-caller");

    /** @param catalog a client that shows the caller's own credential */
    record Writer(FedcatClient catalog, String credential) {
        @Override
        public String toString() {
            return "a writer";
        }
    }

    static Caller of(CallContext call) {
        return call.getMiddleware(KEY);
    }

    /** The retained version that the call asks for; null for the newest. */
    @Nullable
    Long version() {
        return request.version();
    }

    boolean crowded() {
        return request.headers().containsKey(Request.CROWDED);
    }

    /** Whether the application has said that it expects each statement to be saved at once. */
    boolean autocommits() {
        return "always".equalsIgnoreCase(request.headers().get(Request.AUTOCOMMIT));
    }

    /** See {@link Request#PASS}. */
    String pass() {
        return request.headers().getOrDefault(Request.PASS, "");
    }

    boolean zoneBlind() {
        return client.zoneBlind();
    }
}
