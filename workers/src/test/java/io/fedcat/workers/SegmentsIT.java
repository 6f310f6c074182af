package io.fedcat.workers;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static io.fedcat.workers.fixture.Shipments.route;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.SetMovePolicy;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.codec.Json;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.MovePolicy;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TimeSpan;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.core.cache.CacheCollector;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.CoverExtension;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.workers.event.Event;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.event.Step;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.fixture.Shipments;
import io.fedcat.workers.fixture.Steps;
import io.fedcat.workers.move.Mover;
import io.fedcat.workers.move.Pace;
import io.fedcat.workers.move.Route;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy log's records are decoded before they are published, and handed off without being read again. */
@SuppressWarnings("NullAway.Init") // JUnit starts the publisher.
class SegmentsIT extends OnOneTable {
    private final Steps steps = new Steps();
    private Publisher publisher;

    @BeforeEach
    void startPublishing() {
        publisher = new Publisher(context(Segmenting.ALWAYS), LOG, Duration.ZERO);
        // The first publish gives the log its identity.
        publish(4);
        shipments.move(LOG, FILES);
    }

    @AfterEach
    void stopPublishing() {
        publisher.close();
    }

    @Test
    void everyCutIsCoveredByWholeFilesWithoutARenderer() {
        for (int round = 1; round <= 3; round++) {
            publish(100);
            assertThat(coverOfANewReader().files()).hasSize(round).allMatch(file -> file.rows() == 100);
        }
        assertThat(cache().listIndexes()).isEmpty();
    }

    @Test
    void aQuietLogWritesNothing() {
        publisher.close();
        publisher = new Publisher(context(Segmenting.WHEN_BUSY), LOG, Duration.ZERO);
        publish(100);
        assertThat(cache().listFiles()).isEmpty();
        assertThat(cache().listHeads()).isEmpty();

        publish(300);
        assertThat(coverOfANewReader().pieces())
                .singleElement()
                .matches(piece -> piece.file().rows() == 300);
    }

    @Test
    void aBrokenFileStoreStopsNoPublish() throws IOException {
        Path directory = Path.of(cache().pathOf("x").replace("/files/x", ""));
        Files.createFile(directory);
        publish(100);
        assertThat(shipments.positionsIn(LOG)).isEqualTo(100);

        Files.delete(directory);
        eventually(() -> {
            publish(4);
            return !coverOfANewReader().pieces().isEmpty();
        });
        assertThat(steps.of(Step.FAILED)).isEmpty();
        shipments.assertExact();
    }

    @Test
    void aHeadListsNoSegmentOfADeletedCache() {
        publish(100);
        cache().deleteFiles(cache().listFiles().keySet());
        publish(60);
        assertThat(coverOfANewReader().pieces())
                .singleElement()
                .matches(piece -> piece.file().rows() == 60);
    }

    @Test
    void aSegmentWhosePublishWasRefusedIsNeverListed() {
        publisher.close();
        AtomicBoolean seizes = new AtomicBoolean(true);
        Listener rival = event -> {
            if (event.step() == Step.STAGED && seizes.getAndSet(false)) {
                Turn.seize(shipments.context("rival"), LOG, ClaimKind.WRITE).close();
            }
        };
        publisher = new Publisher(context(Segmenting.ALWAYS).withListener(rival), LOG, Duration.ZERO);
        publish(100);
        assertThat(shipments.positionsIn(LOG)).isZero();
        Set<String> unpublished = cache().listFiles().keySet();
        assertThat(unpublished).hasSize(1);

        publish(40);
        Table table = shipments.table();
        LaneBounds log = table.source(LOG).lanes();
        LaneVector refusedEnds = LaneVector.of(
                LongStream.of(log.start().toArray()).map(start -> start + 25).toArray());
        Table upToThose = table.with(
                table.source(LOG).with(new LaneBounds(log.start(), refusedEnds, log.revision(), log.identity())));
        TableCache cache = shipments.stores().cache(table);
        assertThat(cache.available(table).gaps()).isEmpty();
        assertThat(cache.available(upToThose).pieces())
                .extracting(piece -> piece.file().name())
                .hasSize(1)
                .doesNotContainAnyElementsOf(unpublished);
    }

