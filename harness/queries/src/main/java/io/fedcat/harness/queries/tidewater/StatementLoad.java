package io.fedcat.harness.queries.tidewater;

import io.fedcat.client.Credentials;
import io.fedcat.engines.flight.client.SqlServerClient;
import io.fedcat.harness.queries.rig.Crew;
import io.fedcat.harness.queries.rig.Logbook;
import io.fedcat.harness.queries.tidewater.Amendments.Amendment;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/** Has the SQL server delete and update published events in turn, each by its key alone. No event is changed twice. */
final class StatementLoad implements AutoCloseable {
    static final String DELETE = "A DELETE by key";
    static final String UPDATE = "An UPDATE by key";

    private final SqlServerClient server;
    private final Ledger ledger;
    private final Logbook logbook;
    private final Cuts cuts;
    private final Map<Long, Amendment> sent = new ConcurrentHashMap<>();

    StatementLoad(URI url, Ledger ledger, Logbook logbook, Cuts cuts) throws IOException {
        this.server = new SqlServerClient(url, Credentials.NONE);
        this.ledger = ledger;
        this.logbook = logbook;
        this.cuts = cuts;
    }

    /** @param version of an answer that has been received */
    Amendments upTo(long version) {
        return new Amendments(List.copyOf(sent.values()), version);
    }

    int sent() {
        return sent.size();
    }

    /** Half of the statements are about the newest quarter of the events, so the log's rows die as well as the files'. */
    void send(long number, long dueNanos) {
        long atMs = ledger.timetable().nowMs();
        int lane = ThreadLocalRandom.current().nextInt(Timetable.PARTITIONS);
        long end = cuts.newest().source(Deployment.LOG).lanes().end().get(lane);
        double age = Math.pow(ThreadLocalRandom.current().nextDouble(), 2);
        long position = ledger.soundFrom(lane, (long) (end * (1 - age)));
        Amendment amendment = new Amendment(ledger.event(lane, position), number % 2 == 0, new CompletableFuture<>());
        if (position >= end || sent.putIfAbsent(amendment.event().id(), amendment) != null) {
            return;
        }
        String sql = amendment.sql().formatted(Deployment.TABLE);
        try {
            SqlServerClient.Executed done = server.execute(sql);
            amendment.version().complete(done.version());
            logbook.note(amendment.deletes() ? DELETE : UPDATE, atMs, Crew.since(dueNanos));
            logbook.checked(
                    sql, Optional.of("expected 1 row; found " + done.rows()).filter(any -> done.rows() != 1));
        } finally {
            // One that has failed counts as not saved. If it was, later answers are called wrong.
            amendment.version().complete(Long.MAX_VALUE);
        }
    }

    @Override
    public void close() {
        server.close();
    }
}
