package io.fedcat.recovery;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.ROWS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fedcat.data.row.Row;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.engines.splits.Wire;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.recovery.purge.Purge;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Sieve;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.CoverExtension;
import io.fedcat.stores.core.cache.FalseIndex;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.workers.Segmenting;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.Corrector;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.move.Mover;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Scattered corrections of a large cached file cost a patch, and no copy of that file. */
class PatchesIT extends OnOneTable {
    private static final int LARGE = 34_000;

    private final Random random = new Random(1);
    private final List<Long> living = new ArrayList<>();
    private long ingested;

    @Test
    void nobodyCopiesTheFileOrAsksTheStoreWhileCorrectionsGoOn() throws IOException {
        ingest(LARGE);
        Table first = shipments.table();
        try (Stores front = new Stores();
                Stores renderer = new Stores();
                Stores reader = new Stores()) {
            Cover atFirst = front.cache(first).complete(first);
            shipments.stores().cache(first).render(first);
            correct(300, Segmenting.WHEN_BUSY);
            correct(1, Segmenting.WHEN_BUSY);
            Table last = shipments.table();
            List<List<?>> expected = inStore(last);
            Files.move(Path.of(last.source(ROWS).location()), dir.resolve("away"));

            CoverExtension.Result extended = extend(front, first, last, atFirst);

            assertThat(extended.written()).isEmpty();
            assertThat(extended.cover().pieces())
                    .extracting(Cover.Piece::file)
                    .hasSize(3)
                    .containsAll(atFirst.files());
            assertThat(asAnEngine(front, last, extended.cover())).isEqualTo(expected);
            assertThat(renderer.cache(last).render(last).files()).isZero();
            assertThat(asBatches(reader, last, reader.cache(last).available(last)))
                    .isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWriterReadsNoCorrectedRangeFromTheStore(boolean onlyNewRows) {
        try (LocalCluster cluster = LocalCluster.in(dir.resolve("cluster"))
                .nodes(1)
                .inMemory()
                .retention(Duration.ofSeconds(1))
                .start()) {
            shipments.close();
            shipments = new Shipments(cluster, dir.resolve("stores"));
            ingest(LARGE);
            living.removeIf(id -> onlyNewRows);
            assertWritersReadNothingThroughCorrections();
        }
    }

    private void assertWritersReadNothingThroughCorrections() {
        for (int batch = 0; batch < 9; batch++) {
            ingest(300);
            correct(20, Segmenting.WHEN_BUSY);
            assertThat(positionsThatAWriterReadsFromTheStore()).isZero();
            render();
            assertThat(positionsThatAWriterReadsFromTheStore()).isZero();
        }
        collectEarlierRevisions();
        assertThat(positionsThatAWriterReadsFromTheStore()).isZero();

        cache().deleteHeads(cache().listHeads());
        assertThat(render().decoded()).isZero();
        assertThat(positionsThatAWriterReadsFromTheStore()).isZero();

        shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string")));
        assertThat(positionsThatAWriterReadsFromTheStore()).isZero();
    }

    @Test
    void aRendererReplacesTheFilesOfAFrontForWriters() {
        shipments.ingest(ROWS, 10);
        shipments.stores().cache(shipments.table()).render(shipments.table(), () -> FormatLevel.LEVEL_12);
        assertThat(positionsThatAWriterReadsFromTheStore()).isEqualTo(10);
        byte[] unsigned = cache().readIndex(cache().listIndexes().get(0));

        render();

        assertThat(positionsThatAWriterReadsFromTheStore()).isZero();
        assertThat(render().files()).isZero();

        cache().writeIndex(shipments.table().changedAt() + 1, unsigned);
        assertThat(positionsThatAWriterReadsFromTheStore()).isZero();
    }

    /** What is left of the first patch spans as many positions as that has rows. */
    @Test
    void aPatchIsNeverTakenForAFileOfNeighbouringRows() {
        ingest(LARGE);
        TableScan scan = TableScan.of(shipments.table());
        List<Row> lane = scan.read(
                        shipments.stores(),
                        new Split.OfLane(ROWS, LaneRange.shownBy(scan.table().source(ROWS), 0)))
                .toList();
        for (List<Integer> positions : List.of(List.of(0, 2, 9), List.of(9))) {
            new Corrector(shipments.context("corrector"), ROWS)
                    .apply(positions.stream()
                            .map(position -> Shipments.setStatus(
                                    (Long) Objects.requireNonNull(
                                            lane.get(position).get(0)),
                                    "one of " + positions))
                            .toList());
        }
        Table table = shipments.table();
        Cover cover = shipments.stores().cache(table).available(table);

        assertThat(asAnEngine(shipments.stores(), table, cover)).isEqualTo(inStore(table));
        assertThat(cover.pieces())
                .filteredOn(piece -> piece.sieve().isPatch())
                .hasSize(2)
                .noneMatch(patch -> cache().isSorted(patch.file().listed()));
    }

    @Test
    void aRendererReplacesTheFilesWhoseKeyIsGone() throws IOException {
        ingest(300);
        render();
        Files.move(Path.of(cache().pathOf("../../signers")).normalize(), dir.resolve("away"));
        assertThat(positionsThatAWriterReadsFromTheStore()).isEqualTo(300);

        render();

        assertThat(positionsThatAWriterReadsFromTheStore()).isZero();
    }

    @Test
    void aNewProcessLearnsOfManyFilesFromTheRenderersRegisterUnlessThatIsForged() throws IOException {
        for (int write = 0; write < 40; write++) {
            ingest(300);
            shipments.stores().cache(shipments.table()).available(shipments.table());
        }
        correct(20, Segmenting.ALWAYS);
        Table table = shipments.table();
        FalseIndex.register(shipments.stores().cache(table), table);
        assertThat(positionsThatAWriterReadsFromTheStore()).isZero();

        cache().deleteFiles(cache().listFiles().keySet().stream()
                .filter(name -> name.endsWith(".parquet"))
                .toList());
        assertThat(gapsInANewProcess(table)).isEmpty();

        Path register =
                Path.of(cache().pathOf(cache().listFiles().keySet().iterator().next()));
        byte[] bytes = Files.readAllBytes(register);
        bytes[bytes.length / 2] ^= 1;
        Files.write(register, bytes);
        assertThat(gapsInANewProcess(table)).isNotEmpty();
    }

    private static List<Cover.Gap> gapsInANewProcess(Table table) {
        try (Stores reader = new Stores()) {
            return reader.cache(table).signed().available(table, any -> true).gaps();
        }
    }

    /** The index lists the file of a correction that is outdated, or was never committed, in place of the true one. An old row gets a patch, and a new one a replacement. */
    @ParameterizedTest
    @CsvSource({"7, true", "7, false", LARGE + ", true", LARGE + ", false"})
    void aFalseIndexGivesAWriterNoCorrectionThatTheCutLacks(long id, boolean abandoned) {
        ingest(LARGE);
        ingest(300);
        render();
        for (int round = 0; round < 2; round++) {
            Set<String> before = cache().listFiles().keySet();
            Steps dying = new Steps().once(Step.STAGED, staged -> {
                throw new IllegalStateException("died before the commit");
            });
            if (abandoned) {
                assertThatThrownBy(() -> setStatus(id, "false", dying)).hasMessageContaining("died");
            } else {
                setStatus(id, "false", new Steps());
            }
            Map.Entry<String, Long> wrong = cache().listFiles().entrySet().stream()
                    .filter(file -> !before.contains(file.getKey()))
                    .findAny()
                    .orElseThrow();
            Set<String> between = cache().listFiles().keySet();
            setStatus(id, "true " + round, new Steps());
            Table table = shipments.table();
            Cover honest = shipments.stores().cache(table).available(table);
            FalseIndex.raise(
                    cache(),
                    table,
                    new Cover(
                            honest.pieces().stream()
                                    .map(piece -> between.contains(piece.file().name())
                                            ? piece
                                            : new Cover.Piece(
                                                    ROWS,
                                                    new CachedFile(
                                                            cache().pathOf(wrong.getKey()),
                                                            piece.file().rows(),
                                                            wrong.getValue(),
                                                            Map.of()),
                                                    piece.ranges(),
                                                    true,
                                                    piece.sieve()))
                                    .toList(),
                            List.of()));

            assertThat(positionsThatAWriterReadsFromTheStore()).isPositive();
            FalseIndex.raise(cache(), table, honest);
        }
    }

    @Test
    void aRendererFillsTheHolesOnceCorrectionsHaveEnded() {
        ingest(LARGE);
        correct(300, Segmenting.WHEN_BUSY);
        Table table = shipments.table();
        shipments.stores().cache(table).render(table);
        cache().deleteHeads(cache().listHeads());

        try (Stores renderer = new Stores()) {
            assertThat(renderer.cache(table).available(table).pieces()).hasSize(2);
            assertThat(renderer.cache(table).render(table).decoded()).isZero();
            Cover cover = renderer.cache(table).available(table);
            assertThat(cover.pieces())
                    .singleElement()
                    .matches(piece -> piece.sieve().isAll());
            assertThat(asAnEngine(renderer, table, cover)).isEqualTo(inStore(table));
        }
    }

    @Test
    void aPurgeReplacesAFileThatHidesRowsAndThenWaitsForTheHorizon() {
        ingest(LARGE);
        correct(300, Segmenting.WHEN_BUSY);
        Table table = shipments.table();
        List<String> hiding = shipments.stores().cache(table).available(table).pieces().stream()
                .filter(piece -> piece.sieve().hidesRows())
                .map(piece -> piece.file().name())
                .toList();
        Purge purge = new Purge(shipments.context("purge"));

        assertThat(hiding).hasSize(1);
        eventually(() -> {
            assertThat(purge.round().waiting()).anyMatch(what -> what.startsWith("1 cached files"));
            return shipments.stores().cache(table).available(table).pieces().stream()
                    .allMatch(piece -> piece.sieve().isAll());
        });
        assertThat(purge.round().waiting()).anyMatch(what -> what.startsWith("1 cached files"));
    }

    @Test
    void lostFilesAreReadAroundAndAHandOffKeepsTheCorrections() {
        ingest(LARGE);
        correct(300, Segmenting.WHEN_BUSY);
        Table table = shipments.table();
        Cover cover = shipments.stores().cache(table).available(table);
        assertThat(cover.pieces()).anyMatch(piece -> piece.sieve().isPatch());

        new Mover(shipments.context("mover").withSegmenting(Segmenting.ALWAYS), Shipments.route(ROWS, FILES)).drain();
        cache().deleteFiles(cache().listFiles().keySet());

        assertThat(shipments.positionsIn(ROWS)).isZero();
        shipments.assertExact();
        assertThat(asBatches(shipments.stores(), table, cover)).isEqualTo(inStore(table));
    }

    @Test
    void everyReaderAgreesWithTheStoreThroughARandomHistory() {
        ingest(2000);
        Table earlier = shipments.table();
        Set<Sieve.Kind> met = EnumSet.noneOf(Sieve.Kind.class);
        try (Stores front = new Stores();
                Stores renderer = new Stores();
                Stores reader = new Stores()) {
            Cover cover = front.cache(earlier).complete(earlier);
            for (int step = 0; step < 60; step++) {
                for (int writes = 1 + random.nextInt(3); writes > 0; writes--) {
                    switch (random.nextInt(12)) {
                        case 0, 1 -> ingest(300);
                        case 2, 3 -> renderer.cache(earlier).render(shipments.table(), () -> FormatLevel.NEWEST);
                        case 4 -> correct(1, Segmenting.NEVER);
                        default -> correct(1 + random.nextInt(20), Segmenting.ALWAYS);
                    }
                }
                Table table = shipments.table();
                cover = step % 10 == 9
                        ? front.cache(table).complete(table)
                        : extend(front, earlier, table, cover).cover();
                cover.pieces().forEach(piece -> met.add(piece.sieve().kind()));
                assertThat(asAnEngine(front, table, cover)).as("step %s", step).isEqualTo(inStore(table));
                for (Table cut : List.of(table, earlier)) {
                    assertThat(asBatches(reader, cut, reader.cache(cut).available(cut)))
                            .as("step %s", step)
                            .isEqualTo(inStore(cut));
                    Cover signed = reader.cache(cut).signed().available(cut, any -> true);
                    assertThat(asBatches(reader, cut, signed))
                            .as("step %s", step)
                            .isEqualTo(inStore(cut));
                }
                earlier = table;
            }
        }
        assertThat(met).containsExactlyInAnyOrder(Sieve.Kind.values());
    }

    private void setStatus(long id, String status, Steps steps) {
        new Corrector(shipments.context("corrector", steps), ROWS).apply(List.of(Shipments.setStatus(id, status)));
    }

    private TableCache.Progress render() {
        try (Stores renderer = new Stores()) {
            return renderer.cache(shipments.table()).render(shipments.table(), () -> FormatLevel.NEWEST);
        }
    }

    private void collectEarlierRevisions() {
        Table before = shipments.table();
        ingest(300);
        render();
        eventually(() -> {
            shipments.collect();
            return catchThrowable(() -> inStore(before)) != null;
        });
    }

    /** It also checks the rows that the writer gets. */
    private long positionsThatAWriterReadsFromTheStore() {
        Table table = shipments.table();
        try (Stores writer = new Stores()) {
            Cover cover = writer.cache(table).signed().available(table, any -> true);
            assertThat(asBatches(writer, table, cover)).isEqualTo(inStore(table));
            if (cover.gaps().isEmpty()) {
                assertThat(asAnEngine(writer, table, cover)).isEqualTo(inStore(table));
            }
            return cover.gaps().stream().mapToLong(gap -> gap.range().length()).sum();
        }
    }

    private void ingest(int rows) {
        shipments.ingest(ROWS, rows);
        LongStream.range(ingested, ingested + rows).forEach(living::add);
        ingested += rows;
    }

    /** A few rows are corrected again and again. Every tenth correction is a deletion. */
    private void correct(int rows, Segmenting segmenting) {
        List<Correction> batch = new ArrayList<>();
        for (long id : LongStream.generate(
                        () -> living.get(random.nextInt(random.nextInt(4) == 0 ? 10 : living.size())))
                .distinct()
                .limit(rows)
                .toArray()) {
            boolean deletes = random.nextInt(10) == 0 && living.remove(id);
            batch.add(
                    deletes
                            ? Correction.deletion(Map.of("id", id))
                            : Shipments.setStatus(id, "now " + random.nextInt()));
        }
        assertThat(new Corrector(shipments.context("corrector").withSegmenting(segmenting), ROWS).apply(batch))
                .isEmpty();
        batch.forEach(shipments::expectApplied);
    }

    private CacheDirectory cache() {
        return shipments
                .stores()
                .files(shipments.table(), shipments.table().source(FILES))
                .cache();
    }

    private List<List<?>> inStore(Table table) {
        return sorted(TableScan.of(table).rows(shipments.stores()).toList().stream());
    }

    private static CoverExtension.Result extend(Stores front, Table earlier, Table later, Cover cover) {
        return new CoverExtension(
                        front,
                        earlier,
                        later,
                        front.files(later, later.source(FILES)).cache())
                .of(cover);
    }

    private static List<List<?>> asBatches(Stores stores, Table table, Cover cover) {
        TableScan scan = TableScan.of(table);
        return sorted(scan.laneSplitsThroughCache(stores, cover).stream()
                .flatMap(split -> scan.read(stores, Wire.decodeSplit(Wire.encode(split))).toList().stream()));
    }

    /** It reads whole files, and leaves out the rows of their masks. */
    private static List<List<?>> asAnEngine(Stores stores, Table table, Cover cover) {
        TableScan scan = TableScan.of(table);
        return sorted(scan.laneSplitsThroughCache(stores, cover).stream().flatMap(split -> {
            RoaringBitmap mask = scan.maskIfKnown(stores, split).orElseThrow();
            List<Row> all =
                    scan.read(stores, scan.fileToMask(split).orElseThrow()).toList();
            scan.exactRows(stores, split)
                    .ifPresent(rows -> assertThat(rows).isEqualTo(all.size() - mask.getCardinality()));
            return IntStream.range(0, all.size())
                    .filter(row -> !mask.contains(row))
                    .mapToObj(all::get);
        }));
    }

    private static List<List<?>> sorted(Stream<Row> rows) {
        return rows.sorted(Comparator.comparing(row -> (Long) Objects.requireNonNull(row.get(0))))
                .<List<?>>map(Row::values)
                .toList();
    }
}
