package io.fedcat.stores.kafka;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.LaneBounds;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;

/** Makes a {@link Look} into ranges to publish, with no request. It does so only if the look proves all that {@link TailFetch} would. */
final class LookTail {
    /** A compressed reply can expand to any size. */
    private static final long MOST_BYTES = 4 << 20;

    private LookTail() {}

    /**
     * All that the lanes had beyond these bounds, in the order of the lanes.
     *
     * @param published from a cut that was taken under the publisher's claim
     */
    static Optional<Map<LaneRange, FetchedLane>> of(Look look, LaneBounds published) {
        if (!isAbout(look, published)) {
            return Optional.empty();
        }
        Map<LaneRange, FetchedLane> grown = new LinkedHashMap<>();
        FetchedLane.Room room = new FetchedLane.Room(MOST_BYTES);
        try {
            for (int lane = 0; lane < look.topic.partitions(); lane++) {
                if (!look.hasGrown(lane)) {
                    continue;
                }
                PartitionData reply = look.lane(lane).records;
                FetchedLane fetched = new FetchedLane(published.end().get(lane));
                if (reply == null
                        || !look.continuesWhatWasPublished(lane)
                        || !fetched.add(reply, Long.MAX_VALUE, room)
                        || fetched.end() < look.lane(lane).end) {
                    return Optional.empty();
                }
                grown.put(new LaneRange(lane, published.end().get(lane), fetched.end(), fetched.revision()), fetched);
            }
        } catch (KafkaException forACheckToExplain) {
            return Optional.empty();
        }
        return Optional.of(grown);
    }

    /** The start may have risen meanwhile, which asks less of the log. */
    private static boolean isAbout(Look look, LaneBounds published) {
        if (look.topic.partitions() > published.count()
                || !look.published.end().equals(published.end())
                || !published.start().hasReached(look.published.start())
                || !(published.identity() == null || published.identity().equals(look.topic.identity()))) {
            return false;
        }
        for (int lane = 0; lane < published.count(); lane++) {
            if (look.published.revisionOf(lane) != published.revisionOf(lane)) {
                return false;
            }
        }
        return true;
    }
}
