package io.fedcat.engines.flight.runner;

import static java.util.Objects.requireNonNull;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.flight.link.JavaClient;
import io.fedcat.engines.flight.link.Request;
import io.fedcat.engines.flight.link.Setup;
import org.jspecify.annotations.Nullable;

/** Makes each call's {@link Caller}. A runner that is given a credential, for a statement, takes no other. */
final class Callers {
    private final Setup setup;
    private Caller.@Nullable Writer writer;

    Callers(Setup setup) {
        this.setup = setup;
    }

    Caller of(Request request) {
        String credential = request.headers().get(Request.CREDENTIAL);
        return new Caller(
                request,
                credential == null ? null : writerOf(credential),
                JavaClient.of(request),
                requireNonNull(CallControl.KEY.get()));
    }

    private synchronized Caller.Writer writerOf(String credential) {
        if (writer == null) {
            writer = new Caller.Writer(FedcatClient.connect(setup.catalogAs(credential)), credential);
        }
        if (!writer.credential().equals(credential)) {
            throw new IllegalStateException("A runner was given a second credential");
        }
        return writer;
    }
}
