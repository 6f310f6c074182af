package io.fedcat.engines.flight.server;

import io.fedcat.engines.flight.arrow.ArrowBatches;
import java.util.List;
import java.util.function.Supplier;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The reply to one DoGet. One thread sends its rows, with back-pressure, and any thread may make it fail. It ends once, and ends
 * without an error only after its last row.
 */
final class ResultStream {
    private final ServerStreamListener client;
    private boolean ended;

    /** gRPC accepts handlers only on the call's own thread, so make it there. */
    ResultStream(ServerStreamListener client) {
        this.client = client;
        client.setOnReadyHandler(this::wake);
        client.setOnCancelHandler(() -> fail(Statuses.of(CallStatus.CANCELLED, "the query was cancelled")));
    }

    void send(BufferAllocator memory, Schema schema, Supplier<@Nullable List<@Nullable Object>> rows)
            throws InterruptedException {
        try (VectorSchemaRoot batch = VectorSchemaRoot.create(schema, memory)) {
            ArrowBatches batches = new ArrowBatches(batch, rows);
            boolean open = whenReady(() -> client.start(batch));
            while (open && batches.fillNext()) {
                open = whenReady(client::putNext);
            }
        }
    }

    synchronized void complete() {
        if (!ended) {
            ended = true;
            client.completed();
        }
    }

    synchronized void fail(FlightRuntimeException status) {
        if (!ended) {
            ended = true;
            notifyAll();
            client.error(status);
        }
    }

    synchronized boolean hasEnded() {
        return ended;
    }

    private synchronized boolean whenReady(Runnable write) throws InterruptedException {
        while (!ended && !client.isReady()) {
            wait();
        }
        if (!ended) {
            write.run();
        }
        return !ended;
    }

    private synchronized void wake() {
        notifyAll();
    }
}
