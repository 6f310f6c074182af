package io.fedcat.workers.keyed;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.Key;
import io.fedcat.data.row.KeyReader;
import io.fedcat.data.row.Order;
import io.fedcat.data.row.Values;
import io.fedcat.engines.splits.Filter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Author;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.core.key.Precedence;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.Mark;
import io.fedcat.workers.edit.RowChanges;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What a statement does to the keys of a keyed table: those that it adds, which must be free, and those that it deletes, which get graves. */
public final class KeyChanges {
    private final Stores stores;
    private final RowChanges changes;
    private final Graves graves;

    /** The keys of its new rows, but for those of the rows that it kills. */
    private final Map<Key, Order> gained = new ConcurrentHashMap<>();

    /** @throws io.fedcat.model.error.CatalogException if a key would have two rows in the cut that the statement read */
    public KeyChanges(Stores stores, RowChanges changes) {
        Table table = changes.read();
        this.stores = stores;
        this.changes = changes;
        this.graves = Graves.of(table.schema());
        Upsert upsert = table.schema().upsert();
        if (upsert == null || (changes.added().isEmpty() && upsert.orderBy().isEmpty())) {
            return;
        }
        changes.added()
                .forEach(batch ->
                        requireEach(batch, table.schema().columns(), (key, order) -> gained.put(key, order) == null));
        LiveRows live = LiveRows.keysOf(stores, table);
        AtomicBoolean updatesASnapshot = new AtomicBoolean();
        live.forThose(changes.killed(), live.eachKey((key, version) -> {
            if (gained.containsKey(key)
                    && !version.order().isKnown()
                    && version.origin().author() == Author.RECORD) {
                updatesASnapshot.set(true);
            }
            Grave grave = Precedence.graveOf(version.order(), gained.remove(key));
            if (grave != null && !upsert.orderBy().isEmpty()) {
                bury(key, grave);
            }
        }));
        if (upsert.format() == Upsert.Format.DEBEZIUM) {
            // By these, DoubledKeys tells the rows that the source has too.
            gained.forEach((key, order) -> bury(Mark.INSERTED.of(key), new Grave(Grave.Kind.MARK, order)));
            if (updatesASnapshot.get()) {
                bury(Mark.SNAPSHOT_EDITED.of(Mark.TABLE), new Grave(Grave.Kind.MARK, Order.NONE));
            }
        }
        if (!gained.isEmpty()) {
            new LiveRows(stores, live.scan().where(aroundAddedKeys())).forAll(this::requireNoneGained);
        }
    }

    public Graves graves() {
        return graves;
    }

    /**
     * @param now as read under the edit claim, with the schema that the statement read
     * @throws io.fedcat.model.error.CatalogException if one of the keys that it adds has arrived since
     */
    public void requireStillFree(Table now) {
        if (!gained.isEmpty()) {
            LiveRows.keysOf(stores, now).forThose(LiveRows.between(changes.read(), now), this::requireNoneGained);
        }
    }

    private synchronized void bury(Key key, Grave grave) {
        graves.add(key, grave);
    }

    private void requireNoneGained(Batch live) {
        requireEach(live, KeyReader.columnsOf(changes.read().schema()), (key, order) -> !gained.containsKey(key));
    }

    private void requireEach(Batch batch, List<Column> columns, BiPredicate<Key, Order> isFree) {
        Schema schema = changes.read().schema();
        KeyReader keys = new KeyReader(schema, columns);
        IntStream.range(0, batch.size())
                .filter(row -> !isFree.test(keys.key(batch, row), keys.order(batch, row)))
                .findFirst()
                .ifPresent(row -> {
                    throw ErrorCode.MALFORMED.exception(
                            "expected each key of %s to have one row; found that %.200s would have two. Nothing was changed",
                            changes.read().name(),
                            schema.keyColumns().stream()
                                    .map(column -> column.name() + "="
                                            + Values.text(requireNonNull(batch.column(columns.indexOf(column))
                                                    .get(row))))
                                    .collect(Collectors.joining(", ")));
                });
    }

    /** It spares the files whose keys all lie outside the range of the new ones. */
    private Filter aroundAddedKeys() {
        Schema schema = changes.read().schema();
        List<Filter> bounds = new ArrayList<>();
        for (Column key : schema.keyColumns()) {
            if (DataFile.Range.canRuleOut(key.type())) {
                int place = schema.columns().indexOf(key);
                List<Object> values = changes.added().stream()
                        .flatMap(batch -> IntStream.range(0, batch.size())
                                .mapToObj(row ->
                                        requireNonNull(batch.column(place).get(row))))
                        .toList();
                bounds.add(new Filter.Compare(
                        key, Filter.Operator.AT_LEAST, Collections.min(values, DataFile.Range::compare)));
                bounds.add(new Filter.Compare(
                        key, Filter.Operator.AT_MOST, Collections.max(values, DataFile.Range::compare)));
            }
        }
        return new Filter.And(bounds);
    }
}
