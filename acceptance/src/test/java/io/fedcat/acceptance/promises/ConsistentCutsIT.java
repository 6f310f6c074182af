package io.fedcat.acceptance.promises;

import static io.fedcat.acceptance.support.Checks.assertRefused;
import static io.fedcat.acceptance.support.Events.FILES;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.acceptance.support.Events.ROWS;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static io.fedcat.model.claim.ClaimKind.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.EveryRowOnce;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.SharedCluster;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.Seal;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Promise 2: a cut is one version, with every row once, under one schema. */
class ConsistentCutsIT extends SharedCluster {

    @Test
    void everyCutOfEveryNodeShowsEachRowOnceWhileMoversFoldersAndEditorsWrite() {
        Traffic traffic = testbed.traffic(cluster);
        for (int round = 0; round < 20; round++) {
            traffic.awaitProgress(cluster.nodes());
        }
        traffic.finish();
    }

    @Test
    void handOffsSentAtOnceOn256PartitionsAreAllSaved() {
        Events events = Events.create(client, 256);
        events.fillLog(100);
        List<HandOff> handOffs = handOffsByTheirOwnMovers(events, 256);

        List<Outcome<Receipt.Committed>> outcomes = handOffs.stream().map(events::send).toList().stream()
                .map(CompletableFuture::join)
                .toList();

        assertThat(outcomes)
                .hasSize(256)
                .hasOnlyElementsOfType(Outcome.Saved.class)
                .doesNotHaveDuplicates();
        Table table = events.now();
        assertThat(table.source(LOG).lanes().start().toArray()).containsOnly(60);
        EveryRowOnce.check(table);
    }

    @Test
    void aColumnAddedAmid64HandOffsRefusesNoneAndIsInEveryMappingOrInNone() {
        Events events = Events.create(client, 64);
        events.fillLog(100);
        List<Change> changes = new ArrayList<>(handOffsByTheirOwnMovers(events, 64));
        changes.add(32, events.addColumn("carrier"));
        long before = events.cut().version();

        changes.stream().map(events::send).toList().forEach(sent -> sent.join().orThrow());

        // Every version that a reader could have caught, rather than those that one happened to.
        long alteredAt = events.now().schema().id();
        for (long version = before; version <= before + changes.size(); version++) {
            Table table = client.cutAt(version, List.of(events.name()), "test", Duration.ofMinutes(1))
                    .join()
                    .table();
            EveryRowOnce.check(table);
            assertThat(table.schema().find("carrier").isPresent()).isEqualTo(version >= alteredAt);
        }
        assertThat(events.now().source(FILES).files().manifests()).hasSize(64);
    }

    @Test
    void aMoverThatCrashesAfterCopyingLeavesNoTraceAndARepeatedHandOffIsRefused() {
        Events events = Events.create(client, 1);
        events.fillLog(100);
        events.claim(LOG, MOVE);
        Table before = events.now();

        long successor = events.takeOver(LOG, MOVE);
        assertThat(events.now()).isEqualTo(before);
        events.save(events.handOff(successor, 0, 0, 60));

        assertRefused(events.commit(events.handOff(successor, 0, 0, 70)), ErrorCode.BOUND_BEHIND);
        assertRefused(events.commit(events.handOff(successor, 0, 61, 70)), ErrorCode.BOUND_AHEAD);
        assertThat(events.now().source(FILES).files().manifests()).hasSize(1);
        EveryRowOnce.check(events.now());
    }

    @Test
    void aCorrectionIsNeverLostToAHandOff() {
        Events events = Events.create(client, 1);
        long schema = events.firstSchemaId();
        long writer = events.claim(ROWS, WRITE);
        long mover = events.claim(ROWS, MOVE);
        events.save(new Publish(events.name(), ROWS, writer, schema, List.of(new LaneRange(0, 0, 10, 0))));

        events.save(new Correct(events.name(), ROWS, writer, schema, 0, 10, writer, List.of(3L)));
        assertRefused(events.commit(rowsToFiles(events, mover, writer)), ErrorCode.RANGE_CORRECTED);

        Correct late = new Correct(events.name(), ROWS, writer, schema, 0, 10, writer + 1, List.of(4L));
        events.save(new Seal(events.name(), ROWS, mover, 0, 10));
        assertRefused(events.commit(late), ErrorCode.ROW_SEALED);
        events.save(rowsToFiles(events, mover, writer + 1));
        assertRefused(events.commit(late), ErrorCode.ROW_LEFT);
    }

    @Test
    void aCommitToTwoTablesIsInBothOrInNeitherOfEveryCut() {
        Events debit = Events.create(client, 1);
        Events credit = Events.create(client, 1);
        long debitWriter = debit.claim(LOG, WRITE);
        long creditWriter = credit.claim(LOG, WRITE);
        CompletableFuture<Void> writing = CompletableFuture.runAsync(() -> IntStream.range(0, 200)
                .forEach(end -> debit.save(
                        debit.publish(debitWriter, 0, end, end + 1), credit.publish(creditWriter, 0, end, end + 1))));

        Call both = Call.get("/v1/cut?table=" + debit.name() + "&table=" + credit.name());
        while (!writing.isDone()) {
            for (LocalNode node : cluster.nodes()) {
                Cut cut = new Http(node).ask(both).as(Cut.class);
                assertThat(cut.table(debit.name()).source(LOG).lanes())
                        .isEqualTo(cut.table(credit.name()).source(LOG).lanes());
            }
        }
        writing.join();

        Table before = debit.now();
        assertRefused(
                debit.commit(debit.publish(debitWriter, 0, 200, 201), credit.publish(creditWriter, 0, 199, 201)),
                ErrorCode.BOUND_BEHIND);
        assertThat(debit.now()).isEqualTo(before);
    }

    private List<HandOff> handOffsByTheirOwnMovers(Events events, int lanes) {
        return IntStream.range(0, lanes)
                .mapToObj(lane -> client.submit(events.claimRequest(LOG, MOVE, false, lane))
                        .thenApply(granted ->
                                events.handOff(granted.orThrow().claim().token(), lane, 0, 60)))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
    }

    private static HandOff rowsToFiles(Events events, long token, long revision) {
        return new HandOff(
                events.name(),
                ROWS,
                token,
                events.firstSchemaId(),
                List.of(new LaneRange(0, 0, 10, revision)),
                new Destination.ToFiles(FILES, FileToken.prefix(token) + revision, 10));
    }
}
