package io.fedcat.cli.table;

import io.fedcat.cli.support.Grid;
import io.fedcat.cli.support.Text;
import io.fedcat.model.report.SourceHealth;
import io.fedcat.model.report.TableHealth;
import io.fedcat.model.table.SourceKind;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The health of tables, for people. */
final class HealthText {
    /** Nobody reads more lines than that. */
    private static final int MOST_LISTED = 1000;

    private static final int MOST_LISTED_OF_MANY = 50;

    private HealthText() {}

    /** Of many tables, it counts them by their health and lists only the worst. */
    static String summaryOf(List<TableHealth> tables) {
        if (tables.size() <= MOST_LISTED) {
            return of(tables);
        }
        Grid counts = new Grid("HEALTH", "TABLES");
        tables.stream()
                .collect(Collectors.groupingBy(TableHealth::status, TreeMap::new, Collectors.counting()))
                .forEach(counts::row);
        List<TableHealth> worst = tables.stream()
                .filter(table -> table.status().isTrouble())
                .sorted(Comparator.comparing(TableHealth::status))
                .limit(MOST_LISTED_OF_MANY)
                .toList();
        return (worst.isEmpty() ? "" : of(worst) + "\n\n") + counts
                + "\n\nIt lists only the worst of so many tables. Name a namespace, or add --all.";
    }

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
