package io.fedcat.server.monitor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.Backup;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.Command;
import io.fedcat.model.access.Identity;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HealthRulesTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTableInQuarantineIsInTroubleForThatReason(boolean hasLog) {
        TableName name = TableName.parse("shop.orders");
        SourceSpec source = hasLog ? SourceSpec.log("log", "/log", 1) : SourceSpec.files("files", "/files");
        Commit create = Commit.of(
                "test",
                new CreateTable(name, List.of(new ColumnSpec("id", ColumnType.parse("long"), true)), List.of(source)));
        Catalog old = Catalog.EMPTY
                .apply(new Command.Submit(0, new RequestId(0, "n"), 0, create, Identity.ANYONE))
                .catalog();
        Catalog restored = Backup.of(old, "old", 0).restore(1_000_000);

        TableHealth health = HealthRules.judge(restored, requireNonNull(restored.find(name)), null, null, any -> 0);

        assertThat(health.status()).isEqualTo(TableHealth.Status.UNATTENDED);
        assertThat(health.problems().toString())
                .contains("quarantine", "backup check")
                .doesNotContain("fedcat workers");
    }
}
