package io.fedcat.stores.kafka;

import io.fedcat.stores.error.StoreException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Config;

/** The ways in which a topic's own settings could lose records that a table shows. */
record TopicPolicy(Topic topic, Config config) {
    private static final String UNLIMITED = "-1";

    /** A compacted topic is refused before it loses records. Readers find those that it has lost; see {@link TopicChecks}. */
    static TopicPolicy of(Topic topic) {

        TopicPolicy policy = new TopicPolicy(topic, topic.config());
        if (policy.value("cleanup.policy").contains("compact")) {
            throw new StoreException(
                    "expected a topic that is not compacted, since compaction deletes rows; found that '%s' is. Set its cleanup.policy to delete"
                            .formatted(topic.name()));
        }
        return policy;
    }

    List<String> warnings(boolean trimmed) {
        List<String> warnings = new ArrayList<>();
        for (String limit : List.of("retention.ms", "retention.bytes")) {
            if (!value(limit).equals(UNLIMITED)) {
                warnings.add(("'%s' has %s=%s. If movers fall behind or a pin lasts, Kafka will delete records that the"
                                + " table needs, and queries will fail. Set it to %s.")
                        .formatted(
                                topic.name(),
                                limit,
                                value(limit),
                                trimmed
                                        ? "-1: the collector trims the topic"
                                        : "-1, or well above what rows need to move"));
            }
        }
        if (value("min.insync.replicas").equals("1")
                || value("unclean.leader.election.enable").equals("true")) {
            warnings.add(("'%s' can lose published records with one machine, and queries will then fail."
                            + " Set min.insync.replicas to 2 or more, and allow no unclean elections.")
                    .formatted(topic.name()));
        }
        if (trimmed) {
            warnings.add(("The collector will delete the records of '%s' once they have moved. If other consumers may"
                            + " still need them, leave out trim=true.")
                    .formatted(topic.name()));
        }
        return warnings;
    }

    private String value(String name) {
        return String.valueOf(config.get(name).value());
    }
}
