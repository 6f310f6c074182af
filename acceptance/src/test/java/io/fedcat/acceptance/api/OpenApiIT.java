package io.fedcat.acceptance.api;

import static io.fedcat.acceptance.support.Checks.eventually;
import static io.fedcat.acceptance.support.Events.FILES;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.acceptance.support.Events.ROWS;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Forgetting;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.Headers;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.access.Secret;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.Edit;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.Seal;
import io.fedcat.model.change.SetMovePolicy;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.codec.Json;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.report.AccessList;
import io.fedcat.model.report.ClockReading;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.report.SourceHealth;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ForgetDeparture;
import io.fedcat.model.request.LiftQuarantine;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RecordBackup;
import io.fedcat.model.request.ReleaseBackup;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.request.ReleasePin;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.RenewPin;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.stream.Frames;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.TimeSpan;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Uses every operation of the OpenAPI file on a running cluster, and holds each call and answer to the file. */
class OpenApiIT {
    private static final TableName TABLE = Events.NAME;
    private static final String OF_TABLE = "/v1/tables/" + TABLE;

    @RegisterExtension
    final Testbed testbed = new Testbed();

    private final Contract contract = new Contract();
    private final Set<Contract.Operation> succeeded = new HashSet<>();
    private final List<Call> needMajority = new ArrayList<>();
    private LocalCluster cluster;
    private Http node;

    @BeforeEach
    void start() {
        cluster = testbed.cluster(builder -> builder.nodes(2).retention(Duration.ofSeconds(1)));
        node = new Http(cluster.node(0));
    }

    @Test
    void everyOperationBehavesAsTheFileSays() throws IOException {
        expect(200, Call.post(new TakePin("tour", 0L, "ana", 3_600_000)));
        commitEveryKindOfChange();
        readTheCatalog();
        endClaimsPinsAndTheTable();
        editATable();
        changeAccess();
        backUp();
        openACallStream();
        retryInVain();
        operateTheCluster();
        loseTheMajorityAndVouch();

        assertThat(succeeded).containsExactlyInAnyOrderElementsOf(contract.operations());
    }

    private void commitEveryKindOfChange() {
        Events events = new Events(testbed.client(cluster), TABLE, 1);
        commit(Events.definition(TABLE, 2));
        long logWriter = claim(events.claimRequest(LOG, WRITE, false));
        long logMover = claim(events.claimRequest(LOG, MOVE, true, 0, 1));
        long rowWriter = claim(events.claimRequest(ROWS, WRITE, false));
        long rowMover = claim(events.claimRequest(ROWS, MOVE, false));
        long folder = claim(events.claimRequest(FILES, WRITE, false));
        List<LaneRange> ten = List.of(LaneRange.of(1, 0, 10));
        commit(
                events.publish(logWriter, 0, 0, 100),
                events.publish(logWriter, 1, 0, 100),
                events.handOff(logMover, 0, 0, 60),
                new HandOff(TABLE, LOG, logMover, 1, ten, new Destination.ToRows(ROWS, rowWriter, ten)),
                new Correct(TABLE, ROWS, rowWriter, 1, 1, 10, rowWriter, List.of(3L)),
                new Seal(TABLE, ROWS, rowMover, 1, 5),
                new HandOff(
                        TABLE,
                        ROWS,
                        rowMover,
                        1,
                        List.of(new LaneRange(1, 0, 5, rowWriter + 1)),
                        new Destination.Nowhere()));
        commit(new Fold(TABLE, FILES, folder, 1, null, List.of(), -7, FileToken.prefix(folder) + "a.json"));
        commit(new Fold(TABLE, FILES, folder, 1, -7L, List.of(), 8, FileToken.prefix(folder) + "b.json"));
        commit(events.alter(
                new SchemaEdit.Add("note", ColumnType.parse("string")),
                new SchemaEdit.Add("port", ColumnType.parse("string"), true),
                new SchemaEdit.Drop("port"),
                new SchemaEdit.Rename("note", "remark"),
                new SchemaEdit.Widen("weight", ColumnType.decimal(12, 2)),
                new SchemaEdit.Remap("weight", LOG, "kg"),
                new SchemaEdit.Drop("seen_at")));
        Map<String, String> mapping = Map.of("event_id", "1", "weight", "2", "remark", "3");
        SourceSpec.ExistingSnapshot snapshot = new SourceSpec.ExistingSnapshot(4, "v4.json");
        attach(events, new SourceSpec("old", SourceKind.FILES, "/old", 0, LaneVector.EMPTY, snapshot, 9, mapping));
        attach(events, logWithTheSameKeys("spare").startingAt(LaneVector.of(7)));
        commit(new AddLanes(TABLE, events.now().schema().id(), "spare", 1, LaneVector.of(9)));
        commit(new RelocateSource(TABLE, events.now().schema().id(), "spare", "/elsewhere"));
        MovePolicy move = new MovePolicy(FILES, TimeSpan.parse("2m"), TimeSpan.parse("30s"));
        commit(new SetMovePolicy(TABLE, events.now().schema().id(), LOG, move));
        attach(events, logWithTheSameKeys("moved").moving(move));
        expect(200, Call.post(new AcquireClaim(TABLE, LOG, ClaimKind.POOL, LaneSet.NONE, "pool", 600_000, false)));
        commit(new DetachSource(TABLE, events.now().schema().id(), "spare"));
        commit(new SetProgress(TABLE, events.now().id(), "job", 0, 7, "begun"));
    }

