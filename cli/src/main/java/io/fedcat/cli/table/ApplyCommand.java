package io.fedcat.cli.table;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.CommandFailure;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.Failures;
import io.fedcat.cli.support.NodeSurvey;
import io.fedcat.engines.splits.TableNames;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "apply",
        description =
                "Make and change tables as a directory of definitions says. It does only what loses nothing, and lists the rest.",
        footer = "%nIt exits with 8 if a difference is left to you, and with 1 if a table failed. It can be repeated.")
public final class ApplyCommand extends CatalogCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "DIR",
            description = "Each *.yaml, *.yml and *.json in it or below is one table's definition.")
    Path directory;

    @Option(names = "--plan", description = "Only say what would be done. No store is opened.")
    boolean plan;

    @Mixin
    StoreDirectory stores = new StoreDirectory();

    @Mixin
    StoreProbe probe = new StoreProbe();

    /** Once no majority answers, the other tables would each wait in vain. */
    private volatile @Nullable CommandFailure outage;

    @Override
    public Integer call() throws IOException {
        List<TableDefinition> definitions = DefinitionFiles.in(directory);
        Set<TableName> existing = definitions.stream()
                .map(definition -> definition.table().namespace())
                .distinct()
                .flatMap(namespace -> TableNames.in(catalog(), namespace))
                .collect(Collectors.toCollection(TreeSet::new));
        List<ApplyReport.OfTable> results =
                ManyAtOnce.map(definitions, definition -> apply(definition, existing.contains(definition.table())));
        definitions.forEach(definition -> existing.remove(definition.table()));
        ApplyReport report = ApplyReport.of(plan, results, List.copyOf(existing));
        print(report, report.text());
        if (outage != null) {
            throw outage;
        }
        if (report.failed() > 0) {
            return ExitCode.FAILED.number();
        }
        return report.left() > 0 ? ExitCode.OUT_OF_REACH.number() : 0;
    }

    private ApplyReport.OfTable apply(TableDefinition definition, boolean exists) {
        List<String> done = new ArrayList<>();
        List<String> left = new ArrayList<>();
        List<String> notes = new ArrayList<>();
        String failure = null;
        try {
            if (outage != null) {
                failure = "not tried, since the catalog did not answer";
            } else if (!exists && (plan || create(definition, notes))) {
                done.add(ApplyReport.CREATE);
            } else {
                change(definition, done, left, notes);
            }
        } catch (RuntimeException e) {
            CommandFailure expected = Failures.expected(e).orElseThrow(() -> e);
            if (expected.exitCode() == ExitCode.UNAVAILABLE || expected.exitCode() == ExitCode.UNKNOWN) {
                outage = expected;
            }
            failure = String.valueOf(expected.getMessage()).replace("Nothing has changed. ", "");
        }
        return new ApplyReport.OfTable(definition.table(), done, left, notes, failure);
    }

    /** It is false if somebody else has just made the table. */
    private boolean create(TableDefinition definition, List<String> notes) {
        Supplier<String> clusterId =
                () -> new NodeSurvey(catalog(), clientOptions()).any().cluster();
        CreateTable creation = new NewSources(catalog(), stores, probe, clusterId, notes::add).creationOf(definition);
        Outcome<Receipt.Committed> outcome =
                catalog().submit(Commit.of(user(), creation)).join();
        if (outcome instanceof Outcome.Refused<?> refused && refused.code() == ErrorCode.TABLE_EXISTS) {
            return false;
        }
        saved(outcome);
        NamePlating.post(catalog(), StoreSettings.ofThisProcess(), definition.table());
        return true;
    }

    /** The differences are found anew after each step, since others may change the table too. */
    private void change(TableDefinition definition, List<String> done, List<String> left, List<String> notes) {
        ColumnChecks checks = new ColumnChecks(catalog(), personalStoreSettings());
        Set<String> tried = new HashSet<>();
        while (true) {
            Table table = catalog().cut(definition.table()).join().table();
            Differences differences = new Differences(table, definition, checks);
            Optional<Differences.Step> next = differences.steps.stream()
                    .filter(step -> !plan && !tried.contains(step.text()))
                    .findFirst();
            if (next.isEmpty()) {
                if (plan) {
                    differences.steps.forEach(step -> done.add(step.text()));
                } else if (!done.isEmpty()) {
                    NamePlating.post(catalog(), personalStoreSettings(), table.name());
                }
                left.addAll(differences.left);
                differences.kept.forEach(what -> notes.add("keeps " + what));
                return;
            }
            Outcome<Receipt.Committed> outcome = new NoticeOption()
                    .commit(
                            catalog(),
                            personalStoreSettings(),
                            user(),
                            table,
                            next.get().change().apply(table),
                            Map.of());
            if (outcome instanceof Outcome.Refused<?> refused && refused.code() == ErrorCode.SCHEMA_CHANGED) {
                continue;
            }
            tried.add(next.get().text());
            if (outcome instanceof Outcome.Refused<?> refused && refused.code() == ErrorCode.BAD_MAPPING) {
                // Only the catalog knows all the fields that dropped columns have had.
                left.add("cannot %s: %s".formatted(next.get().text(), refused.message()));
            } else {
                saved(outcome);
                done.add(next.get().text());
            }
        }
    }
}
