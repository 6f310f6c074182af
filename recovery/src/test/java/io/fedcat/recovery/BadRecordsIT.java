package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.RawRecord;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.purge.Purge;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.Stores;
import io.fedcat.stores.bad.BadRecord;
import io.fedcat.stores.bad.BadRecordFiles;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.bad.SettingAside;
import io.fedcat.workers.bad.Sweep;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.TableCorrector;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Volumes;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.publish.Screening;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BadRecordsIT extends OnOneTable {
    private static final List<String> BAD =
            List.of("not JSON", "{\"status\": \"half read\", \"id\": \"seven\"}", "{\"status\": \"no key\"}", "");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyAreKeptAndChangeNoRow(boolean withSegments) {
        shipments.ingest(LOG, 10);
        assertThat(Sweep.run(shipments.context("operator"))).isZero();
        WorkerContext context =
                shipments.context("publisher").withSegmenting(withSegments ? Segmenting.ALWAYS : Segmenting.NEVER);
        for (int round = 0; round < 8; round++) {
            shipments.produce(20);
            append(BAD);
            shipments.produce(20);
            try (Publisher publisher = new Publisher(context, LOG, Duration.ZERO)) {
                publisher.round();
            }
            assertSound();
        }
        assertThat(shipments.table().edits().setAside()).isEqualTo(32);
        assertThat(shipments.table().edits().count()).isZero();
        assertThat(shipments.table().edits().dead())
                .as("later publishers absorb earlier ones' files")
                .hasSizeLessThan(4);

        shipments.move(LOG, FILES);
        shipments.collect();
        assertSound();
        Table table = shipments.table();
        assertThat(shipments.stores().log(table, table.source(LOG)).kept()).isEmpty();
        assertThat(new Purge(context).round().unreachable()).anyMatch(what -> what.contains("hold bad records"));
        KeptBadRecords kept = new KeptBadRecords(context);
        assertThat(valuesOf(kept)).hasSize(32).containsAll(BAD);

        append(List.of("later"));
        shipments.ingest(LOG, 10);
        kept.discard();
        assertThat(valuesOf(new KeptBadRecords(context))).containsExactly("later");
        assertSound();
    }

    @Test
    void theErrorNamesTheCommandThatGoesOn() {
        shipments.produce(20);
        append(BAD);
        shipments.ingest(LOG, 20);
        assertThatThrownBy(shipments::assertExact)
                .hasMessageContaining("of lane 0 of 'log'")
                .hasMessageContaining("fedcat bad-records " + shipments.name() + " --set-aside");

        assertThat(Sweep.run(shipments.context("operator"))).isEqualTo(BAD.size());
        assertThat(Sweep.run(shipments.context("operator"))).isZero();
        assertThat(shipments.table().edits().setAside()).isEqualTo(BAD.size());
        assertSound();
        shipments.moveEverythingToFiles();
        assertSound();
        assertThat(valuesOf(new KeptBadRecords(shipments.context("operator")))).isEqualTo(BAD);
    }

    @Test
    void aLostDeadFileHidesNone() throws IOException {
        Sweep.run(shipments.context("operator"));
        append(BAD);
        shipments.ingest(LOG, 20);
        try (Stream<Path> files =
                Files.walk(Path.of(shipments.table().source(FILES).location()))) {
            assertThat(files.filter(file -> file.toString().contains(".dead"))
                            .map(file -> file.toFile().delete()))
                    .containsExactly(true, true);
        }

        try (Stores forgetful = new Stores()) {
            KeptBadRecords kept = new KeptBadRecords(
                    WorkerContext.of(shipments.context("operator").client(), forgetful, shipments.name(), "operator"));
            assertThat(valuesOf(kept)).isEqualTo(BAD);
            assertThat(kept.doubt()).isPresent();
        }
    }

    @Test
    void aFloodFillsSeveralFilesAndLosesNone() {
        Sweep.run(shipments.context("operator"));
        List<String> flood =
                IntStream.range(0, 10_000).mapToObj(i -> i + "x".repeat(1000)).toList();
        append(flood);
        shipments.ingest(LOG, 20);
        assertSound();
        assertThat(valuesOf(new KeptBadRecords(shipments.context("operator"))).stream()
                        .sorted()
                        .toList())
                .isEqualTo(flood.stream().sorted().toList());
    }

    @Test
    void aPublisherAndAStatementDoNotRefuseEachOther() {
        Sweep.run(shipments.context("operator"));
        append(List.of("first"));
        shipments.ingest(LOG, 20);
        List<Step> steps = new ArrayList<>();
        Correction deletion = Correction.deletion(Map.of("id", 3L));
        WorkerContext overtaken = shipments.context("editor", event -> {
            steps.add(event.step());
            if (event.step() == Step.STAGED && !steps.contains(Step.REFUSED)) {
                append(BAD);
                shipments.ingest(LOG, 20);
            }
        });
        assertThat(new TableCorrector(overtaken, null).apply(List.of(deletion))).isEmpty();
        shipments.expectApplied(deletion);
        assertThat(steps).containsOnlyOnce(Step.STAGED);
        assertSound();
    }

    @Test
    void noFileKeepsTheRecordsOfALaneThatIsNotPublished() {
        Table table = shipments.table();
        SettingAside bad = new SettingAside(shipments.stores(), table, LOG, 1);
        RawRecord raw = new RawRecord(null, new byte[1 << 20], List.of(), -1);
        List<Origin> origins =
                IntStream.range(0, 10).mapToObj(i -> new Origin(LOG, i % 2, i)).toList();
        origins.forEach(origin -> bad.add(new BadRecord(origin, "bad", raw)));

        assertThat(bad.saveOnly(lane -> lane == 0).size()).isEqualTo(5);
        BadRecordFiles files =
                shipments.stores().files(table, table.source(FILES)).badRecords();
        assertThat(files.names().stream()
                        .flatMap(name -> files.read(name).stream())
                        .map(BadRecord::origin))
                .containsExactlyInAnyOrderElementsOf(
                        origins.stream().filter(origin -> origin.lane() == 0).toList());
    }

    @Test
    void noneDiesIfSomeCouldNotBeWritten() throws IOException {
        SettingAside bad = new SettingAside(shipments.stores(), shipments.table(), LOG, 1);
        Path obstacle = Files.createFile(dir.resolve(FILES));
        BadRecord large =
                new BadRecord(new Origin(LOG, 0, 0), "bad", new RawRecord(null, new byte[5 << 20], List.of(), -1));
        assertThatThrownBy(() -> bad.add(large)).isInstanceOf(StoreException.class);
        Files.delete(obstacle);

        assertThatThrownBy(bad::save).hasMessageContaining("1 could not be written");
    }

    @Test
    void aSalvageSetsThemAsideThoughTheSnapshotIsLost() throws IOException {
        Sweep.run(shipments.context("operator"));
        shipments.ingest(Shipments.ROWS, 1);
        shipments.move(Shipments.ROWS, FILES);
        shipments.fold();
        append(BAD);
        Files.delete(Volumes.filesIn(dir, "metadata.json$").get(0));
        Table table = shipments.table();

        assertThat(Screening.of(
                        shipments.context("operator"),
                        table,
                        table.source(LOG),
                        1,
                        List.of(LaneRange.of(0, 0, BAD.size()))))
                .isPresent();
    }

    @Test
    void aKilledPublishersRecordThatBecameARowIsNotListedOnceItDies() {
        Sweep.run(shipments.context("operator"));
        append(List.of("{\"id\": 2, \"weight\": 1099511627776}"));
        WorkerContext dying = shipments.context("publisher", event -> {
            if (event.step() == Step.STAGED) {
                throw new IllegalStateException("killed");
            }
        });
        try (Publisher publisher = new Publisher(dying, LOG, Duration.ZERO)) {
            assertThatThrownBy(publisher::round).hasMessageContaining("killed");
        }
        shipments.alter(new SchemaEdit.Widen("weight", ColumnType.parse("long")));
        shipments.ingest(LOG, 1);
        new TableCorrector(shipments.context("editor"), null).apply(List.of(Correction.deletion(Map.of("id", 2L))));

        Table table = shipments.table();
        assertThat(shipments
                        .stores()
                        .files(table, table.source(FILES))
                        .badRecords()
                        .names())
                .hasSize(1);
        assertThat(valuesOf(new KeptBadRecords(shipments.context("operator")))).isEmpty();
    }

    private void append(List<String> values) {
        Table table = shipments.table();
        shipments
                .stores()
                .log(table, table.source(LOG))
                .append(0, values.stream().map(value -> value.getBytes(UTF_8)).toList());
    }

    private static List<String> valuesOf(KeptBadRecords kept) {
        List<String> values = new ArrayList<>();
        kept.forEach(record -> values.add(new String(requireNonNull(record.raw().value()), UTF_8)), why -> {
            throw why;
        });
        return values;
    }

    private void assertSound() {
        shipments.assertExact();
        assertThat(Verifier.verify(
                                shipments.stores(),
                                shipments.table(),
                                Verifier.LanesBegin.AT_ZERO,
                                shipments.client().rowCounts(shipments.name()).join())
                        .findings())
                .isEmpty();
    }
}