    private void readTheCatalog() {
        expect(200, Call.post(new TakePin("newest", null, "ana", 3_600_000)));
        SourceHealth log = new SourceHealth(LOG, SourceKind.LOG, 10L, 5, 20_000, 90_000);
        PoolReport report = new PoolReport("pool", List.of(new PoolReport.Entry(TABLE, List.of(log), List.of("down"))));
        expect(200, Call.post(PoolReport.PATH, new String(Json.write(report), UTF_8)));
        Stream.of(
                        "/v1/health?namespace=tidewater",
                        "/v1/health/troubled",
                        OF_TABLE + "/cut",
                        OF_TABLE + "/cut?pin=newest",
                        "/v1/cut?pin=newest&table=" + TABLE,
                        "/v1/tables?namespace=tidewater&after=tidewater.a&limit=1000",
                        OF_TABLE + "/claims",
                        OF_TABLE + "/retention",
                        OF_TABLE + "/retention-update?since=1",
                        OF_TABLE + "/schemas",
                        OF_TABLE + "/progress",
                        OF_TABLE + "/row-counts",
                        OF_TABLE + "/activity",
                        OF_TABLE + "/history",
                        OF_TABLE + "/history?before=3&limit=1",
                        OF_TABLE + "/history?after=0&wait_ms=60000",
                        "/v1/pins",
                        "/v1/clock",
                        "/v1/voters",
                        "/readyz")
                .map(Call::get)
                .forEach(needMajority::add);
        needMajority.forEach(read -> expect(200, read));
        Call cut = Call.get("/v1/cut?table=" + TABLE + "@1").with("accept", CutPart.MEDIA_TYPE);
        assertThat(expect(200, cut.with(Headers.CATALOG, "?").with(Headers.NODES, "?"))
                        .header(Headers.NODES)
                        .orElseThrow()
                        .split(",", -1))
                .containsExactlyInAnyOrder(cluster.catalogUrl().split(",", -1));

        Stream.of("cut", "claims", "retention", "retention-update", "history", "schemas", "activity")
                .forEach(resource -> expect(404, Call.get("/v1/tables/no.such/" + resource)));
        expect(404, Call.get("/v1/cut?table=no.such"));
        expect(404, Call.get(OF_TABLE + "/cut?pin=none"));
        expect(409, Call.get(OF_TABLE + "/history?after=1000"));
    }

    private void editATable() {
        Events events = Events.create(testbed.client(cluster), 1);
        TableName name = events.name();
        long schema = events.firstSchemaId();
        long token = events.claim(FILES, ClaimKind.EDIT);
        String own = FileToken.prefix(token);
        commit(new Edit(
                name,
                FILES,
                token,
                schema,
                0,
                schema,
                List.of(),
                new DeadFile(own + "a", 1),
                own + "m",
                2,
                false,
                null));
        commit(new Edit(
                name, FILES, token, schema, 1, 0, List.of(own + "a"), new DeadFile(own + "b", 2), null, 0, true, null));
        for (String read : List.of("/cut", "/retention")) {
            Call call = Call.get("/v1/tables/" + name + read);
            // A client that names no level would show the dead rows, or pass over the dead files.
            assertThat(node.ask(call).text()).contains("Upgrade this client");
            expect(200, call.with(Headers.LEVEL, "17"));
        }
    }

    private void endClaimsPinsAndTheTable() {
        long schemaId = node.cut(TABLE).table().schema().id();
        expect(200, Call.post(new RenewClaims(List.of(1L, 1000L))));
        expect(200, Call.post(new RenewPin("tour", 1)));
        for (Request<?> once : List.of(
                new ReleaseClaim(1),
                new ReleasePin("tour"),
                new ReleasePin("newest"),
                Commit.of("ana", new DropTable(TABLE, schemaId)))) {
            expect(200, Call.post(once));
            expect(409, Call.post(once));
            needMajority.add(Call.post(once));
        }
        eventually("the horizon moves")
                .until(() -> expect(200, Call.get("/v1/clock"))
                                .as(ClockReading.class)
                                .horizon()
                        > 1);
        commit(Events.definition(TABLE, 1));
        expect(410, Call.get(OF_TABLE + "/history?after=0"));
    }

