package io.fedcat.acceptance.api;

import static io.fedcat.model.access.Privilege.READ;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Secured;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.catalog.Backup;
import io.fedcat.local.LocalNode;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.report.History;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.table.TableName;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Promise 10.1: a read replica caches only the tables that are read, yet answers every read as a voter does. */
class ThinReplicaIT {
    @RegisterExtension
    static final Testbed TESTBED = new Testbed();

    private static Secured secured;
    private static Http voter;
    private static Http replica;

    @BeforeAll
    static void start() throws IOException {
        secured = Secured.start(TESTBED, builder -> builder.nodes(3).replicas(1));
        voter = new Http(secured.cluster().node(0));
        replica = new Http(secured.cluster().replicas().get(0));
    }

    @Test
    void aCachedTableFollowsItsCreationItsChangesItsDropAndItsSuccessor() {
        TableName name = TableName.parse("cached.lives");
        Call cut = Call.get("/v1/tables/" + name + "/cut");
        for (int life = 1; life <= 2; life++) {
            assertThat(replica.ask(cut).status()).isEqualTo(404);
            Events events = Events.create(secured.operator(), name, life);
            assertThat(replica.cut(name).table()).isEqualTo(events.now());
            events.fillLog(7);
            assertThat(replica.cut(name).table()).isEqualTo(events.now());
            events.save(events.addColumn("added"));
            assertThat(replica.cut(name).table()).isEqualTo(events.now());
            events.save(new DropTable(name, events.now().schema().id()));
        }
    }

    @Test
    void queriesAndTheirErrorsAreAVotersAndShowOnlyWhatTheAskerMaySee() {
        Events seen = Events.create(secured.operator(), TableName.parse("queried.seen"), 1);
        Events.create(secured.operator(), TableName.parse("queried.hidden"), 1);
        secured.save(new TakePin("before", null, "test", 3_600_000));
        seen.fillLog(3);
        String key = secured.key("ana", READ, seen.name().toString());

        for (String uri : List.of(
                "/v1/tables?namespace=queried",
                "/v1/tables/queried.seen/history?limit=1",
                "/v1/tables/queried.seen/history?after=0",
                "/v1/tables/queried.seen/history?after=99999999",
                "/v1/tables/queried.hidden/history",
                "/v1/tables/queried.seen/schemas",
                "/v1/tables/queried.seen/claims",
                "/v1/tables/queried.seen/retention",
                "/v1/tables/queried.seen/cut?pin=before",
                "/v1/tables/queried.seen/cut?pin=unknown",
                "/v1/cut?table=queried.seen&pin=before",
                "/v1/cut?table=queried.hidden&pin=before",
                "/v1/pins",
                "/v1/access")) {
            Call call = Call.get(uri).showing(key);
            assertThat(withoutTimes(replica.ask(call))).as(uri).isEqualTo(withoutTimes(voter.ask(call)));
        }
        assertThat(replica.ask(Call.get("/v1/tables").showing(key))
                        .as(TableList.class)
                        .tables())
                .extracting(TableList.Entry::name)
                .containsExactly(seen.name());
    }

    @Test
    void grantsAndRevocationsHoldAsSoonAsTheyAreSaved() {
        TableName name = Events.create(secured.operator(), TableName.parse("guarded.events"), 1)
                .name();
        Grant read = new Grant("bo", READ, new Scope(name.toString()));
        String key = secured.key("bo", READ, name.toString());
        Call cut = Call.get("/v1/tables/" + name + "/cut").showing(key);

        assertThat(replica.ask(cut).status()).isEqualTo(200);
        secured.save(ChangeAccess.removeGrants(read));
        assertThat(replica.ask(cut).status()).isEqualTo(403);
        secured.save(ChangeAccess.addGrants(read));
        assertThat(replica.ask(cut).status()).isEqualTo(200);
        secured.revoke(key);
        assertThat(replica.ask(cut).status()).isEqualTo(401);
    }

    @Test
    void aWaitForATablesNextChangeEndsWithThatChange() {
        Events events = Events.create(secured.operator(), TableName.parse("awaited.events"), 1);
        CompletableFuture<Answer> waiting = replica.send(Call.get(
                "/v1/tables/%s/history?after=%s&wait_ms=20000".formatted(events.name(), events.firstSchemaId())));

        long version = events.save(events.addColumn("added"));

        assertThat(waiting.join().as(History.class).entries())
                .extracting(History.Entry::version)
                .containsExactly(version);
    }

    /** So many grants take several messages, both in a new replica's copy and in a backup. */
    @Test
    void aLargeCopyAndALargeBackupArriveWhole() throws IOException {
        for (int batch = 0; batch < 8; batch++) {
            String prefix = "one-of-many-principals-" + batch + "-";
            secured.save(ChangeAccess.addGrants(IntStream.range(0, 1000)
                    .mapToObj(i -> new Grant(prefix + i, READ, Scope.ALL))
                    .toArray(Grant[]::new)));
        }
        LocalNode restarted = secured.cluster().replicas().get(0);
        restarted.kill();
        secured.cluster().start();
        replica = new Http(restarted);

        Call access = Call.get("/v1/access");
        assertThat(replica.ask(access).text()).isEqualTo(voter.ask(access).text());
        // More of them than a voter sends at once, so that each must have been closed.
        for (int each = 0; each < 10; each++) {
            byte[] backup = replica.ask(Call.get("/v1/backup")).response().body();
            assertThat(backup).hasSizeGreaterThan(256 << 10);
            assertThat(Backup.read(new ByteArrayInputStream(backup)).label().version())
                    .isEqualTo(secured.operator().clock().join().version());
        }
    }

    private static String withoutTimes(Answer answer) {
        return answer.status() + " " + answer.text().replaceAll("\"(clock_ms|pinned_for_ms)\":\\d+", "");
    }
}
