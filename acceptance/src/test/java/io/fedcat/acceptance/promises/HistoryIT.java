package io.fedcat.acceptance.promises;

import static io.fedcat.acceptance.support.Checks.throughout;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Checks;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.SharedCluster;
import io.fedcat.client.FedcatClient;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.report.History;
import io.fedcat.model.request.Commit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Promise 7: history, and waiting for a table's next change. */
class HistoryIT extends SharedCluster {
    private static final Duration MINUTE = Duration.ofMinutes(1);

    private Events events;

    @BeforeEach
    void createTable() {
        events = Events.create(client, 1);
    }

    @Test
    void historySaysWhoChangedWhatUnderWhichToken() {
        long writer = events.fillLog(100);
        long mover = events.claim(LOG, MOVE);
        Events.create(client, 1);
        events.commit(events.handOff(writer, 0, 0, 60));
        Commit commit = Commit.of("mover-7", events.handOff(mover, 0, 0, 60), events.addColumn("note"));
        long version = client.submit(commit).join().orThrow().version();

        List<History.Entry> entries =
                client.history(events.name(), null, 10).join().entries();

        assertThat(entries)
                .extracting(History.Entry::version, History.Entry::author)
                .containsExactly(
                        tuple(events.firstSchemaId(), Events.AUTHOR),
                        tuple(events.firstSchemaId() + 1, Events.AUTHOR),
                        tuple(version, "mover-7"));
        assertThat(entries)
                .flatExtracting(History.Entry::changes)
                .extracting(History.Note::type, History.Note::token)
                .containsExactly(
                        tuple("create_table", 0L),
                        tuple("publish", writer),
                        tuple("hand_off", mover),
                        tuple("alter", 0L));
        assertThat(client.history(events.name(), null, 2).join().entries()).isEqualTo(entries.subList(1, 3));
        assertThat(client.history(events.name(), version, 1).join().entries()).isEqualTo(entries.subList(1, 2));
    }

    @Test
    void waitersOnEveryNodeWakeForTheirTablesNextChangeAndForNoOther() {
        List<CompletableFuture<History>> waiters = cluster.nodes().stream()
                .map(node -> testbed.client(node).changesAfter(events.name(), events.firstSchemaId(), 10, MINUTE))
                .toList();

        Events.create(client, 1);
        throughout(() -> assertThat(waiters).noneMatch(CompletableFuture::isDone));
        long version = events.save(events.addColumn("note"));

        assertThat(waiters)
                .allSatisfy(waiter -> assertThat(waiter)
                        .succeedsWithin(MINUTE.dividedBy(2))
                        .satisfies(history -> assertThat(versionsIn(history)).containsExactly(version)));
    }

    @Test
    void aWaitWithoutAChangeEndsEmptyWhenItsTimeIsUp() {
        Answer answer = new Http(cluster.node(0))
                .ask(Call.get("/v1/tables/%s/history?after=%d&wait_ms=2500"
                        .formatted(events.name(), events.firstSchemaId())));

        assertThat(answer.as(History.class)).isEqualTo(new History(events.firstSchemaId(), List.of()));
        assertThat(answer.took()).isGreaterThan(Duration.ofMillis(2400));
    }

    @Test
    void aWaiterIsToldThatItsTableWasDropped() {
        CompletableFuture<History> waiter = client.changesAfter(events.name(), events.firstSchemaId(), 10, MINUTE);

        events.save(new DropTable(events.name(), events.firstSchemaId()));

        assertThat(waiter.join().entries())
                .flatExtracting(History.Entry::changes)
                .extracting(History.Note::type)
                .containsExactly("drop_table");
    }

    @Test
    void aFollowerOfChangesMissesNoneAndSeesNoneTwiceAcrossAFailover() {
        int commits = 200;
        FedcatClient watcher = testbed.client(cluster);
        CompletableFuture<List<Long>> followed = CompletableFuture.supplyAsync(() -> {
            List<Long> versions = new ArrayList<>();
            for (long after = events.firstSchemaId(); versions.size() < commits; ) {
                History news =
                        watcher.changesAfter(events.name(), after, 3, MINUTE).join();
                versions.addAll(versionsIn(news));
                after = news.through();
            }
            return versions;
        });

        long writer = events.claim(LOG, WRITE);
        List<Long> saved = new ArrayList<>();
        for (int end = 0; end < commits; end++) {
            saved.add(events.save(events.publish(writer, 0, end, end + 1)));
            if (end == commits / 2) {
                cluster.leader().kill();
            }
        }

        assertThat(followed).succeedsWithin(Checks.PATIENCE).isEqualTo(saved);
        cluster.start();
    }

    private static List<Long> versionsIn(History history) {
        return history.entries().stream().map(History.Entry::version).toList();
    }
}
