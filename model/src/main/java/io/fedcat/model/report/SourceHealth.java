package io.fedcat.model.report;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import org.jspecify.annotations.Nullable;

/**
 * How much one source holds, and how far its workers are behind.
 *
 * @param rows how many rows the source shows, or absent if they could not be counted. In a log it counts positions, which
 *     include Kafka's transaction markers.
 * @param unpublished positions of a log that queries cannot see yet
 * @param publishLagMs how long the oldest of those positions is known to have waited
 * @param overdueMs how long rows that the move policy makes due are known to have waited for their hand-off
 */
public record SourceHealth(
        String name,
        SourceKind kind,
        @Omittable @Nullable Long rows,
        @Omittable long unpublished,
        @Omittable long publishLagMs,
        @Omittable long overdueMs) {
    public SourceHealth {
        Limits.identifier("a source name", name);
    }

    /** A source that nobody has looked into. */
    public static SourceHealth unknown(Source source) {
        return new SourceHealth(source.name(), source.kind(), null, 0, 0, 0);
    }
}
