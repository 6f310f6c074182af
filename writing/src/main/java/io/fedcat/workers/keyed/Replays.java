package io.fedcat.workers.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.RawRecord;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.Values;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.bad.BadRecord;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.bad.SettingAside;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The rows that keying a table drops, though they may be new. */
final class Replays {
    private static final String PERHAPS_A_REPLAY =
            "expected an order above all that its key has had; found a null or a delete's, so it may be a replay. This is the row that it gave the plain table. If it is new, send it again with a higher order";

    private final DeadSet.Builder rows = new DeadSet.Builder();

    void add(Origin row) {
        rows.add(row);
    }

    /**
     * Makes bad records of them, as a publisher would have. Each is written as its row's JSON. Call it once.
     *
     * @return the rows that a commit under that token must kill
     */
    DeadSet setAside(Stores stores, Table table, long token) {
        SettingAside bad = SettingAside.screening(stores, table, Edits.SOURCE, token);
        ChangeRound.drain(
                new LiveRows(stores, TableScan.of(table)).those(rows.build()),
                batch -> IntStream.range(0, batch.size())
                        .mapToObj(batch::row)
                        .forEach(row -> bad.add(new BadRecord(
                                row.origin(),
                                PERHAPS_A_REPLAY,
                                new RawRecord(null, jsonOf(table, row).getBytes(UTF_8), List.of(), -1)))));
        return bad.save();
    }

    private static String jsonOf(Table table, Row row) {
        Map<String, @Nullable Object> values = new LinkedHashMap<>();
        List<Column> columns = table.schema().columns();
        IntStream.range(0, columns.size())
                .forEach(place -> values.put(columns.get(place).name(), row.get(place)));
        return Values.text(values);
    }
}
