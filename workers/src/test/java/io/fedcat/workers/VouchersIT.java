package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.FreshRows;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.FalseIndex;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.TableCorrector;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.render.Renderer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever is written to the cache, a hand-off stores only the rows of the log or the row store. */
class VouchersIT extends OnOneTable {
    private final Steps steps = new Steps();
    private @Nullable Publisher publisher;

    @AfterEach
    void stopPublishing() {
        Optional.ofNullable(publisher).ifPresent(Publisher::close);
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void filesThatOtherProcessesWroteAndMergedAreCopied(String source) {
        IntStream.range(0, 9).forEach(round -> write(source, 300));
        cache().deleteHeads(source.equals(ROWS) ? cache().listHeads() : List.of());
        inANewProcess(context -> new Renderer(context, Duration.ZERO).drain());
        write(source, 300);

        assertThat(handOff(source)).containsExactly("3000 rows from the cache to 'files'");
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void anUnsignedFileIsPassedOver(String source) {
        write(source, 300);
        list(source, withOtherValues(cache(), source));

        assertPassedOver(source);
    }

    @Test
    void anUnsignedFileGivesARowStoreNoRow() {
        write(LOG, 300);
        list(LOG, withOtherValues(cache(), LOG));

        inANewProcess(context -> new Mover(context, Shipments.route(LOG, ROWS)).drain());

        assertThat(shipments.positionsIn(ROWS)).isEqualTo(300);
        assertPassedOver(LOG);
    }

    @Test
    void aLateCorrectionTakesNoValueFromAnUnsignedFile() {
        write(LOG, 300);
        list(LOG, withOtherValues(cache(), LOG));

        assertLateCorrectionIsExact();
    }

    @Test
    void aLateCorrectionTakesNoBoundFromAnIndex() {
        write(LOG, 300);
        CachedFile file = cover().files().get(0);
        ByteBuffer zero = ByteBuffer.allocate(Long.BYTES);
        list(
                LOG,
                new CachedFile(
                        file.path(), file.rows(), file.bytes(), Map.of(1, new CachedFile.FieldMetrics(0, zero, zero))));

        assertLateCorrectionIsExact();
    }

    @Test
    void aLateCorrectionReadsASignedFileInPlaceOfTheLog() throws IOException {
        write(LOG, 300);
        inANewProcess(context -> new Renderer(context, Duration.ZERO).drain());
        Path away = Files.move(dir.resolve(LOG), dir.resolve("away"));

        correctLate();

        Files.move(away, dir.resolve(LOG));
        shipments.assertExact();
    }

    private void assertLateCorrectionIsExact() {
        correctLate();
        shipments.assertExact();
    }

    private void correctLate() {
        Correction heavier = Correction.update(Map.of("id", 7L), Map.of("weight", 99));
        inANewProcess(context -> assertThat(new TableCorrector(context, null).apply(List.of(heavier)))
                .isEmpty());
        shipments.expectApplied(heavier);
    }

    @Test
    void aKeyThatTheStoreLacksVouchesForNothing() throws IOException {
        write(LOG, 300);
        Path home = Path.of(cache().pathOf("../..")).normalize();
        Files.move(home.resolve("signers"), home.resolve("cache/signers"));

        assertPassedOver(LOG);
    }

    @ParameterizedTest
    @ValueSource(strings = {LOG, ROWS})
    void aSignedFileStandsOnlyForItsOwnPositions(String source) {
        write(source, 300);
        CachedFile first = cover().files().get(0);
        write(source, 300);
        list(source, first);

        assertPassedOver(source);
    }

    @Test
    void aFileThatIsListedAsEmptyLosesNoRow() {
        write(LOG, 300);
        CachedFile file = cover().files().get(0);
        list(LOG, new CachedFile(file.path(), 0, file.bytes(), Map.of()));

        assertPassedOver(LOG);
    }

    @Test
    void aSignedFileUndoesNoCorrection() {
        write(ROWS, 300);
        CachedFile before = cover().files().get(0);
        shipments.correct(Shipments.setStatus(7, "corrected"));
        list(ROWS, before);

        assertPassedOver(ROWS);
    }

    @Test
    void aSignedFileStandsOnlyForItsOwnSchema() {
        write(LOG, 300);
        CachedFile before = cover().files().get(0);
        shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string")));
        list(LOG, before);

        assertPassedOver(LOG);
    }

    @Test
    void aRendererTakesNothingFromAnUnsignedFile() {
        write(LOG, 300);
        // Later heads would list the true segment again.
        cache().deleteFiles(cache().listFiles().keySet());
        list(LOG, withOtherValues(cache(), LOG));
        IntStream.range(0, 7).forEach(round -> write(LOG, 300));
        inANewProcess(context -> new Renderer(context, Duration.ZERO).drain());
        assertThat(cover().files()).hasSize(1);
        assertThat(handOff(LOG)).containsExactly("2400 rows from the cache to 'files'");
    }

    @Test
    void aChangeThatKeepsTheChecksumIsNoticed() throws IOException {
        write(LOG, 40_000);
        TableScan scan = TableScan.of(shipments.table());
        Stores stores = shipments.stores();
        Split planned = scan.laneSplitsThroughCache(
                        stores, stores.cache(scan.table()).signed().available(scan.table(), any -> true))
                .get(0);
        Split.OfFile forEngines = scan.fileToMask(planned).orElseThrow();
        scan.check(stores, forEngines);
        Path file = Path.of(cover().files().get(0).path());
        byte[] bytes = Files.readAllBytes(file);
        byte[] polynomialOfCrc32c = HexFormat.of().parseHex("f176ec0501");
        IntStream.range(0, polynomialOfCrc32c.length).forEach(i -> bytes[100 + i] ^= polynomialOfCrc32c[i]);
        Files.write(file, bytes);

        assertThatThrownBy(() -> scan.check(stores, forEngines)).hasMessageContaining("damaged");
        assertThatThrownBy(() -> scan.read(stores, forEngines).toList()).hasMessageContaining("damaged");
        assertThatThrownBy(() -> scan.copy(stores, forEngines, dir.resolve(file.getFileName())))
                .hasMessageContaining("damaged");

        assertThat(handOff(LOG)).containsExactly("40000 rows to 'files'");
    }

    private void write(String source, int rows) {
        if (source.equals(ROWS)) {
            shipments.ingest(ROWS, rows);
            return;
        }
        if (publisher == null) {
            publisher =
                    new Publisher(shipments.context("publisher").withSegmenting(Segmenting.ALWAYS), LOG, Duration.ZERO);
            // The first publish gives the log its identity.
            shipments.produce(1);
            publisher.round();
            shipments.move(LOG, FILES);
        }
        shipments.produce(rows);
        publisher.round();
    }

    private CachedFile withOtherValues(CacheDirectory cache, String source) {
        Table table = shipments.table();
        Projection columns = Projection.all(table, table.source(source));
        return cache.write(
                table.changedAt(),
                Projection.all(table, table.source(FILES)),
                List.of(),
                new FreshRows(
                        shown(source),
                        range ->
                                BatchReader.of(
                                        columns,
                                        RowReader.of(shipments
                                                .stores()
                                                .lanes(table, table.source(source))
                                                .read(range, columns)
                                                .toList()
                                                .stream()
                                                .map(row -> row.with(Arrays.asList(row.get(0), "false", 0)))
                                                .toList()))));
    }

    private void list(String source, CachedFile file) {
        FalseIndex.write(cache(), shipments.table(), source, Map.of(file, shown(source)));
        assertThat(cover().pieces()).extracting(Cover.Piece::file).containsExactly(file);
    }

    private void assertPassedOver(String source) {
        assertThat(handOff(source)).singleElement().asString().contains("without 1 cached files");
    }

    private List<String> handOff(String source) {
        inANewProcess(context -> new Mover(context, Shipments.route(source, FILES)).drain());
        assertThat(shipments.positionsIn(source)).isZero();
        shipments.assertExact();
        return steps.of(Step.COPIED).stream().map(Event::detail).toList();
    }

    private void inANewProcess(Consumer<WorkerContext> work) {
        try (Stores stores = new Stores()) {
            work.accept(WorkerContext.of(shipments.client(), stores, shipments.name(), "other")
                    .withListener(steps)
                    .withSegmenting(Segmenting.ALWAYS));
        }
    }

    private Cover cover() {
        try (Stores stores = new Stores()) {
            return stores.cache(shipments.table()).available(shipments.table());
        }
    }

    private List<LaneRange> shown(String name) {
        Source source = shipments.table().source(name);
        return IntStream.range(0, source.lanes().count())
                .mapToObj(lane -> LaneRange.shownBy(source, lane))
                .filter(range -> range.length() > 0)
                .toList();
    }

    private CacheDirectory cache() {
        Table table = shipments.table();
        return shipments.stores().files(table, table.source(FILES)).cache();
    }
}
