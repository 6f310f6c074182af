package io.fedcat.cli.query;

import static io.fedcat.client.Blocking.await;
import static java.util.stream.Collectors.joining;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Grid;
import io.fedcat.cli.support.Text;
import io.fedcat.engines.splits.CutSource;
import io.fedcat.engines.splits.HeldCut;
import io.fedcat.engines.splits.SalvageNote;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RowCounts;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.scan.verify.Finding;
import io.fedcat.scan.verify.Verification;
import io.fedcat.scan.verify.Verifier;
import io.fedcat.stores.Stores;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.turn.ConfirmedRows;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Read every row of a table, and report any gap, duplicate or missing file.")
public final class VerifyCommand extends CatalogCommand implements Runnable {
    /** What {@code --json} prints. */
    record Report(
            TableName table,
            long version,
            boolean passed,
            Map<String, Long> rows,
            Map<Finding.Kind, Long> affected,
            List<Finding> findings) {}

    @Parameters(paramLabel = "TABLE")
    TableName table;

    @Option(names = "--at", paramLabel = "VERSION", description = "Read a retained version. Default: the newest.")
    @Nullable
    Long version;

    // It finds lost rows that the usual bound would take for deleted ones; how many more was not measured. It is off
    // because it fails every sound table that has had a deletion. Turn it on if no correction has ever deleted a row.
    // See journal/decisions/verifying-a-cut.md.
    @Option(
            names = "--no-deletions",
            description = "No correction has ever deleted a row of it, so every absent row is a fault.")
    boolean noDeletions;

    // It spares a false alarm for the positions below a log's first start; there is no figure to measure. It is off
    // because it also hides the loss of a lane's first rows. Turn it on if the log was attached with a start, and the
    // nodes are too old to say where. See
    // journal/decisions/verifying-a-cut.md.
    @Option(
            names = "--from-first-row",
            description = "Its log was attached with a start, so the positions before a lane's first row are no gap.")
    boolean fromFirstRow;

    @Override
    public void run() {
        CutSource cuts = version == null ? CutSource.newest(catalog()) : CutSource.at(catalog(), version);
        try (HeldCut held = cuts.take(List.of(table));
                Stores stores = new Stores(personalStoreSettings())) {
            Table read = held.cut().table();
            Verifier.LanesBegin lanesBegin =
                    fromFirstRow ? Verifier.LanesBegin.AT_THEIR_FIRST_ROW : Verifier.LanesBegin.AT_ZERO;
            Verification found = countsOf(read)
                    .map(counts -> Verifier.verify(
                            stores,
                            read,
                            lanesBegin,
                            counts,
                            version == null && SalvageNote.tagOf(catalog(), table) != 0))
                    .orElseGet(() -> Verifier.verify(stores, read, lanesBegin));
            boolean passed = noDeletions
                    ? found.affected().keySet().stream().allMatch(Finding.Kind.UNCERTAIN::equals)
                    : !found.hasFaults();
            if (passed && version == null) {
                ConfirmedRows.signOfGoingBack(WorkerContext.of(catalog(), stores, table, user()), read)
                        .ifPresent(sign -> {
                            throw ExitCode.FAILED.failure(sign);
                        });
            }
            Report report =
                    new Report(table, held.cut().version(), passed, found.rows(), found.affected(), found.findings());
            print(report, text(report));
            if (!passed) {
                boolean isKnown = found.findings().stream()
                        .anyMatch(finding ->
                                finding.kind() != Finding.Kind.UNCHECKED && (noDeletions || finding.isFault()));
                throw ExitCode.FAILED.failure(table
                        + (isKnown
                                ? " has faults"
                                : " could not be checked in full. End the cause above, and run this again"));
            }
            if (found.affected().containsKey(Finding.Kind.UNCERTAIN)) {
                throw ExitCode.UNCERTAIN.failure(
                        "nothing can tell whether %s has lost rows. Compare it with their source".formatted(table));
            }
        }
    }

    /** They are read after the cut, so that they cover all of it. A table that has been dropped since has none. */
    private Optional<RowCounts> countsOf(Table read) {
        try {
            return Optional.of(await(catalog().rowCounts(table))).filter(counts -> counts.tableId() == read.id());
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.UNKNOWN_TABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private static String text(Report report) {
        Grid sources = new Grid("SOURCE", "ROWS");
        report.rows().forEach(sources::row);
        StringJoiner text = new StringJoiner("\n\n")
                .add(report.table() + " at version " + report.version())
                .add(sources.toString());
        report.affected().forEach((kind, rows) -> text.add(section(report, kind, rows)));
        if (report.findings().isEmpty()) {
            text.add("No gap, no duplicate, and nothing missing.");
        } else if (report.passed() && report.affected().containsKey(Finding.Kind.UNCERTAIN)) {
            text.add("No duplicate, and no missing file. The counts cannot tell whether there is a gap.");
        } else if (report.passed()) {
            text.add(
                    "No duplicate, and no missing file. If no correction or Kafka transaction explains these, they are a gap.");
        }
        return text.toString();
    }

    private static String section(Report report, Finding.Kind kind, long rows) {
        List<Finding> listed = report.findings().stream()
                .filter(finding -> finding.kind() == kind)
                .toList();
        long unlisted = rows - listed.stream().mapToLong(Finding::rows).sum();
        return kind
                + (rows > 0 ? ": " + Text.count(rows, "row") : "")
                + listed.stream().map(finding -> "\n  " + finding.detail()).collect(joining())
                + (unlisted > 0 ? "\n  and " + Text.count(unlisted, "more row") : "");
    }
}
