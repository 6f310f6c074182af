package io.fedcat.harness.torture.checks;

import io.fedcat.harness.torture.checks.model.TableState;
import io.fedcat.harness.torture.history.Event.SnapshotLoaded;
import io.fedcat.harness.torture.history.Promise;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Holds the snapshots of the Iceberg REST fronts to the order and the schemas of the catalog. A snapshot's id is the version at which
 * its table last changed. {@link RowCheck} judges its rows.
 */
record FrontCheck(Evidence evidence, Findings findings) {
    void run() {
        List<SnapshotLoaded> loads =
                evidence.recording().all(SnapshotLoaded.class).toList();
        if (!loads.isEmpty()) {
            findings.measure("snapshots loaded from fronts", loads.size());
        }
        loads.stream()
                .collect(Collectors.groupingBy(SnapshotLoaded::table))
                .values()
                .forEach(this::checkLoadsOfOneTable);
    }

    private void checkLoadsOfOneTable(List<SnapshotLoaded> loads) {
        Rising shown = new Rising(loads.stream()
                .map(load -> new Rising.Reading(load.call().sent(), load.call().received(), load.id(), load)));
        for (SnapshotLoaded load : loads) {
            checkSchema(load);
            Long asked = load.askedVersion();
            if (asked == null) {
                checkOrder(load, shown);
            } else {
                tableAt(load, asked)
                        .ifPresent(table -> findings.expect(
                                Promise.NAMED_PINS,
                                load.id() == table.changedAt(),
                                () -> "expected the snapshot %d; found %s".formatted(table.changedAt(), load)));
            }
        }
    }

    private void checkOrder(SnapshotLoaded load, Rising shown) {
        long sent = load.call().sent();
        tableAt(load, evidence.versions().least(sent))
                .ifPresent(table -> findings.expect(
                        Promise.CUT_INCLUDES_SAVED,
                        load.id() >= table.changedAt(),
                        () -> "%s lacks the change of version %d, which was known by %s"
                                .formatted(
                                        load,
                                        table.changedAt(),
                                        evidence.versions().highestBefore(sent))));
        findings.expect(
                Promise.CUTS_IN_ORDER,
                load.id() >= shown.least(sent),
                () -> load + " came after " + shown.highestBefore(sent));
        findings.expect(
                Promise.CUTS_IN_ORDER,
                load.id() <= evidence.versions().most(load.call().received()),
                () -> "a later read had a lower version than " + load);
    }

    private void checkSchema(SnapshotLoaded load) {
        if (!evidence.replay().covers(load.id())) {
            return;
        }
        Optional<Table> table = tableAt(load, load.id()).filter(found -> found.changedAt() == load.id());
        findings.expect(Promise.ONE_VERSION, table.isPresent(), () -> "no commit to the table has the id of " + load);
        table.map(found -> found.schema().columns())
                .ifPresent(columns -> findings.expect(
                        Promise.ONE_SCHEMA,
                        namesAndTypes(columns).equals(namesAndTypes(load.columns())),
                        () -> "expected the columns %s; found %s".formatted(columns, load)));
    }

    private Optional<Table> tableAt(SnapshotLoaded load, long version) {
        return evidence.replay().covers(version)
                ? evidence.replay().at(load.table(), version).map(TableState::table)
                : Optional.empty();
    }

    private static List<String> namesAndTypes(List<Column> columns) {
        return columns.stream()
                .map(column -> column.name() + " " + column.type())
                .toList();
    }
}
