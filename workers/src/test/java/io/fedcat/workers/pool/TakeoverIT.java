package io.fedcat.workers.pool;

import static io.fedcat.workers.fixture.Shipments.FILES;
import static io.fedcat.workers.fixture.Shipments.LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.Limits;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.ReleaseClaim;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.cache.Cover;
import io.fedcat.workers.event.Listener;
import io.fedcat.workers.fixture.OnOneTable;
import io.fedcat.workers.publish.BriefClaims;
import io.fedcat.workers.publish.Publisher;
import io.fedcat.workers.turn.TableClient;
import io.fedcat.workers.turn.Turn;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What lets a table that is not heavy change hands quickly, and only when it must. */
class TakeoverIT extends OnOneTable {
    private static final Duration USUAL = Duration.ofHours(1);

    @Test
    void aTableIsClaimedBrieflyOnceItGetsEvents() {
        try (WorkerPool unused = pool()) {
            eventually(() -> claims(ClaimKind.WRITE).size() == 1);
            assertThat(List.of(ClaimKind.POOL, ClaimKind.WRITE)).noneMatch(this::isBrief);

            shipments.produce(1);
            eventually(() -> isBrief(ClaimKind.POOL) && isBrief(ClaimKind.WRITE));
            shipments.produce(1);
            eventually(() -> shipments.positionsIn(LOG) == 2);
        }
        shipments.assertExact();
    }

    @Test
    void aPoolWhoseClaimEndedKeepsItsWorkersIfNoOtherCame() {
        try (WorkerPool unused = pool()) {
            eventually(() -> claims(ClaimKind.WRITE).size() == 1);
            long publisher = claims(ClaimKind.WRITE).get(0).token();
            for (int loss = 0; loss < 2; loss++) {
                long token = claims(ClaimKind.POOL).get(0).token();
                shipments.client().submit(new ReleaseClaim(token)).join().orThrow();
                eventually(() -> claims(ClaimKind.POOL).size() == 1);
            }
            assertThat(claims(ClaimKind.WRITE)).extracting(Claim::token).containsExactly(publisher);
        }
    }

    @Test
    void aDelayedPublisherTakesALongerClaim() {
        BriefClaims brief = new BriefClaims(USUAL);
        try (Publisher publisher = Publisher.inPool(shipments.context("pool"), LOG, brief)) {
            shipments.produce(1);
            publisher.round();
            brief.noteDelay(Duration.ofSeconds(40));
            publisher.round();
            assertThat(claims(ClaimKind.WRITE)).extracting(Claim::ttlMs).containsExactly(96_000L);
        }
    }

    @Test
    void aNewPublisherShowsItsFirstRecordsBeforeItHasWrittenASegment() {
        publish(4);
        try (Publisher successor = Publisher.inPool(shipments.context("pool"), LOG, new BriefClaims(USUAL))) {
            shipments.produce(1000);
            successor.round();
            assertThat(shipments.positionsIn(LOG)).isEqualTo(1004);
            assertThat(cover().pieces()).isEmpty();

            eventually(() -> {
                shipments.produce(300);
                successor.round();
                return !cover().pieces().isEmpty();
            });
        }
        shipments.assertExact();
    }

    @Test
    void aPoolWithoutWorkWarmsUpOnAnothersTableAndChangesNothing() {
        publish(4);
        shipments.produce(1000);
        Table table = shipments.table();
        try (Turn owner = Turn.seize(shipments.context("owner").withClaimTtl(USUAL), LOG, ClaimKind.POOL);
                WorkerPool unused = pool()) {
            eventually(() -> !shipments
                    .stores()
                    .files(table, table.source(FILES))
                    .cache()
                    .listFiles()
                    .isEmpty());
            assertThat(claims(ClaimKind.POOL)).extracting(Claim::token).containsExactly(owner.token());
            assertThat(shipments.positionsIn(LOG)).isEqualTo(4);
            publish(1);
            shipments.assertExact();
        }
    }

    @Test
    void aPoolBeginsWithTheFirstPageOfItsListing() {
        List<TableName> names = IntStream.range(0, Limits.PAGE_SIZE + 10)
                .mapToObj(i -> new TableName("paged", "t" + (10_000 + i) + (i < Limits.PAGE_SIZE - 10 ? "" : "x")))
                .toList();
        names.stream().map(this::create).toList().forEach(CompletableFuture::join);
        List<TableName> own = names.subList(Limits.PAGE_SIZE - 10, names.size());
        Supplier<List<Long>> tokens = () -> own.stream()
                .flatMap(table -> shipments.client().claims(table).join().claims().stream())
                .filter(claim -> claim.kind() == ClaimKind.POOL)
                .map(Claim::token)
                .toList();

        try (WorkerPool unused = pool("paged.*x")) {
            eventually(() -> tokens.get().size() == 20);
            List<Long> found = tokens.get();
            assertThat(Collections.max(found.subList(0, 10))).isLessThan(Collections.min(found.subList(10, 20)));
        }
    }

    private CompletableFuture<?> create(TableName table) {
        CreateTable creation = new CreateTable(
                table,
                List.of(new ColumnSpec("id", ColumnType.parse("long"), false)),
                List.of(SourceSpec.log(LOG, dir.resolve(table.toString()).toString(), 1)));
        return shipments.client().submit(Commit.of("test", creation)).thenAccept(outcome -> outcome.orThrow());
    }

    private void publish(int records) {
        shipments.produce(records);
        try (Publisher publisher = new Publisher(shipments.context("first"), LOG, Duration.ZERO)) {
            publisher.round();
        }
    }

    private Cover cover() {
        return shipments.stores().cache(shipments.table()).available(shipments.table());
    }

    private boolean isBrief(ClaimKind kind) {
        return claims(kind).stream().anyMatch(claim -> claim.ttlMs() < USUAL.toMillis());
    }

    private List<Claim> claims(ClaimKind kind) {
        return new TableClient(shipments.context("test")).claims(LOG, kind);
    }

    private WorkerPool pool() {
        return pool(shipments.name().toString());
    }

    private WorkerPool pool(String pattern) {
        List<TablePattern> tables = List.of(TablePattern.parse(pattern));
        return WorkerPool.start(
                shipments.client(),
                StoreSettings.ofThisProcess(),
                new PoolOptions("pool", tables, USUAL, null, Listener.logging()));
    }
}
