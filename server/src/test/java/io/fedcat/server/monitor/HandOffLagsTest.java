package io.fedcat.server.monitor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.catalog.Step;
import io.fedcat.catalog.outcomes.Answer;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.report.Activity;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandOffLagsTest {
    private static final int TABLES = 300;

    private final HandOffLags lags = new HandOffLags();
    private final Map<Integer, Long> tokens = new HashMap<>();
    private Catalog catalog = Catalog.EMPTY;
    private long nowMs;

    @Test
    void aLagCountsFromTheLookThatFirstSawItsLaneHoldPositions() {
        for (int table = 0; table < TABLES; table++) {
            create(table);
            publish(table, 0, 0, 5);
            look();
        }
        publish(0, 0, 5, 7);
        publish(0, 1, 0, 1);
        look();

        long sinceFirstLook = nowMs - 1000;
        assertThat(lags.of(requireNonNull(catalog.find(name(0))), nowMs))
                .containsExactly(new Activity.Lag("log", LaneVector.of(sinceFirstLook, 0, 0)));
        assertThat(lags.of(SourceKind.LOG).positions()).isEqualTo(5.0 * TABLES + 3);
        assertThat(lags.of(SourceKind.LOG).worst().stream().map(SourceLag::table))
                .containsExactlyElementsOf(
                        IntStream.range(0, 10).mapToObj(HandOffLagsTest::name).toList());
        assertThat(lags.of(SourceKind.ROWS)).isEqualTo(HandOffBacklog.NONE);
    }

    @Test
    void aDroppedTableIsForgottenEvenIfAnotherTakesItsName() {
        for (int table = 0; table < 2; table++) {
            create(table);
            publish(table, 0, 0, 5);
        }
        look();

        long schemaId = requireNonNull(catalog.find(name(0))).schema().id();
        submit(Commit.of("test", new DropTable(name(0), schemaId)));
        create(0);
        look();

        assertThat(lags.of(SourceKind.LOG).positions()).isEqualTo(5);
        assertThat(lags.of(SourceKind.LOG).worst().stream().map(SourceLag::table))
                .containsExactly(name(1));
    }

    private void look() {
        nowMs += 1000;
        submit(new RenewClaims(List.of(requireNonNull(tokens.get(0)))));
        lags.look(catalog, new Pace(() -> false));
    }

    private void create(int table) {
        List<SourceSpec> sources = List.of(
                SourceSpec.log("log", "/log/" + table + "/" + nowMs, 3),
                SourceSpec.files("files", "/files/" + table + "/" + nowMs));
        submit(Commit.of(
                "test",
                new CreateTable(name(table), List.of(new ColumnSpec("id", ColumnType.parse("long"), true)), sources)));
        AcquireClaim claim =
                new AcquireClaim(name(table), "log", ClaimKind.WRITE, LaneSet.NONE, "test", 3_600_000, false);
        submit(claim);
        tokens.put(table, catalog.claims(name(table)).claims().get(0).token());
    }

    private void publish(int table, int lane, long from, long to) {
        long token = requireNonNull(tokens.get(table));
        submit(Commit.of("test", new Publish(name(table), "log", token, 0, List.of(LaneRange.of(lane, from, to)))));
    }

    private void submit(Request<?> request) {
        Step step = catalog.apply(new Command.Submit(nowMs, RequestId.random(nowMs), 0, request, Identity.ANYONE));
        ((Answer.Decided) requireNonNull(step.answer())).outcome().orThrow();
        catalog = step.catalog();
    }

    private static TableName name(int number) {
        return new TableName("lags", "t" + number);
    }
}
