package io.fedcat.harness.queries.scans;

import io.fedcat.engines.duckdb.QueryResult;
import io.fedcat.engines.duckdb.SqlEngine;
import io.fedcat.engines.duckdb.SqlOptions;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.harness.queries.Figure;
import io.fedcat.harness.queries.Report;
import io.fedcat.harness.queries.Testbed;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Times queries in one warm engine, from before the cut to after the last row, and checks their answers. */
final class Analyst {
    /** Checking some answers takes longer than others. This pause lets the engine tidy up before every query alike. */
    private static final Duration THINKING = Duration.ofMillis(100);

    private final SqlEngine engine;
    private final CutSource cuts;
    private final Events events;
    private final List<String> wrong = new ArrayList<>();
    private long checked;

    private record Answer(List<List<@Nullable Object>> rows, Table table, Duration time) {}

    Analyst(Testbed testbed, Events events, int threads) {
        this.engine = new SqlEngine(testbed.openStores(), SqlOptions.forThreads(threads));
        this.cuts = CutSource.newest(testbed.connect());
        this.events = events;
    }

    /** Queries a table that holds the events below {@code rows}, and never changes. */
    Duration timeStatic(Query query, TableName table, long rows) {
        Answer answer = ask(query, table);
        return record(query, answer, query.isAnsweredBy(answer.rows(), events, id -> true, rows, List.of(), 0));
    }

    Duration timeLive(Query query, TableName table, Corrections corrections) {
        int certain = corrections.savedCount();
        Answer answer = ask(query, table);
        LaneVector ends = answer.table().source(LiveTable.LOG).lanes().end();
        boolean right = query.isAnsweredBy(
                answer.rows(),
                events,
                id -> events.isPublished(id, ends),
                events.endOf(ends),
                corrections.possiblySaved(),
                certain);
        return record(query, answer, right);
    }

    Report report(String setup, List<Figure> figures) {
        return new Report(setup, figures, checked, wrong);
    }

    private Answer ask(Query query, TableName table) {
        LockSupport.parkNanos(THINKING.toNanos());
        long start = System.nanoTime();
        QueryResult result = engine.query(query.sql(table), cuts);
        Table read = result.cut().orElseThrow().table(table);
        return new Answer(result.toList(), read, Duration.ofNanos(System.nanoTime() - start));
    }

    private Duration record(Query query, Answer answer, boolean right) {
        checked++;
        if (!right) {
            wrong.add("At version %s, %s gave %s"
                    .formatted(
                            answer.table().changedAt(), query.sql(answer.table().name()), answer.rows()));
        }
        return answer.time();
    }
}
