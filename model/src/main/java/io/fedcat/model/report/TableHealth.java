package io.fedcat.model.report;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Whether a table's workers keep up, as far as one node knows.
 *
 * @param pool the worker pool that runs the table
 * @param problems what is wrong, for people
 * @param badRecords how many its publishers have ever set aside
 */
public record TableHealth(
        TableName name,
        Status status,
        @Omittable @Nullable String pool,
        List<SourceHealth> sources,
        @Omittable List<String> problems,
        @Omittable long badRecords) {
    /** The worst first. A table has the first status that fits it. */
    public enum Status {
        /** A worker fails, hangs, or has stopped a lane. */
        FAILING,
        /** No pool runs the table, and a log of it has no publisher. */
        UNATTENDED,
        /** Publishing is behind, or waits for an open transaction, so queries miss recent records. */
        STALE,
        /** Hand-offs are behind. */
        LATE,
        /** Collectors wait for a backup, or withhold a trim, so the stores grow. */
        PAUSED,
        /** Producers send fields that no column reads, so their values are lost once the log is trimmed. */
        INCOMPLETE,
        /** No pool has reported on the table, so nothing is known of its stores. */
        UNMONITORED,
        HEALTHY;

        public boolean isTrouble() {
            return this != UNMONITORED && this != HEALTHY;
        }

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public TableHealth {
        sources = List.copyOf(sources);
        problems = List.copyOf(problems);
    }

    /** A client below level 18 fails on a reply with {@link Status#INCOMPLETE}. It gets the status that its release gave, with the problem. */
    public TableHealth readableBy(FormatLevel client) {
        return status != Status.INCOMPLETE || client.has(FormatLevel.LEVEL_18)
                ? this
                : new TableHealth(name, Status.HEALTHY, pool, sources, problems, badRecords);
    }
}
