package io.fedcat.server.monitor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.report.PoolReport;
import io.fedcat.model.report.SourceHealth;
import io.fedcat.model.report.TableHealth.Status;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StandingReportTest {
    private static final TableName ASLEEP = TableName.parse("shop.asleep");
    private static final TableName BUSY = TableName.parse("shop.busy");

    private long seconds;
    private final HealthBoard board = new HealthBoard(new HandOffLags(), () -> TimeUnit.SECONDS.toNanos(seconds));
    private Catalog catalog = Catalog.EMPTY;
    private int requests;

    @BeforeEach
    void reportBoth() {
        for (TableName name : List.of(ASLEEP, BUSY)) {
            submit(Commit.of(
                    "test",
                    new CreateTable(
                            name,
                            List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                            List.of(SourceSpec.files("files", "/" + name)))));
            submit(new AcquireClaim(name, "files", ClaimKind.POOL, LaneSet.NONE, "pool", 5000, false));
            report(name);
        }
    }

    @Test
    void itStandsForSomeMinutesWhileItsPoolReportsOnOtherTables() {
        reportTheOtherFor(300);
        assertThat(status()).isEqualTo(Status.HEALTHY);

        reportTheOtherFor(100);
        assertThat(status()).isEqualTo(Status.UNMONITORED);
    }

    @Test
    void aSilenceEndsItForGood() {
        seconds += 21;
        assertThat(status()).isEqualTo(Status.UNMONITORED);

        report(BUSY);
        assertThat(status()).isEqualTo(Status.UNMONITORED);
    }

    private void reportTheOtherFor(int time) {
        for (long end = seconds + time; seconds < end; seconds += 10) {
            report(BUSY);
        }
    }

    private void report(TableName table) {
        SourceHealth files = new SourceHealth("files", SourceKind.FILES, 0L, 0, 0, 0);
        board.accept(
                catalog,
                Identity.ANYONE,
                new PoolReport("pool", List.of(new PoolReport.Entry(table, List.of(files), List.of()))));
    }

    private Status status() {
        return board.judge(catalog, requireNonNull(catalog.find(ASLEEP))).status();
    }

    private void submit(Request<?> request) {
        catalog = catalog.apply(new Command.Submit(0, new RequestId(0, "n" + requests++), 0, request, Identity.ANYONE))
                .catalog();
    }
}
