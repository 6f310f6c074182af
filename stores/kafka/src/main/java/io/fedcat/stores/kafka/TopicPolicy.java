package io.fedcat.stores.kafka;

import io.fedcat.data.error.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;

/** The ways in which a topic's own settings could lose records that a table shows. */
record TopicPolicy(Topic topic, Config config) {
    private static final String UNLIMITED = "-1";
    private static final String CLEANUP_POLICY = "cleanup.policy";
    private static final String RETENTION_MS = "retention.ms";
    private static final String RETENTION_BYTES = "retention.bytes";

    /**
     * The settings of which a {@link Watcher} tells.
     *
     * @param isRefused whether a publisher would fail for them
     */
    record Watched(boolean isRefused, String retentionMs, String retentionBytes) {
        static final List<String> NAMES = List.of(CLEANUP_POLICY, RETENTION_MS, RETENTION_BYTES);

        /** Those that this process may not read. */
        static final Watched REFUSED = new Watched(true, "", "");

        boolean isLimited() {
            return !retentionMs.equals(UNLIMITED) || !retentionBytes.equals(UNLIMITED);
        }

        static Watched of(List<DescribeConfigsResourceResult> settings) {
            Map<String, String> values = new HashMap<>();
            settings.forEach(setting ->
                    values.put(setting.name(), String.valueOf(setting.value()).intern()));
            return new Watched(
                    compacts(values.getOrDefault(CLEANUP_POLICY, "")),
                    values.getOrDefault(RETENTION_MS, ""),
                    values.getOrDefault(RETENTION_BYTES, ""));
        }
    }

    /** A compacted topic is refused before it loses records. Readers find those that it has lost; see {@link TopicChecks}. */
    static TopicPolicy of(Topic topic) {
        TopicPolicy policy = new TopicPolicy(topic, topic.config());
        if (compacts(policy.value(CLEANUP_POLICY))) {
            throw new StoreException(
                    "expected a topic that is not compacted, since compaction deletes rows; found that '%s' is. Set its cleanup.policy to delete"
                            .formatted(topic.name()));
        }
        return policy;
    }

    /** Why the topic should not be given records that a table will confirm, if there is a reason. */
    Optional<String> retentionRisk(TopicOptions options) {
        return limits().stream()
                .filter(limit -> !options.acceptsRetention())
                .findFirst()
                .map(limit ->
                        ("expected a topic that keeps its records until they have moved; found that '%s' has %s=%s."
                                        + " Set that to -1, and add trim=true to the location if moved records should be deleted."
                                        + " Or add retention=accept, if records may be lost while the movers are behind")
                                .formatted(topic.name(), limit, value(limit)));
    }

    /** The age at which a record must move, whatever the table's policy says, so that Kafka does not delete it first. */
    Optional<Duration> longestStay(TopicOptions options) {
        if (limits().contains(RETENTION_BYTES) && !options.acceptsRetention()) {
            return Optional.of(Duration.ZERO);
        }
        return limits().contains(RETENTION_MS)
                ? Optional.of(Duration.ofMillis(Long.parseLong(value(RETENTION_MS)) / 2))
                : Optional.empty();
    }

    boolean deletesBySize() {
        return limits().contains(RETENTION_BYTES);
    }

    List<String> warnings(boolean trimmed) {
        List<String> warnings = new ArrayList<>();
        for (String limit : limits()) {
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
        if (value("min.insync.replicas").equals("1")
                || value("unclean.leader.election.enable").equals("true")) {
            warnings.add(("'%s' can lose published records with one machine, and queries will then fail."
                            + " Set min.insync.replicas to 2 or more, and allow no unclean elections.")
                    .formatted(topic.name()));
        }
        if (trimmed) {
            warnings.add(("The collector will delete the records of '%s' once they have moved. If other consumers may"
                            + " still need them, leave out trim=true. It begins after: fedcat table trim TABLE SOURCE --yes")
                    .formatted(topic.name()));
        }
        return warnings;
    }

    private static boolean compacts(String cleanupPolicy) {
        return cleanupPolicy.contains("compact");
    }

    private List<String> limits() {
        return Stream.of(RETENTION_MS, RETENTION_BYTES)
                .filter(limit -> !value(limit).equals(UNLIMITED))
                .toList();
    }

    private String value(String name) {
        return String.valueOf(config.get(name).value());
    }
}