    private void changeAccess() {
        AccessKey key = new AccessKey(Secret.random().sha256(), "ana", 4_000_000_000L);
        Grant grant = new Grant("ana", Privilege.READ, Scope.ALL);
        expect(200, Call.post(ChangeAccess.addKey(key, grant)));
        assertThat(expect(200, Call.get("/v1/access")).as(AccessList.class))
                .isEqualTo(new AccessList(List.of(key), List.of(grant)));
        Call removal = Call.post(new ChangeAccess(List.of(), List.of(key.id()), List.of(), List.of(grant)));
        expect(200, removal);
        expect(409, removal);
    }

    private void backUp() {
        expect(200, Call.post(RecordBackup.BEGINNING));
        expect(200, Call.get("/v1/backup"));
        expect(200, Call.post(new RecordBackup(1L)));
        expect(200, Call.post(new ReleaseBackup()));
        expect(200, Call.get("/v1/restores"));
        expect(200, Call.post(new LiftQuarantine(List.of(TABLE))));
        expect(200, Call.post(new ForgetDeparture(TABLE, 1, "log")));
    }

    private void openACallStream() throws IOException {
        expect(400, Call.get(Frames.PATH));
        RawStream.open(cluster.node(0)).close();
        succeeded.add(contract.operationOf(Call.get(Frames.PATH)));
    }

    private void retryInVain() {
        FedcatClient client = testbed.client(cluster);
        RequestId id = client.newRequestId().join();
        Request<?> request = new ReleaseClaim(1);
        assertThat(expect(409, Call.post(request).under(id)).header(Headers.REQUEST_ID))
                .contains(id.toString());
        expect(422, Call.post(new ReleaseClaim(2)).under(id));
        Forgetting.force(client, id, request);
        expect(410, Call.post(request).under(id));
    }

    private void operateTheCluster() {
        LocalNode third = cluster.addNode();
        expect(200, Call.of("PUT", "/v1/voters/" + third.member()));
        expect(409, Call.of("PUT", "/v1/voters/" + third.name() + "@127.0.0.1:1:2"));
        expect(200, Call.of("DELETE", "/v1/voters/" + third.name()));
        expect(200, Call.of("POST", "/v1/upgrade"));
        expect(409, Call.of("POST", "/v1/upgrade?level=99"));
        expect(200, Call.of("POST", "/v1/node/snapshot"));
        expect(200, Call.get("/v1/node"));
        expect(200, Call.get("/v1/nodes"));
        expect(200, Call.get("/"));
        expect(200, Call.get("/console/main.js"));
        expect(404, Call.get("/console/none.js"));
        expect(200, Call.get("/healthz"));
        assertThat(expect(200, Call.get("/metrics")).text()).contains("# TYPE fedcat_");
    }

    private void loseTheMajorityAndVouch() {
        cluster.nodes().forEach(LocalNode::kill);
        cluster.node(0).forgetWitness();
        cluster.node(0).start();
        eventually("it answers").until(() -> cluster.node(0).status().isPresent());

        for (CompletableFuture<Answer> answer :
                needMajority.stream().map(node::send).toList()) {
            assertThat(answer.join().status()).as("%s", answer.join()).isEqualTo(503);
            contract.checkAnswer(answer.join());
        }
        assertThat(expect(200, Call.get("/v1/node")).as(NodeStatus.class).waitingFor())
                .isNotNull();
        expect(200, Call.of("POST", "/v1/node/vouch"));
    }

    private static SourceSpec logWithTheSameKeys(String name) {
        Map<String, String> keys = Map.of("event_id", "event_id", "weight", "kg", "remark", "note");
        return new SourceSpec(name, SourceKind.LOG, "/" + name, 1, LaneVector.EMPTY, null, 0, keys);
    }

    private void attach(Events events, SourceSpec source) {
        commit(new AttachSource(TABLE, events.now().schema().id(), source));
    }

    private void commit(Change... changes) {
        expect(200, Call.post(Commit.of("ana", changes)));
    }

    private long claim(AcquireClaim request) {
        return ((Receipt.Granted)
                        expect(200, Call.post(request)).as(Outcome.class).orThrow())
                .claim()
                .token();
    }

    private Answer expect(int status, Call call) {
        contract.checkCall(call);
        Answer answer = node.ask(call);
        assertThat(answer.status()).as("%s", answer).isEqualTo(status);
        contract.checkAnswer(answer);
        if (status == 200) {
            succeeded.add(contract.operationOf(call));
        }
        return answer;
    }
}
