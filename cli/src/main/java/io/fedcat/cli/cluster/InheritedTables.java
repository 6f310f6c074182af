package io.fedcat.cli.cluster;

import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.change.UnplacedColumns;
import io.fedcat.model.report.Clock;
import io.fedcat.model.report.TableList;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.recovery.restore.Cuts;
import io.fedcat.stores.Stores;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Finds the {@linkplain Clock#isInherited inherited} tables that every query might read wrongly. So it is the upgrade that waits for them.
 *
 * @param formatsAreMeant whether the operator has said that no log's key is a plain one of level 11
 */
record InheritedTables(FedcatClient catalog, Stores stores, Clock clock, boolean formatsAreMeant) {
    private static final String POSITION_STEP =
            "'%s' of %s may have the field of a former column, so its lanes wait at the first value for it. Run now: %s."
                    + " Give a place in the source between that column's drop and this one's add, or 0 if there was none";

    /** A line for each, with its step. */
    List<String> steps() {
        List<String> steps = new ArrayList<>();
        forEachSource((table, source) -> {
            ofChecksums(table, source).ifPresent(steps::add);
            ofFormats(table, source).forEach(steps::add);
        });
        return steps;
    }

    /** A line for each Debezium column that may have a dropped one's field. Only level 18 takes a position, so the upgrade cannot wait for it. */
    List<String> missingPositions() {
        List<String> lines = new ArrayList<>();
        forEachSource((table, source) -> {
            for (int place : UnplacedColumns.of(table, source)) {
                lines.add(POSITION_STEP.formatted(
                        table.schema().columns().get(place).name(),
                        table.name(),
                        UnplacedColumns.stepFor(table, source, place)));
            }
        });
        return lines;
    }

    private void forEachSource(BiConsumer<Table, Source> check) {
        TableName after = null;
        for (boolean more = !clock.level().has(FormatLevel.LEVEL_18) || clock.inheritedThrough() > 0; more; ) {
            TableList page = catalog.tables(null, after, Limits.PAGE_SIZE).join();
            for (TableList.Entry entry : page.tables()) {
                after = entry.name();
                Cuts.tableUnlessDropped(catalog, after)
                        .filter(clock::isInherited)
                        .ifPresent(table -> table.sources().forEach(source -> check.accept(table, source)));
            }
            more = page.more();
        }
    }

    private Optional<String> ofChecksums(Table table, Source source) {
        Snapshot attached = source.showsAttachedTable() ? source.files().snapshot() : null;
        String step =
                "Run 'fedcat table attach-iceberg %s METADATA --source %s --replace', with --no-checksums to go without them"
                        .formatted(table.name(), source.name());
        try {
            return attached != null && stores.files(table, source).lacksChecksums(attached)
                    ? Optional.of("'%s' of %s has no checksums, so a flipped bit in it would change answers. %s"
                            .formatted(source.name(), table.name(), step))
                    : Optional.empty();
        } catch (StoreException e) {
            return Optional.of("'%s' of %s may need checksums, and cannot be read from here (%s). %s"
                    .formatted(source.name(), table.name(), e.getMessage(), step));
        }
    }

    /**
     * A catalog that leaves level 11 only now, or went from there straight to level 15 or above, knows its plain keys. One at level 18 has
     * been asked about them, unless a restore brought them there.
     */
    private Stream<String> ofFormats(Table table, Source source) {
        boolean isKnown = formatsAreMeant || !clock.level().has(FormatLevel.LEVEL_12) || clock.plainKeysThrough() > 0;
        if (isKnown || source.kind() != SourceKind.LOG) {
            return Stream.empty();
        }
        return source.mapping().stream()
                .filter(field -> !clock.level().has(FormatLevel.LEVEL_18)
                        || field.choice().since() < table.restoredAt())
                .filter(field -> !LogField.parse(field.name()).isPath())
                .map(field ->
                        "'%s' of %s reads '%s' as a format, but at level 11 that was a plain key. If it is one, remap its column. Otherwise add: --formats-are-meant"
                                .formatted(source.name(), table.name(), field.name()));
    }
}
