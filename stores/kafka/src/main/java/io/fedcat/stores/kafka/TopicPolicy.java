package io.fedcat.stores.kafka;

import io.fedcat.stores.error.StoreException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Config;

/** The ways in which a topic's own settings could lose records that a table shows. */
record TopicPolicy(Topic topic, Config config) {
    private static final String UNLIMITED = "-1";

    /** Compaction takes records out of the middle of a range, which no reader could tell from a gap. */
    static TopicPolicy of(Topic topic) {
        topic.describe();
        TopicPolicy policy = new TopicPolicy(topic, topic.config());
        if (policy.value("cleanup.policy").contains("compact")) {
            throw new StoreException(
                    "expected a topic that is not compacted, since its rows would vanish unnoticed; found that '%s' is"
                            .formatted(topic.name()));
        }
        return policy;
    }

    List<String> warnings(boolean trimmed) {
        List<String> warnings = new ArrayList<>();
        for (String limit : List.of("retention.ms", "retention.bytes")) {
            if (!value(limit).equals(UNLIMITED)) {
                warnings.add(("'%s' has %s=%s. If movers fall behind or a pin lasts, Kafka will delete records that the"
                                + " table needs, and queries will fail. Set it to -1%s.")
                        .formatted(
                                topic.name(), limit, value(limit), trimmed ? ": the collector trims the topic" : ""));
            }
        }
        if (value("min.insync.replicas").equals("1")
                || value("unclean.leader.election.enable").equals("true")) {
            warnings.add(("'%s' can lose published records with one machine, and give their offsets to others."
                            + " Set min.insync.replicas to 2 or more, and allow no unclean elections.")
                    .formatted(topic.name()));
        }
        if (trimmed) {
            warnings.add(("The collector will delete the records of '%s' once they have moved. If other consumers may"
                            + " still need them, end the location with ?trim=false.")
                    .formatted(topic.name()));
        }
        return warnings;
    }

    private String value(String name) {
        return String.valueOf(config.get(name).value());
    }
}
