package io.fedcat.harness.engines.differential;

import io.fedcat.harness.engines.HostSettings;
import io.fedcat.model.change.LayoutSpec;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The combinations of stores, formats and settings that are tested. Each has a table of its own. */
enum Setup {
    /** {@code fedcat ingest} into the local log, SQLite, and an attached Iceberg table on the disk. */
    LOCAL(HostSettings.NEW_YORK, Map.of()),
    /** JSON in Kafka with times and decimals as Debezium writes them, PostgreSQL, and an attached Iceberg table on S3. */
    JSON_ON_S3(
            HostSettings.TURKISH_ON_LORD_HOWE,
            Map.of("compression.type", "zstd", "segment.ms", "1", "segment.index.bytes", "1024")),
    /** Avro in Kafka, PostgreSQL, and fedcat's own files on the disk. */
    AVRO_ON_DISK(HostSettings.NO_LOCALE, Map.of("compression.type", "lz4", "message.timestamp.type", "LogAppendTime")),
    /** The local log, SQLite, and fedcat's own files on S3. It alone has a renderer, and is also read through the Iceberg REST front. */
    CACHED_ON_S3(HostSettings.TURKISH_ON_LORD_HOWE, Map.of()),
    /** As {@link #JSON_ON_S3}, but with an attached table that stock engines can be shown. It is read only through the front. */
    BEHIND_THE_FRONT(HostSettings.NEW_YORK, Map.of()),

    /** The local log, SQLite and files on S3, with deleted rows. Only stock Spark reads it, so it has no {@code time}. */
    PLANNED_BY_THE_FRONT(HostSettings.NEW_YORK, Map.of());

    static final String NAMESPACE = "differential";

    private final HostSettings host;

    @SuppressWarnings("ImmutableEnumChecker") // Map.of is immutable.
    private final Map<String, String> topicConfig;

    Setup(HostSettings host, Map<String, String> topicConfig) {
        this.host = host;
        this.topicConfig = topicConfig;
    }

    /** The settings of every {@code fedcat} command: the workers and {@code sql}. */
    HostSettings host() {
        return host;
    }

    Map<String, String> topicConfig() {
        return topicConfig;
    }

    /** Some of its columns are later renamed, widened and dropped. */
    LayoutSpec layout() {
        return switch (this) {
            case LOCAL -> new LayoutSpec(List.of("TITLE", "month(due)"), List.of("price", "small"));
            case CACHED_ON_S3 -> new LayoutSpec(List.of("day(Instant)"), List.of("TITLE", "d38"));
            case JSON_ON_S3, AVRO_ON_DISK, BEHIND_THE_FRONT, PLANNED_BY_THE_FRONT ->
                new LayoutSpec(List.of(), List.of());
        };
    }

    boolean usesServers() {
        return this == JSON_ON_S3 || this == AVRO_ON_DISK || this == BEHIND_THE_FRONT;
    }

    /** Such a topic also has records in Protobuf, and under a JSON Schema. */
    boolean hasBadRecords() {
        return this == AVRO_ON_DISK || this == BEHIND_THE_FRONT;
    }

    boolean attachesHistory() {
        return this == LOCAL || this == JSON_ON_S3 || this == BEHIND_THE_FRONT;
    }

    /** Otherwise the owner's deletes are there when its table is attached. */
    boolean followsHistory() {
        return attachesHistory() && this != LOCAL;
    }

    boolean usesS3() {
        return this == JSON_ON_S3 || this == PLANNED_BY_THE_FRONT || isReadThroughFront();
    }

    boolean isReadThroughFront() {
        return this == CACHED_ON_S3 || this == BEHIND_THE_FRONT;
    }

    boolean isReadOnlyThroughFront() {
        return this == BEHIND_THE_FRONT || this == PLANNED_BY_THE_FRONT;
    }

    boolean isCached() {
        return this == CACHED_ON_S3;
    }

    /** The name of the table, and of its topic. */
    String table() {
        return NAMESPACE + "." + name().toLowerCase(Locale.ROOT);
    }
}
