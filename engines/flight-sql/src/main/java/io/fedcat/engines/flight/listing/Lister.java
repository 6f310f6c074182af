package io.fedcat.engines.flight.listing;

import io.fedcat.client.FedcatClient;
import io.fedcat.engines.flight.arrow.ArrowMemory;
import io.fedcat.engines.flight.link.Ending;
import io.fedcat.engines.flight.link.InnerCall;
import io.fedcat.engines.flight.link.JavaClient;
import io.fedcat.engines.flight.link.Request;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.function.BooleanSupplier;

/**
 * Answers the calls about the server and its tables in the server's own process. They need no engine, and they show all that their caller
 * may read, which no shared runner may hold.
 */
public final class Lister {
    /** A parser can make a small message take many times its size. */
    public static final int MAX_BYTES = 16 << 10;

    private final ServerServiceDefinition service;

    /** @param timeout the server's limit, which tools ask for */
    public Lister(Duration timeout, ExecutorService threads) throws IOException {
        service = InnerCall.serviceOf(
                new MetadataProducer(ArrowMemory.newAllocator(), timeout), Asker.KEY, Asker.class, threads);
    }

    public Ending answer(Request request, FedcatClient catalog, BooleanSupplier hasEnded, InnerCall.Sink reply) {
        int bytes = request.messages().get(0).length;
        if (bytes > MAX_BYTES) {
            return new Ending(
                    Status.Code.INVALID_ARGUMENT,
                    "expected a request for a listing of at most %s bytes; found %s".formatted(MAX_BYTES, bytes));
        }
        return InnerCall.serve(
                service, request, () -> new Asker(catalog, request.version(), JavaClient.of(request), hasEnded), reply);
    }
}
