package io.fedcat.stores.kafka;

import static io.fedcat.stores.kafka.Internals.field;
import static io.fedcat.stores.kafka.Internals.proxy;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * How far the batches of one reply may expand, by compression or by their headers. Any producer can write a small batch that would fill the heap, so they are
 * measured, without keeping their records, before anybody decodes them.
 */
record ExpansionLimit(int bytes) {
    private static final long MOST_UNLESS_CONFIGURED = 64 << 20;

    static ExpansionLimit of(Map<String, ?> settings) {
        long affordable = Math.min(Runtime.getRuntime().maxMemory() / 8, MOST_UNLESS_CONFIGURED);
        return new ExpansionLimit((int) Math.min(
                Integer.MAX_VALUE,
                Math.max(affordable, ReplyLimit.configuredFetch(settings).orElse(0L))));
    }

    /** A consumer of another version of the library, as an engine may bring, is left as it is if it differs. */
    void imposeOn(Consumer<?, ?> consumer) {
        try {
            Object delegate = field(consumer, "delegate").get(consumer);
            Object network = field(delegate, "client").get(delegate);
            Field client = field(network, "client");
            Object unlimited = client.get(network);
            client.set(network, proxy(KafkaClient.class, (method, arguments) -> {
                Object result = method.invoke(unlimited, arguments);
                // The consumer looks at the replies of a poll only after it has returned.
                if (method.getName().equals("poll") && result instanceof List<?> replies) {
                    replies.forEach(reply -> cutIfFetched((ClientResponse) reply));
                }
                return result;
            }));
        } catch (ReflectiveOperationException otherVersion) {
            // Its replies still have their own limit.
        }
    }

    private void cutIfFetched(ClientResponse reply) {
        try {
            if (reply.responseBody() instanceof FetchResponse fetched) {
                cut(fetched);
            }
        } catch (LinkageError otherVersion) {
            // The consumer must get its reply all the same.
        }
    }

    /**
     * Ends each partition before the batch that passes the limit, and the next fetch begins there. A partition that has no batch left
     * is called corrupt, which a consumer reports at its position.
     */
    void cut(FetchResponse reply) {
        long left = bytes;
        for (PartitionData partition : reply.data().responses().stream()
                .flatMap(topic -> topic.partitions().stream())
                .toList()) {
            if (partition.records() instanceof MemoryRecords records) {
                left = cut(partition, records, left);
            }
        }
    }

    private static long cut(PartitionData partition, MemoryRecords records, long allowed) {
        long left = allowed;
        int taken = 0;
        try (BufferSupplier buffers = BufferSupplier.create()) {
            for (MutableRecordBatch batch : records.batches()) {
                long expanded = BatchSize.of(batch, buffers, left);
                if (expanded > left) {
                    endAt(taken, partition, records);
                    break;
                }
                left -= expanded;
                taken += batch.sizeInBytes();
            }
        } catch (KafkaException damagedOrTooLarge) {
            endAt(taken, partition, records);
        }
        return left;
    }

    private static void endAt(int length, PartitionData partition, MemoryRecords records) {
        ByteBuffer buffer = records.buffer();
        partition.setRecords(MemoryRecords.readableRecords(buffer.slice(buffer.position(), length)));
        if (length == 0) {
            partition.setErrorCode(Errors.CORRUPT_MESSAGE.code());
        }
    }
}
