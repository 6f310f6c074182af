package io.fedcat.harness.torture.scenario;

import io.fedcat.client.FedcatClient;
import io.fedcat.harness.torture.history.Event.Demand;
import io.fedcat.harness.torture.history.Event.Resumed;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.harness.torture.wire.Writes;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.LiftQuarantine;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Tries on a restored cluster what the old one's clients would. Then it lifts the quarantine, and goes back to work. */
record Resumption(Stage stage, FedcatClient client) {
    private static final String NAME = "survivor";
    private static final int OLD_REQUESTS = 20;
    private static final long TTL_MS = 60_000;

    void play(long backupVersion, Random random) {
        Table table = client.cut(stage.tables().real()).join().cut().table();
        TableName name = table.name();
        AcquireClaim claim = new AcquireClaim(name, Tables.LOG, ClaimKind.MOVE, LaneSet.of(0), NAME, TTL_MS, false);
        SchemaEdit add = new SchemaEdit.Add(NAME, ColumnType.of(ColumnType.Kind.INT));
        Commit alter = Commit.of(NAME, new Alter(name, table.schema().id(), List.of(add)));

        Stream.generate(() -> stage.wire().writes().anyDecided(random))
                .limit(OLD_REQUESTS)
                .forEach(old -> old.ifPresent(this::expectForgotten));
        expect(
                Promise.RESTORE_REUSES_NOTHING,
                "claims",
                List.of(),
                client.claims(name).join().claims());
        expect(
                Promise.RESTORE_REUSES_NOTHING,
                "pins",
                List.of(),
                client.pins().join().pins());

        long lost = backupVersion + 1;
        expectRestored(
                "a pin", client.submit(new TakePin(NAME, lost, NAME, TTL_MS)).thenApply(Outcome::orThrow));
        expectRestored("history", client.changesAfter(name, lost, 1, Duration.ZERO));

        expectQuarantined("a claim", client.submit(claim).thenApply(Outcome::orThrow));
        expectQuarantined("a commit", client.submit(alter).thenApply(Outcome::orThrow));
        expectQuarantined("the retention", client.retention(name));

        client.submit(new LiftQuarantine(List.of(name))).join().orThrow();
        long version = client.submit(alter).join().orThrow().version();
        long token = client.submit(claim).join().orThrow().claim().token();
        TableName fresh = new TableName(name.namespace(), NAME);
        client.submit(Commit.of(NAME, stage.tables().creation(fresh))).join().orThrow();
        stage.recorder()
                .record(new Resumed(
                        version, token, client.cut(fresh).join().cut().table().id()));
    }

    private void expectForgotten(Writes.Letter old) {
        Outcome<?> outcome = client.submit(old.id(), old.request()).join();
        boolean forgotten = outcome instanceof Outcome.Unknown<?> unknown && unknown.forgotten();
        expect(Promise.RESTORE_REUSES_NOTHING, old.toString(), "forgotten", forgotten ? "forgotten" : outcome);
    }

    private void expectRestored(String what, CompletableFuture<?> answer) {
        expect(Promise.LOST_VERSIONS, what, ErrorCode.RESTORED, codeOrValue(answer));
    }

    private void expectQuarantined(String what, CompletableFuture<?> answer) {
        expect(Promise.QUARANTINE, what, ErrorCode.QUARANTINED, codeOrValue(answer));
    }

    private static Object codeOrValue(CompletableFuture<?> answer) {
        return answer.<Object>handle((value, failure) ->
                        failure == null ? value : Problem.of(failure).code())
                .join();
    }

    private void expect(Promise promise, String what, Object expected, Object found) {
        long now = stage.recorder().now();
        String both = "%s for %s after a restore; found %s".formatted(expected, what, found);
        stage.recorder().record(new Demand(promise, both, now, now, expected.equals(found)));
    }
}
