package io.fedcat.workers.salvage;

import io.fedcat.model.schema.Column;
import io.fedcat.stores.DataFile;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.row.HeapSize;
import io.fedcat.stores.row.Origin;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import io.fedcat.workers.origin.Origins;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives the rows of one lost catalog's snapshot the values of columns that it had dropped, from the snapshots of other lost catalogs.
 * Each may have moved the same rows, and dropped another column.
 */
final class DroppedValues {
    /** The rows are in no common order, so they are matched a batch at a time. */
    private static final long BATCH_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private final FileStore store;
    private final List<Column> columns;
    private final List<Donor> donors;

    /** So that a batch reads only the files that have some of its rows. */
    private final Map<String, Origins> originsByPath = new HashMap<>();

    /** @param columns those whose values are to be taken from the file */
    record Donor(DataFile file, Projection columns) {}

    /** @param columns those of the rows that are to be filled */
    DroppedValues(FileStore store, List<Column> columns, List<Donor> donors) {
        this.store = store;
        this.columns = columns;
        this.donors = donors;
    }

    /** @param rows no two of which have the same origin */
    RowReader fill(RowReader rows) {
        if (donors.isEmpty()) {
            return rows;
        }
        return new RowReader() {
            private Iterator<Row> batch = Collections.emptyIterator();

            @Override
            public @Nullable Row next() {
                if (!batch.hasNext()) {
                    batch = nextBatch(rows);
                }
                return batch.hasNext() ? batch.next() : null;
            }

            @Override
            public void close() {
                rows.close();
            }
        };
    }

    private Iterator<Row> nextBatch(RowReader rows) {
        Map<Origin, Row> batch = new LinkedHashMap<>();
        long bytes = 0;
        for (Row row; bytes < BATCH_BYTES && (row = rows.next()) != null; ) {
            batch.put(row.origin(), row);
            bytes += HeapSize.ofRow(row.values());
        }
        for (Donor donor : donors) {
            Origins known = originsByPath.get(donor.file().path());
            if (known == null || batch.keySet().stream().anyMatch(known::contains)) {
                originsByPath.put(donor.file().path(), fillFrom(donor, batch));
            }
        }
        return batch.values().iterator();
    }

    /** Returns the origins of the file's rows. */
    private Origins fillFrom(Donor donor, Map<Origin, Row> batch) {
        Origins origins = new Origins();
        try (RowReader copies = store.read(donor.file(), donor.columns())) {
            for (Row copy = copies.next(); copy != null; copy = copies.next()) {
                origins.add(copy.origin());
                Row row = batch.get(copy.origin());
                if (row != null) {
                    batch.put(row.origin(), filled(row, copy, donor.columns()));
                }
            }
        }
        return origins;
    }

    private Row filled(Row row, Row copy, Projection ofCopy) {
        List<@Nullable Object> values = new ArrayList<>(row.values());
        for (int i = 0; i < ofCopy.size(); i++) {
            int index = columns.indexOf(ofCopy.columns().get(i));
            if (values.get(index) == null) {
                values.set(index, copy.get(i));
            }
        }
        return row.with(values);
    }
}
