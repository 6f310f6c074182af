package io.fedcat.workers.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.bad.BadRecord;
import io.fedcat.stores.bad.RawRecord;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.Values;
import io.fedcat.workers.bad.SettingAside;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What keying a table cannot tell. Any number of threads may add to it. */
final class Doubts {
    private static final String PERHAPS_A_REPLAY =
            "expected an order above all that its key has had; found a null, a delete's, or one that a statement has lowered, so it may be a replay. This is the row that it gave the plain table. If it is new, send it again with a higher order";
    private static final String PERHAPS_NEWER =
            "expected the order of a tombstone that arrived after this row while the table was plain; found that it was not noted, and that the log no longer has it. The row was deleted. If it is the newer of the two, send it again";

    private static final int NAMED_KEYS = 5;

    private final Map<Origin, String> reasons = new ConcurrentHashMap<>();
    private final Queue<Origin> perhapsDeleted = new ConcurrentLinkedQueue<>();
    private boolean mayLackDeletes;

    /** For a row that goes. */
    void mayBeAReplay(Origin row) {
        reasons.put(row, PERHAPS_A_REPLAY);
    }

    /** Likewise. */
    void mayBeNewerThanItsTombstone(Origin row) {
        reasons.put(row, PERHAPS_NEWER);
    }

    /** For a row that stays. */
    void mayBeDeleted(Origin row) {
        perhapsDeleted.add(row);
    }

    void mayLackDeletes() {
        mayLackDeletes = true;
    }

    /**
     * Makes bad records of the rows that go, as a publisher would have. Their records may be gone, so each is written as its row's JSON.
     *
     * @return the rows that a commit under that token must kill
     */
    DeadSet setAside(Stores stores, Table table, long token) {
        SettingAside bad = SettingAside.screening(stores, table, Edits.SOURCE, token);
        read(
                stores,
                table,
                reasons.keySet().stream(),
                row -> bad.add(new BadRecord(
                        row.origin(),
                        requireNonNull(reasons.get(row.origin())),
                        new RawRecord(null, jsonOf(table, row, any -> true).getBytes(UTF_8), List.of(), -1))));
        return bad.save();
    }

    /** What the user must be told. */
    List<String> warnings(Stores stores, Table table) {
        List<String> warnings = new ArrayList<>();
        if (!reasons.isEmpty()) {
            warnings.add(
                    "%s of the dropped rows may be new. 'fedcat bad-records' lists them".formatted(reasons.size()));
        }
        if (!perhapsDeleted.isEmpty()) {
            List<String> keys = new ArrayList<>();
            read(
                    stores,
                    table,
                    perhapsDeleted.stream().limit(NAMED_KEYS),
                    row -> keys.add(jsonOf(table, row, Column::key)));
            warnings.add(
                    "%s of the rows that stay may be older than a delete in another lane, such as %s. Compare them with their source"
                            .formatted(perhapsDeleted.size(), String.join(", ", keys)));
        }
        if (mayLackDeletes) {
            warnings.add(
                    "the log no longer has all its records, and the table noted no deletes while it was plain. If any was among those records, its key stays. Send it again");
        }
        return warnings;
    }

    private static void read(Stores stores, Table table, Stream<Origin> rows, Consumer<Row> action) {
        DeadSet.Builder origins = new DeadSet.Builder();
        rows.forEach(origins::add);
        ChangeRound.drain(
                new LiveRows(stores, TableScan.of(table)).those(origins.build()),
                batch -> IntStream.range(0, batch.size()).mapToObj(batch::row).forEach(action));
    }

    private static String jsonOf(Table table, Row row, Predicate<Column> shown) {
        Map<String, @Nullable Object> values = new LinkedHashMap<>();
        List<Column> columns = table.schema().columns();
        IntStream.range(0, columns.size())
                .filter(place -> shown.test(columns.get(place)))
                .forEach(place -> values.put(columns.get(place).name(), row.get(place)));
        return Values.text(values);
    }
}
