package io.fedcat.harness.queries.tidewater;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What the catalog says that the table shows. */
final class Cuts {
    static final String STAY = "The oldest event in the log had the age";
    static final String UNPUBLISHED = "The oldest unpublished event had the age";

    private static final int POLLS_A_SECOND = 100;

    private final FedcatClient client;
    private final Traffic traffic;
    private volatile Table newest;

    Cuts(FedcatClient client, Traffic traffic) {
        this.client = client;
        this.traffic = traffic;
        this.newest = fresh();
    }

    static long total(LaneVector positions) {
        return Arrays.stream(positions.toArray()).sum();
    }

    /** The end of each lane of the {@link Timetable}. Inserts are saved in order, each batch as one commit. */
    static LaneVector endsOf(Table table, Traffic traffic) {
        long inserted = traffic.inserts() > 0
                ? total(table.source(Deployment.ROWS).lanes().end())
                : 0;
        return table.source(Deployment.LOG)
                .lanes()
                .end()
                .edit(Timetable.LANES)
                .set(Timetable.INSERTS, inserted)
                .build();
    }

    LaneVector endsOf(Table table) {
        return endsOf(table, traffic);
    }

    /** Keeps {@link #newest} up to date, and notes how far the publishers and the movers are behind. */
    void follow(Crew crew, Timetable timetable, Logbook logbook) {
        crew.pace("cut", POLLS_A_SECOND, (number, due) -> newest = fresh());
        crew.pace(STAY, 1, (number, due) -> noteAge(STAY, LaneBounds::start, timetable, logbook));
        crew.pace(UNPUBLISHED, 20, (number, due) -> noteAge(UNPUBLISHED, LaneBounds::end, timetable, logbook));
    }

    private void noteAge(String figure, Function<LaneBounds, LaneVector> bound, Timetable timetable, Logbook logbook) {
        logbook.note(
                figure,
                timetable.nowMs(),
                timetable.ageOfOldest(bound.apply(newest.source(Deployment.LOG).lanes())));
    }

    Table fresh() {
        return client.cut(Deployment.TABLE).join().table();
    }

    /** A cut that was taken a moment ago. No answer to a later request may be older. */
    Table newest() {
        return newest;
    }

    CompletableFuture<LaneVector> endsAt(long version) {
        return client.cutAt(version, List.of(Deployment.TABLE), "bench-queries", Duration.ofSeconds(2))
                .thenApply(cut -> endsOf(cut.table(), traffic));
    }
}
