package io.fedcat.acceptance.client;

import static io.fedcat.acceptance.support.Checks.assertFails;
import static io.fedcat.acceptance.support.Events.LOG;
import static io.fedcat.acceptance.support.Events.ROWS;
import static io.fedcat.model.claim.ClaimKind.MOVE;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Answer;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.SharedCluster;
import io.fedcat.acceptance.support.Traffic;
import io.fedcat.client.PinnedCut;
import io.fedcat.local.LocalNode;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Whatever a client holds, its binary cut decodes to the JSON cut of the same version. */
class BinaryCutsIT extends SharedCluster {

    @Test
    void coldWarmAndLongIdleClientsAllSeeTheJsonCutUnderChurn() {
        Traffic traffic = testbed.traffic(cluster);
        Events warm = traffic.events().through(testbed.client(cluster));
        Events idle = traffic.events().through(testbed.client(cluster));
        Events cold = traffic.events().through(testbed.client(cluster));

        for (int round = 0; round < 5; round++) {
            assertEqualsJsonAtItsVersion(idle.cut());
            Stream.generate(warm::cut).limit(10).toList().forEach(this::assertEqualsJsonAtItsVersion);
            cold.client().forget(Events.NAME);
            assertEqualsJsonAtItsVersion(cold.cut());
            traffic.awaitProgress();
        }
        traffic.finish();
    }

    @Test
    void everyEarlierCutIsAGoodBaseOnEveryNode() {
        Events events = Events.create(client, 70);
        List<Table> held = new ArrayList<>(List.of(TableDelta.blank(events.name()), events.now()));
        long writer = events.fillLog(100);
        long mover = events.claim(LOG, MOVE);
        List<Supplier<Change>> changes = List.of(
                () -> events.handOff(mover, 69, 0, 60),
                () -> events.addColumn("note"),
                () -> events.publish(writer, 3, 100, 1L << 40),
                () -> events.alter(new SchemaEdit.Rename("note", "remark"), new SchemaEdit.Drop("weight")),
                () -> new AddLanes(events.name(), events.now().schema().id(), LOG, 70, LaneVector.of(5)),
                () -> new DetachSource(events.name(), events.now().schema().id(), ROWS),
                () -> new AttachSource(events.name(), events.now().schema().id(), SourceSpec.rows("day", "/day", 2)),
                () -> events.alter(new SchemaEdit.Remap("remark", LOG, "text")));

        for (Supplier<Change> change : changes) {
            events.save(change.get());
            Table now = new Http(cluster.node(0)).cut(events.name()).table();
            held.add(now);
            for (LocalNode node : cluster.nodes()) {
                assertThat(held)
                        .allSatisfy(base ->
                                assertThat(decode(binaryCut(node, base), base)).isEqualTo(now));
            }
        }
    }

    @Test
    void aClientThatHoldsTheLastCutIsSentLittleOrNothing() {
        Events events = Events.create(client, 256);
        long writer = events.fillLog(1_000_000);
        LocalNode node = cluster.node(0);
        Table held = events.now();

        assertThat(binaryCut(node, TableDelta.blank(events.name()))).hasSizeGreaterThan(256);
        assertThat(binaryCut(node, held)).hasSizeLessThan(10);
        events.save(events.publish(writer, 200, 1_000_000, 1_000_100));
        assertThat(binaryCut(node, held)).hasSizeLessThan(64);
    }

    @Test
    void aTableThatIsDroppedAndCreatedAgainIsNotMistakenForTheOneHeld() {
        Events first = Events.create(client, 4);
        first.fillLog(100);
        Events away = first.through(testbed.client(cluster));
        Table dropped = away.now();

        first.save(new DropTable(first.name(), first.firstSchemaId()));
        assertFails(client.cut(first.name()), ErrorCode.UNKNOWN_TABLE);
        Events second = Events.create(client, first.name(), 2);

        Table expected = new Http(cluster.node(0)).cut(first.name()).table();
        assertThat(expected.id()).isNotEqualTo(dropped.id());
        assertThat(away.now()).isEqualTo(expected);
        assertThat(second.now()).isEqualTo(expected);
    }

    @Test
    void aMissingTableFailsOnlyTheCallsThatNameIt() {
        List<TableName> two = List.of(
                Events.create(client, 1).name(), Events.create(client, 2).name());

        CompletableFuture<PinnedCut> first = client.cut(two.get(1));
        CompletableFuture<PinnedCut> missing = client.cut(List.of(two.get(0), TableName.parse("no.such")));
        CompletableFuture<PinnedCut> both = client.cut(two);

        assertFails(missing, ErrorCode.UNKNOWN_TABLE);
        assertEqualsJsonAtItsVersion(first.join());
        assertEqualsJsonAtItsVersion(both.join());
    }

    private void assertEqualsJsonAtItsVersion(PinnedCut binary) {
        List<Table> tables = binary.cut().tables();
        PinnedCut json = client.cutAt(
                        binary.version(), tables.stream().map(Table::name).toList(), "test", Duration.ofMinutes(1))
                .join();
        assertThat(tables).isEqualTo(json.cut().tables());
    }

    private static byte[] binaryCut(LocalNode node, Table held) {
        Answer answer = new Http(node)
                .ask(Call.get("/v1/cut?table=" + held.name() + "@" + held.changedAt())
                        .with("accept", CutPart.MEDIA_TYPE));
        assertThat(answer.header("content-type")).contains(CutPart.MEDIA_TYPE);
        return answer.response().body();
    }

    private static Table decode(byte[] cut, Table held) {
        ByteReader in = new ByteReader(cut);
        long version = in.number();
        assertThat(in.number()).as("pinned_for_ms").isEqualTo(600_000);
        Table table = requireNonNull(CutPart.decode(in, held));
        assertThat(version).isGreaterThanOrEqualTo(table.changedAt());
        assertThat(in.remaining()).isZero();
        return table;
    }
}