    @Test
    void aRendererMergesSegmentsAndDecodesNothing() {
        MovePolicy move = new MovePolicy(FILES, TimeSpan.parse("2m"), TimeSpan.parse("30s"));
        shipments.commit(
                new SetMovePolicy(shipments.name(), shipments.table().schema().id(), LOG, move));
        IntStream.range(0, 9).forEach(round -> publish(100));
        Table table = shipments.table();
        TableCache.Progress progress = shipments.stores().cache(table).render(table);

        assertThat(progress.decoded()).isZero();
        assertThat(coverOfANewReader().files()).extracting(CachedFile::rows).containsExactly(900L);
    }

    @Test
    void aHandOffTakesWholeSegmentsOfAllLanes() {
        IntStream.range(0, 3).forEach(round -> publish(100));
        new Mover(context(Segmenting.ALWAYS), route(LOG, FILES).lanesPerHandOff(1)).drain();

        assertThat(steps.of(Step.COPYING)).extracting(Event::detail).containsExactly("3 cached files");
        assertThat(shipments.positionsIn(LOG)).isZero();
        shipments.assertExact();
        shipments.collect();
    }

    @Test
    void aHandOffIntoARowStoreTakesWholeSegmentsAndAFrontWritesNothingForIt() {
        MovePolicy move = new MovePolicy(Shipments.ROWS, TimeSpan.parse("2m"), TimeSpan.parse("30s"));
        shipments.commit(
                new SetMovePolicy(shipments.name(), shipments.table().schema().id(), LOG, move));
        IntStream.range(0, 3).forEach(round -> publish(100));
        Table earlier = shipments.table();
        Cover cover = coverOfANewReader();
        new Mover(context(Segmenting.ALWAYS), route(LOG, Shipments.ROWS).lanesPerHandOff(1)).drain();
        publish(40);

        CoverExtension.Result extended =
                new CoverExtension(shipments.stores(), earlier, shipments.table(), cache()).of(cover);

        assertThat(steps.of(Step.COPIED))
                .extracting(Event::detail)
                .containsExactly("300 rows from the cache to 'rows'");
        assertThat(extended.written()).isEmpty();
        assertThat(extended.cover().files()).extracting(CachedFile::rows).containsExactlyInAnyOrder(300L, 40L);
        shipments.assertExact();
        shipments.collect();
    }

    @Test
    void aPoolsEarlyFirstHandOffCutsThroughNoFile() {
        Table table = shipments.table();
        shipments
                .stores()
                .log(table, table.source(LOG))
                .append(0, List.of(Json.write(shipments.expectNew(1).get(0))));
        Instant between = Instant.now().plusMillis(5);
        eventually(() -> Instant.now().isAfter(between.plusMillis(5)));
        publish(100);
        Route route = route(LOG, FILES).leaving(Duration.ZERO).every(Duration.ofHours(1));

        new Mover(context(Segmenting.ALWAYS), route, InstantSource.fixed(between), new Pace(route, Duration.ZERO))
                .drain();

        assertThat(shipments.positionsIn(LOG)).isEqualTo(101);
        assertThat(coverOfANewReader().pieces()).singleElement().matches(Cover.Piece::whole);
    }

    @Test
    void aHandOffReadsFromTheLogWhatADamagedSegmentHeld() throws IOException {
        IntStream.range(0, 3).forEach(round -> publish(100));
        Path middle = Path.of(coverOfANewReader().files().stream()
                .map(CachedFile::path)
                .sorted()
                .toList()
                .get(1));
        byte[] bytes = Files.readAllBytes(middle);
        bytes[40] ^= 1;
        Files.write(middle, bytes);
        new Mover(context(Segmenting.ALWAYS), route(LOG, FILES)).drain();

        assertThat(steps.of(Step.COPYING))
                .extracting(Event::detail)
                .containsExactly("3 cached files", "1 cached files", "", "1 cached files");
        assertThat(shipments.positionsIn(LOG)).isZero();
        shipments.assertExact();
    }

    @Test
    void aHandOffTakesNoSegmentOfAnotherSchema() {
        publish(100);
        shipments.alter(new SchemaEdit.Add("port", ColumnType.parse("string")));
        publish(100);
        new Mover(context(Segmenting.ALWAYS), route(LOG, FILES)).drain();

        assertThat(steps.of(Step.COPYING)).extracting(Event::detail).containsExactly("", "1 cached files");
        shipments.assertExact();
    }

