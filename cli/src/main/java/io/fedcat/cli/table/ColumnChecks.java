package io.fedcat.cli.table;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.FedcatClient;
import io.fedcat.data.error.RoundedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import io.fedcat.workers.publish.FloatScreen;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Refuses the edits of columns that the catalog would accept, since it cannot see their harm. */
record ColumnChecks(FedcatClient catalog, StoreSettings settings) {
    /** The newest come first, and have a field in its widest type. */
    private static final int CHECKED_FILES = 64;

    /** Below these levels, the catalog could give the column a dropped one's field. */
    SchemaEdit adding(Table table, SchemaEdit.Add add) {
        if (add.uniqueField() || table.sources().stream().noneMatch(source -> source.kind() == SourceKind.LOG)) {
            return add;
        }
        catalog.clock()
                .join()
                .level()
                .require(
                        table.schema().recordFormat() == Upsert.Format.DEBEZIUM
                                ? FormatLevel.LEVEL_18
                                : FormatLevel.LEVEL_15,
                        "telling the field of '%s' from a dropped column's".formatted(add.column()));
        return add;
    }

    /** An attached table's inner field of that name is read at once, and no field can be dropped again. */
    SchemaEdit widening(Table table, SchemaEdit.Widen edit) {
        if (!(edit.type() instanceof NestedType)) {
            return edit;
        }
        Column column = table.schema().column(edit.column());
        Column wider = new Column(column.id(), column.name(), edit.type(), column.key());
        List<Column> columns = table.schema().columns().stream()
                .map(each -> each.equals(column) ? wider : each)
                .toList();
        TableScan scan = TableScan.of(
                        table.with(table.changedAt(), new Schema(table.schema().id(), columns), table.sources()))
                .select(List.of(wider));
        for (Source source : table.sources()) {
            try (Stores stores = new Stores(settings);
                    Stream<Split> files = source.showsAttachedTable() ? scan.splits(stores, source) : Stream.empty()) {
                files.limit(CHECKED_FILES).forEach(file -> scan.access(stores, (Split.OfFile) file));
            } catch (StoreException e) {
                throw ExitCode.REFUSED.failure(
                        ("expected to read '%s' of '%s' with the new field, but could not. If the owner has a field of that name,"
                                        + " give its type, or choose another name. The cause: %s")
                                .formatted(column.name(), source.name(), e.getMessage()));
            }
        }
        return edit;
    }

    /** The catalog refuses a remap that names no such column or source. One that cannot be checked goes ahead, since it may be what mends the log. */
    void requireNoRounding(Table table, String name, String source, String field) {
        Optional<Source> log = table.find(source).filter(found -> found.kind() == SourceKind.LOG);
        List<Column> columns = table.schema().columns();
        for (int i = 0; i < columns.size() && log.isPresent(); i++) {
            if (columns.get(i).name().equalsIgnoreCase(name)
                    && !log.get().mapping().get(i).name().equals(field)) {
                try (Stores stores = new Stores(settings)) {
                    FloatScreen.requireOfField(stores, table, log.get(), columns.get(i), field);
                } catch (RoundedException e) {
                    throw e;
                } catch (StoreException | CatalogException outOfReachOrMalformed) {
                    return;
                }
            }
        }
    }
}
