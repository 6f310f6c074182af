package io.fedcat.stores.kafka;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.kafka.BrokerConnections.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The committed records of a partition from an offset on, gathered from replies. It takes only batches that follow each other without
 * a gap, are whole and pass their CRC, and stops before any other. A {@link CheckedCursor} can explain those.
 */
final class FetchedLane {
    /** How much more of the heap the records of some lanes may take together. */
    static final class Room {
        private long left;

        Room(long bytes) {
            this.left = bytes;
        }

        long left() {
            return left;
        }
    }

    private final long from;
    private final List<StoredRecords.Run> runs = new ArrayList<>();
    private long end;
    private long bytes;
    private long positions;
    private @Nullable Batch last;
    private int lastEpoch = -1;

    FetchedLane(long from) {
        this.from = from;
        this.end = from;
    }

    /** Every offset below this is accounted for. It is where a batch ends, unless there was none. */
    long end() {
        return end;
    }

    /** The size of the batches as they are stored. */
    long storedBytes() {
        return bytes;
    }

    /** How many offsets those batches have. */
    long storedPositions() {
        return positions;
    }

    /** The batch with the offset before {@link #end}. */
    @Nullable
    Batch last() {
        return last;
    }

    /** What a table records with {@link #end}. */
    long revision() {
        return BatchMark.at(end, lastEpoch, last).revision();
    }

    boolean covers(LaneRange range) {
        return range.from() >= from && range.to() <= end;
    }

    StoredRecords records(LaneRange range) {
        return new StoredRecords(range, runs);
    }

    /**
     * @param reply to a fetch of committed records from {@link #end} or before
     * @param to no batch that begins at or after this is taken
     * @return whether it took any
     */
    boolean add(PartitionData reply, long to, Room room) {
        long before = end;
        Queue<AbortedTransaction> ahead =
                new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
        ahead.addAll(Objects.requireNonNullElse(reply.abortedTransactions(), List.of()));
        Set<Long> aborting = new HashSet<>();
        try (BufferSupplier buffers = BufferSupplier.create()) {
            MemoryRecords all = (MemoryRecords) FetchResponse.recordsOrFail(reply);
            int at = 0;
            for (RecordBatch stored : all.batches()) {
                ByteBuffer inReply = all.buffer().slice(at, stored.sizeInBytes());
                at += stored.sizeInBytes();
                if (end >= to
                        || !(stored instanceof DefaultRecordBatch batch)
                        || batch.baseOffset() > end
                        || !BrokerConnections.isWhole(batch)
                        || !batch.isValid()) {
                    break;
                }
                while (!ahead.isEmpty() && ahead.element().firstOffset() <= batch.lastOffset()) {
                    aborting.add(ahead.remove().producerId());
                }
                if (batch.isControlBatch()) {
                    // A producer has one transaction at a time, so its next marker ends the one that was aborted.
                    aborting.remove(batch.producerId());
                }
                if (batch.nextOffset() <= end) {
                    continue;
                }
                boolean isShown =
                        !batch.isControlBatch() && !(batch.isTransactional() && aborting.contains(batch.producerId()));
                if (isShown && !keep(batch, inReply, buffers, room)) {
                    break;
                }
                end = batch.nextOffset();
                bytes += batch.sizeInBytes();
                positions += batch.countOrNull();
                last = BrokerConnections.describe(batch);
                lastEpoch = batch.partitionLeaderEpoch();
            }
        } catch (IOException | KafkaException forACursorToExplain) {
            // The batches before it are sound.
        }
        return end > before;
    }

    private boolean keep(DefaultRecordBatch batch, ByteBuffer stored, BufferSupplier buffers, Room room)
            throws IOException {
        ByteBuffer records = batch.isCompressed()
                ? expand(batch, buffers, room.left)
                : stored.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        if (records.remaining() > room.left) {
            return false;
        }
        room.left -= records.remaining();
        boolean isStampedByBroker = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
        runs.add(new StoredRecords.Run(
                records,
                batch.baseOffset(),
                batch.countOrNull(),
                isStampedByBroker ? batch.maxTimestamp() : batch.baseTimestamp(),
                isStampedByBroker));
        return true;
    }

    /** Any producer can write a small batch that would fill the heap, so it stops one byte after the most. */
    private static ByteBuffer expand(DefaultRecordBatch batch, BufferSupplier buffers, long most) throws IOException {
        try (InputStream in = batch.recordInputStream(buffers)) {
            return ByteBuffer.wrap(in.readNBytes((int) Math.min(Integer.MAX_VALUE, most + 1)));
        }
    }
}
