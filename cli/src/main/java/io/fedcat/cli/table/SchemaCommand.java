package io.fedcat.cli.table;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.Failures;
import io.fedcat.cli.support.LocationsOption;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.StoreSettings;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "schema", description = "Change a table's columns, in all its sources at once.")
public final class SchemaCommand extends CatalogCommand {
    private static final String TYPES = "boolean, int, long, float, double, decimal(P,S), date, time, timestamp,"
            + " timestamptz, string, uuid, binary, list<T>, map<K, V> or struct<name: T, ...>.";

    @Command(description = "Show the columns, and the field that holds each in every source.")
    void show(@Parameters(paramLabel = "TABLE") TableName name) {
        Table table = catalog().cut(name).join().table();
        print(table.schema(), TableText.schema(table));
    }

    @Command(name = "add-column", description = "Add a column. It is null in every existing row.")
    void addColumn(
            @Parameters(paramLabel = "TABLE") TableName table,
            @Parameters(paramLabel = "NAME") String column,
            @Parameters(paramLabel = "TYPE", description = TYPES) ColumnType type,
            // It spares every cut the column's marks: with 20 added columns a second, cut p99 was 2.2 ms in place of
            // 1,319, measured before marks were chained. It is off because a producer that sends the column's name
            // would have its values ignored, and lost at the hand-off. Turn it on for frequent adds to logs of
            // thousands of lanes, if producers take the key from a cut. See journal/decisions/added-columns.md.
            @Option(
                            names = "--unique-field",
                            description =
                                    "Give it a key in logs that no record has, which keeps cuts small. Producers must look it up.")
                    boolean uniqueField,
            @Option(
                            names = "--field",
                            paramLabel = "KEY",
                            description =
                                    "Its key or dotted path in the logs. Default: its name, unless another column has had that.")
                    @Nullable
                    String field,
            @Mixin SinceOption since,
            @Mixin NoticeOption notice,
            @Mixin LocationsOption locations) {
        SchemaEdit.Add add = new SchemaEdit.Add(column, type, uniqueField, 0, field, since.position());
        alter(table, notice, present -> checks().adding(present, add), "Added " + column, settingsOf(locations));
        warn(table, altered -> MappingWarnings.ofName(altered, column));
    }

    @Command(name = "add-field", description = "Add a field to a struct inside a column.")
    void addField(
            @Parameters(paramLabel = "TABLE") TableName table,
            @Parameters(
                            paramLabel = "COLUMN.FIELD",
                            description = "Such as route.eta. Lists and maps on the way need no name.")
                    String path,
            @Parameters(paramLabel = "TYPE", description = TYPES) ColumnType type) {
        List<String> names = List.of(path.split("\\.", -1));
        if (names.size() < 2) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a column and a field, such as route.eta; found '%s'. For a column, use add-column", path);
        }
        alter(
                table,
                new NoticeOption(),
                present -> checks().widening(
                                present,
                                new SchemaEdit.Widen(
                                        names.get(0),
                                        NestedType.withField(
                                                present.schema()
                                                        .column(names.get(0))
                                                        .type(),
                                                names.subList(1, names.size()),
                                                type))),
                "Added " + path);
    }

    @Command(name = "rename-column", description = "Change the name that queries use. Producers keep the old one.")
    void renameColumn(
            @Parameters(paramLabel = "TABLE") TableName table,
            @Parameters(paramLabel = "NAME") String column,
            @Parameters(paramLabel = "NEW_NAME") String to) {
        alter(table, new SchemaEdit.Rename(column, to), "Renamed " + column + " to " + to);
        warn(table, altered -> MappingWarnings.ofName(altered, to));
    }

    @Command(name = "drop-column", description = "Drop a column. Pinned cuts still show it.")
    void dropColumn(
            @Parameters(paramLabel = "TABLE") TableName table,
            @Parameters(paramLabel = "NAME") String column,
            @Mixin LocationsOption locations) {
        alter(
                table,
                new NoticeOption(),
                present -> new SchemaEdit.Drop(column),
                "Dropped " + column,
                settingsOf(locations));
    }

    @Command(name = "widen-column", description = "Widen int to long, float to double, or a decimal to more digits.")
    void widenColumn(
            @Parameters(paramLabel = "TABLE") TableName table,
            @Parameters(paramLabel = "NAME") String column,
            @Parameters(paramLabel = "TYPE") ColumnType type) {
        alter(table, new SchemaEdit.Widen(column, type), "Widened " + column + " to " + type);
    }

    @Command(
            name = "remap-column",
            description = "Read a column from another field of one source. Work in flight there is refused.")
    void remapColumn(
            @Parameters(paramLabel = "TABLE") TableName table,
            @Parameters(paramLabel = "NAME") String column,
            @Parameters(paramLabel = "SOURCE") String source,
            @Parameters(
                            paramLabel = "FIELD",
                            description = "A log's key or dotted path, a row store's column, or a file's field id.")
                    String field,
            @Mixin SinceOption since,
            @Mixin NoticeOption notice) {
        alter(
                table,
                notice,
                now -> {
                    checks().requireNoRounding(now, column, source, field);
                    return new SchemaEdit.Remap(column, source, field, since.position());
                },
                "Mapped %s to %s of %s".formatted(column, field, source));
        warn(table, altered -> MappingWarnings.ofValues(altered, column, source));
    }

    private void alter(TableName name, SchemaEdit edit, String done) {
        alter(name, new NoticeOption(), edit, done);
    }

    private void alter(TableName name, NoticeOption notice, SchemaEdit edit, String done) {
        alter(name, notice, table -> edit, done);
    }

    private void alter(TableName name, NoticeOption notice, Function<Table, SchemaEdit> edit, String done) {
        alter(name, notice, edit, done, personalStoreSettings());
    }

    private ColumnChecks checks() {
        return new ColumnChecks(catalog(), personalStoreSettings());
    }

    private StoreSettings settingsOf(LocationsOption locations) {
        return locations.storeSettingsIfGiven(clientOptions()).orElseGet(this::personalStoreSettings);
    }

    private void alter(
            TableName name, NoticeOption notice, Function<Table, SchemaEdit> edit, String done, StoreSettings stores) {
        Outcome.Saved<Receipt.Committed> saved = saved(new TableEditor(catalog(), user(), stores, notice)
                .edit(name, table -> new Alter(name, table.schema().id(), List.of(edit.apply(table)))));
        NamePlating.post(catalog(), stores, name);
        print(saved, done + " at version " + saved.receipt().version() + ".");
    }

    /** The edit is saved by now, so a failure to check it must not make the command fail. */
    private void warn(TableName name, Function<Table, List<String>> check) {
        try {
            check.apply(catalog().cut(name).join().table()).forEach(warning -> note("warning: " + warning));
        } catch (RuntimeException e) {
            note("warning: the edit is saved, but checking it failed: "
                    + Failures.expected(e).orElseThrow(() -> e).getMessage());
        }
    }
}