    @Test
    void aRecordThatDoesNotFitIsPublishedAndStopsOnlyItsLane() {
        Table table = shipments.table();
        byte[] heavy = "{\"id\": -1, \"weight\": 5000000000}".getBytes(UTF_8);
        long position = shipments.stores().log(table, table.source(LOG)).append(2, List.of(heavy)) - 1;
        publish(100);
        publish(100);
        assertThat(coverOfANewReader().gaps())
                .singleElement()
                .matches(gap -> gap.range().from() == position);

        new Mover(context(Segmenting.ALWAYS), route(LOG, FILES)).drain();
        LaneBounds log = shipments.table().source(LOG).lanes();
        assertThat(log.start()).isEqualTo(log.end().with(2, position));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHandOffFromSegmentsNoticesALogThatWasReplacedOrIsGone(boolean isGone) throws IOException {
        publish(100);
        Path log = Path.of(shipments.table().source(LOG).location());
        if (isGone) {
            Files.move(log, log.resolveSibling("gone"));
        } else {
            Files.writeString(log.resolve("identity"), UUID.randomUUID().toString());
        }

        try (Stores stores = new Stores()) {
            WorkerContext context = WorkerContext.of(shipments.client(), stores, shipments.name(), "mover");
            Mover mover = new Mover(context.withSegmenting(Segmenting.ALWAYS), route(LOG, FILES));
            assertThatThrownBy(mover::drain).isInstanceOf(StoreException.class);
        }
        assertThat(shipments.positionsIn(LOG)).isEqualTo(100);
    }

    @Test
    void segmentsStayWhileAHeadCanLeadToThem() {
        publish(100);
        CacheCollector collector = new CacheCollector(cache(), Duration.ZERO);
        Retention real = new TableClient(shipments.context("collector")).retention();
        AtomicLong asked = new AtomicLong();
        Supplier<Retention> retention = () -> {
            asked.incrementAndGet();
            return real;
        };
        collector.collect(retention);
        publish(100);
        collector.collect(retention);
        assertThat(cache().listHeads()).hasSize(1);
        assertThat(asked).as("the segment's last version is not noted yet").hasValue(0);

        collector.collect(retention);
        assertThat(cache().listHeads()).isEmpty();
        assertThat(asked).hasValue(1);
    }

    @Test
    void twoPublishersShareAHeavyLogAndOneGoesOnAlone() {
        try (Publisher second =
                new Publisher(shipments.context("second").withSegmenting(Segmenting.ALWAYS), LOG, Duration.ZERO)) {
            eventually(() -> {
                publish(8);
                second.round();
                return writeClaims().size() == 2 && isAllPublished();
            });
            assertThat(writeClaims())
                    .extracting(claim -> claim.lanes().toString())
                    .containsExactlyInAnyOrder("0-1", "2-3");
            assertThat(writeClaims()).allMatch(claim -> claim.ttlMs() <= 1500);
            assertThat(coverOfANewReader().gaps()).isEmpty();
        }
        eventually(() -> {
            publish(8);
            return isAllPublished();
        });
        shipments.assertExact();
    }

    @Test
    void aPublisherWithASeatTakesNoClaimFromAnOperator() {
        publish(8);
        publish(8);
        try (Turn repair = Turn.seize(shipments.context("operator"), LOG, ClaimKind.WRITE)) {
            IntStream.range(0, 3).forEach(round -> publish(8));
            assertThat(writeClaims()).extracting(Claim::token).containsExactly(repair.token());
        }
    }

    private List<Claim> writeClaims() {
        return new TableClient(shipments.context("test")).claims(LOG, ClaimKind.WRITE);
    }

    private boolean isAllPublished() {
        Table table = shipments.table();
        Source log = table.source(LOG);
        return shipments.stores().log(table, log).ends(4).equals(log.lanes().end());
    }

    private WorkerContext context(Segmenting segmenting) {
        return shipments.context("worker", steps).withSegmenting(segmenting);
    }

    /** So many new records in the four lanes, and one round. */
    private void publish(int records) {
        Table table = shipments.table();
        for (int lane = 0; lane < 4; lane++) {
            List<byte[]> some =
                    shipments.expectNew(records / 4).stream().map(Json::write).toList();
            shipments.stores().log(table, table.source(LOG)).append(lane, some);
        }
        publisher.round();
    }

    private CacheDirectory cache() {
        Table table = shipments.table();
        return shipments.stores().files(table, table.source(FILES)).cache();
    }

    private Cover coverOfANewReader() {
        Table table = shipments.table();
        try (Stores stores = new Stores()) {
            return stores.cache(table).available(table);
        }
    }
}
