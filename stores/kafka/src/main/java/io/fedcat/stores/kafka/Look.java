package io.fedcat.stores.kafka;

import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.LogWatch;
import io.fedcat.stores.kafka.BrokerConnections.Batch;
import java.util.Iterator;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * One look at all the partitions of a watched topic, compared with what its table had published when the look began. Each leader's
 * {@link BrokerPoll} fills in its own lanes, and the last one hands it to the watch.
 */
final class Look implements LogWatch.Finding {
    /** A lane that has grown by more is left to its publisher, which has the memory for it. */
    private static final long MOST_FETCHED_POSITIONS = 2048;

    enum Depth {
        ENDS,
        /** Also the topic's id and partitions, their starts, and open transactions. */
        SHAPE,
        /** Also its settings. */
        SETTINGS
    }

    /** What a leader has said of a partition. */
    static final class Lane {
        long end;
        int epoch;
        long start;
        long highWatermark;

        /** From the last published offset on, if the table has marked that. */
        @Nullable
        PartitionData records;
    }

    final TopicWatch watch;
    final Whereabouts topic;
    final LaneBounds published;
    final Depth depth;
    final boolean fetchesNews;

    TopicPolicy.@Nullable Watched settings;

    private final Lane[] lanes;
    private final AtomicInteger unanswered;
    private volatile boolean failed;

    /** @param fetchesNews whether a publisher is likely to want the new records */
    Look(TopicWatch watch, Whereabouts topic, LaneBounds published, Depth depth, boolean fetchesNews) {
        this.watch = watch;
        this.topic = topic;
        this.published = published;
        this.depth = depth;
        this.fetchesNews = fetchesNews;
        this.lanes = new Lane[topic.partitions()];
        for (int lane = 0; lane < lanes.length; lane++) {
            lanes[lane] = new Lane();
        }
        this.unanswered = new AtomicInteger(topic.shares().size());
    }

    Lane lane(int lane) {
        return lanes[lane];
    }

    /** A broker has refused, or knows the topic otherwise. */
    void fail() {
        failed = true;
    }

    boolean hasFailed() {
        return failed;
    }

    /** Ends one leader's part. */
    void answered() {
        if (unanswered.decrementAndGet() == 0) {
            watch.finish(this);
        }
    }

    long publishedEnd(int lane) {
        return lane < published.count() ? published.end().get(lane) : 0;
    }

    boolean hasGrown(int lane) {
        return lanes[lane].end > publishedEnd(lane);
    }

    /** Whether the lane's mark is of an earlier leader, who may have had other records. */
    boolean hasNewLeader(int lane) {
        int marked = BatchMark.of(published.revisionOf(lane)).epoch();
        return marked >= 0 && marked != lanes[lane].epoch;
    }

    boolean wantsNews(int lane) {
        return fetchesNews && hasGrown(lane) && lanes[lane].end - publishedEnd(lane) <= MOST_FETCHED_POSITIONS;
    }

    /** Whether the batch that ends the published records can be recognized. */
    boolean isAnchored(int lane) {
        return publishedEnd(lane) > 0
                && BatchMark.of(published.revisionOf(lane)).hasChecksum();
    }

    /**
     * Whether the lane's fetch shows that all published records are still there. The marked batch does, by the rule by which Kafka's
     * replicas agree, if it has the same leader epoch. Its checksum also shows a broker that was put back from a copy.
     */
    boolean continuesWhatWasPublished(int lane) {
        PartitionData reply = lanes[lane].records;
        if (reply == null
                || lane >= published.count()
                || reply.logStartOffset() > published.start().get(lane)) {
            return false;
        }
        if (!isAnchored(lane)) {
            return publishedEnd(lane) == 0;
        }
        Iterator<? extends RecordBatch> batches =
                FetchResponse.recordsOrFail(reply).batches().iterator();
        if (!batches.hasNext()) {
            return false;
        }
        Batch first = BrokerConnections.describe(batches.next());
        BatchMark mark = BatchMark.of(published.revisionOf(lane));
        return first.first() < publishedEnd(lane) && first.epoch() == mark.epoch() && mark.isConfirmedBy(first);
    }

    /** With zeros for the lanes that the table has beyond the topic's partitions. */
    LaneVector ends() {
        long[] ends = new long[Math.max(lanes.length, published.count())];
        for (int lane = 0; lane < lanes.length; lane++) {
            ends[lane] = lanes[lane].end;
        }
        return LaneVector.of(ends);
    }

    /** Whether it is another topic than the table's, or lacks what the table has published. */
    boolean showsLoss() {
        if (published.identity() != null && !published.identity().equals(topic.identity())) {
            return true;
        }
        for (int lane = 0; lane < published.count(); lane++) {
            boolean isLost = lane < lanes.length
                    ? lanes[lane].end < publishedEnd(lane)
                            || lanes[lane].start > published.start().get(lane)
                    : publishedEnd(lane) > 0 || published.revisionOf(lane) != 0;
            if (isLost) {
                return true;
            }
        }
        return false;
    }

    /** Whether an open transaction hides records. Only a look that goes deeper than the ends can tell. */
    boolean showsHiddenRecords() {
        return IntStream.range(0, lanes.length).anyMatch(lane -> lanes[lane].highWatermark > lanes[lane].end);
    }
}
