package io.fedcat.cli.table;

import io.fedcat.cli.support.CommandFailure;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.engines.splits.TableNames;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.ExistingLog;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.OwnLocations;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Gives the sources of a definition their full locations, checks their stores, and marks them. */
record NewSources(
        FedcatClient catalog,
        StoreDirectory stores,
        StoreProbe probe,
        Supplier<String> clusterId,
        Consumer<String> note) {
    CreateTable creationOf(TableDefinition table) {
        List<SourceSpec> given = stores.asBeforeARestore(catalog, table.table(), table.sources());
        if (!given.equals(table.sources())) {
            note.accept(
                    "a restore has lost a table of this name, whose locations this one gets. For its rows: fedcat backup export %s DIR"
                            .formatted(table.table()));
        }
        for (SourceSpec source : given) {
            // If the name is taken, the catalog's refusal says more.
            if (stores.isUsedLog(source, clusterId) && !exists(table.table())) {
                throw usedLog(source);
            }
        }
        List<SourceSpec> sources = checked(
                given.stream().map(source -> stores.resolve(source, clusterId)).toList());
        List<String> attached = sources.stream()
                .filter(source -> source.snapshot() != null)
                .map(SourceSpec::location)
                .toList();
        sources.forEach(source -> requireOwnLocation(source, locations -> attached));
        return new CreateTable(
                table.table(),
                table.columns(),
                sources.stream().map(probe::marked).toList(),
                table.upsert(),
                table.partitionBy(),
                table.sortBy());
    }

    List<SourceSpec> checked(List<SourceSpec> sources) {
        probe.require(sources);
        return probe.skipped ? sources : sources.stream().map(this::completed).toList();
    }

    /** A log on a server says how many lanes it has and where they start, and what could go wrong. */
    private SourceSpec completed(SourceSpec source) {
        Optional<ExistingLog> log =
                source.kind() == SourceKind.LOG ? Stores.inspectLog(source.location()) : Optional.empty();
        log.ifPresent(existing -> existing.warnings().forEach(warning -> note.accept("warning: " + warning)));
        return log.map(existing -> existing.complete(source)).orElse(source);
    }

    /** @param maintained the locations of the table's attached Iceberg tables */
    static void requireOwnLocation(SourceSpec source, Function<OwnLocations, List<String>> maintained) {
        if (source.snapshot() == null) {
            try (Stores stores = new Stores()) {
                stores.ownLocations()
                        .require(
                                source.name(),
                                source.kind(),
                                source.location(),
                                maintained.apply(stores.ownLocations()));
            }
        }
    }

    /** A log outlives its table. Read again from 0, it would bring old rows back, or fail where it has been trimmed. */
    static CommandFailure usedLog(SourceSpec log) {
        return ExitCode.USAGE.failure("expected a new log at '" + log.location() + "'; found one whose records would"
                + " show in the table. Choose another location or --store-dir, or give its absolute path to read them");
    }

    private boolean exists(TableName name) {
        return TableNames.in(catalog, name.namespace()).anyMatch(name::equals);
    }
}
