package io.fedcat.cli.table;

import io.fedcat.cli.support.Grid;
import io.fedcat.cli.support.Text;
import io.fedcat.model.report.SourceHealth;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.table.SourceKind;
import java.util.List;

/** The health of tables, for people. */
final class HealthText {
    private HealthText() {}

    static String of(List<TableHealth> tables) {
        Grid grid =
                new Grid("TABLE", "HEALTH", "SOURCE", "ROWS", "UNPUBLISHED", "PUBLISH LAG", "HAND-OFF OVERDUE", "POOL");
        StringBuilder problems = new StringBuilder();
        for (TableHealth table : tables) {
            for (SourceHealth source : table.sources()) {
                boolean countedLog = source.kind() == SourceKind.LOG && source.rows() != null;
                grid.row(
                        table.name(),
                        table.status(),
                        source.name(),
                        source.rows(),
                        countedLog ? source.unpublished() : null,
                        countedLog ? Text.duration(source.publishLagMs()) : null,
                        source.kind() == SourceKind.FILES ? null : Text.duration(source.overdueMs()),
                        table.pool());
            }
            table.problems()
                    .forEach(problem -> problems.append('\n')
                            .append(table.name())
                            .append(": ")
                            .append(problem));
        }
        return problems.isEmpty() ? grid.toString() : grid + "\n" + problems;
    }
}
