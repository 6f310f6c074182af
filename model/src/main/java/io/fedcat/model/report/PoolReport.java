package io.fedcat.model.report;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;

/**
 * What a worker pool has found in the stores of its tables. The nodes open no store, so they learn of trouble this way. A
 * report is not replicated: the pool sends it to every node, every few seconds.
 *
 * @param pool the holder of the tables' pool claims
 */
public record PoolReport(String pool, List<Entry> tables) {
    public static final String PATH = "/v1/reports";
    public static final int MAX_TABLES = 100;
    public static final int MAX_PROBLEMS = 4;
    public static final int MAX_BYTES = 2 << 20;

    /** From format level 18 on, a pool may take this long to say again what has not changed. */
    public static final Duration REPEATED_WITHIN = Duration.ofMinutes(2);

    /**
     * @param sources empty until the pool has inspected the table
     * @param problems why workers cannot do their work, for people
     * @param concerns from format level 18 on
     */
    public record Entry(
            TableName table,
            @Omittable List<SourceHealth> sources,
            @Omittable List<String> problems,
            @Omittable List<Concern> concerns) {
        public Entry {
            Limits.atMost("concerns", concerns.size(), MAX_PROBLEMS);
            concerns = List.copyOf(concerns);
            Limits.atMost("sources", sources.size(), Limits.SOURCES_PER_TABLE);
            Limits.atMost("problems", problems.size(), MAX_PROBLEMS);
            problems.forEach(problem -> Limits.text("a problem", problem));
            sources = List.copyOf(sources);
            problems = List.copyOf(problems);
        }

        public Entry(TableName table, List<SourceHealth> sources, List<String> problems) {
            this(table, sources, problems, List.of());
        }

        public Entry withoutConcerns() {
            return new Entry(table, sources, problems);
        }
    }

    public PoolReport {
        Limits.text("a pool", pool);
        tables = Limits.some("tables", tables, MAX_TABLES);
    }

    /** A store's error may be long, and may quote any bytes. */
    public static String printable(String text) {
        return text.substring(0, Math.min(text.length(), Limits.TEXT_LENGTH)).replaceAll("[\\p{Cc}\\p{Cs}]+", " ");
    }
}
