package io.fedcat.engines.flight.arrow;

import io.fedcat.engines.flight.Statuses;
import java.util.List;
import java.util.function.Supplier;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Sends rows to a client of Flight. */
public final class ArrowResults {
    /** Room for a row of 128 MiB. Arrow rounds each buffer up to a power of two, and holds the old one while it grows. */
    private static final long MAX_BATCH_BYTES = 384 << 20;

    private ArrowResults() {}

    /** The reply ends without an error only after its last row. */
    public static void answer(ServerStreamListener client, Runnable sendRows) {
        try {
            sendRows.run();
        } catch (Throwable failure) {
            client.error(Statuses.of(failure));
            return;
        }
        client.completed();
    }

    /** @param rows gives null after the last */
    public static void send(
            BufferAllocator memory,
            Schema schema,
            Supplier<@Nullable List<@Nullable Object>> rows,
            ServerStreamListener client) {
        try (BufferAllocator ofCall = memory.newChildAllocator("result", 0, MAX_BATCH_BYTES);
                VectorSchemaRoot batch = VectorSchemaRoot.create(schema, ofCall)) {
            ArrowBatches batches = new ArrowBatches(batch, rows);
            client.start(batch);
            while (batches.fillNext()) {
                client.putNext();
            }
        }
    }
}
