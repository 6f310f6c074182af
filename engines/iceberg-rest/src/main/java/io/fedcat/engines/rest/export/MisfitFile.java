package io.fedcat.engines.rest.export;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LaneStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.iceberg.IcebergStore;
import io.fedcat.stores.iceberg.cache.IcebergCache;
import io.fedcat.stores.parquet.CachedRows;
import io.fedcat.stores.parquet.Draft;
import io.fedcat.stores.parquet.FileField;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The rows that stay out of the cache because a value among them does not fit the schema, as a file for one snapshot. The columns that
 * have such a value cannot be decoded and have no statistics. So an engine fails if it needs one of them, as fedcat's own do, and
 * answers all other queries. No index lists the file.
 *
 * @param misfit the first that was met
 */
record MisfitFile(CachedFile file, MisfitException misfit) {
    /** @param ranges of the source, among which a row does not fit */
    static MisfitFile write(
            Stores stores, Table table, Source source, List<LaneRange> ranges, Source home, IcebergStore store) {
        LaneStore lanes = stores.lanes(table, source);
        List<Column> columns = table.schema().columns();
        Projection inFiles = Projection.all(table, home);
        List<FileField> fields = FileField.ofCached(inFiles);
        List<Column> fitting = new ArrayList<>();
        Set<Integer> unreadable = new HashSet<>();
        List<MisfitException> misfits = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            Projection one =
                    stores.deadRows().pastDeadMisfits(table, Projection.of(table, source, List.of(columns.get(i))));
            try {
                readAll(lanes, ranges, one);
                fitting.add(columns.get(i));
            } catch (MisfitException e) {
                misfits.add(e);
                unreadable.add(fields.get(i).id());
            }
        }
        if (misfits.isEmpty()) {
            // This names a row whose values are too long only together.
            readAll(lanes, ranges, stores.deadRows().pastDeadMisfits(table, Projection.all(table, source)));
            throw new StoreException("expected a row that does not fit the schema in %s; found none".formatted(ranges));
        }
        Projection readable = stores.deadRows().pastDeadMisfits(table, Projection.of(table, source, fitting));
        int[] places = columns.stream().mapToInt(fitting::indexOf).toArray();
        String location = store.icebergCache().newFile(table.changedAt(), ".rows-that-do-not-fit-the-schema.parquet");
        try (Draft draft = new Draft(store.io(), fields, location, unreadable)) {
            CachedRows.addQuickly(
                    ranges,
                    range -> lanes.batches(range, readable).map(batch -> padded(batch, places, columns)),
                    draft);
            return new MisfitFile(IcebergCache.cached(draft.save(), inFiles), misfits.get(0));
        }
    }

    private static void readAll(LaneStore lanes, List<LaneRange> ranges, Projection columns) {
        try (BatchReader rows = BatchReader.concat(ranges, range -> lanes.batches(range, columns))) {
            Stream.generate(rows::next).takeWhile(Objects::nonNull).forEach(batch -> {});
        }
    }

    /** @param places for each column, its place in the batch, or -1 if it is to be null */
    private static Batch padded(Batch batch, int[] places, List<Column> columns) {
        return batch.withColumns(IntStream.range(0, places.length)
                .mapToObj(i -> places[i] < 0
                        ? BatchColumn.ofNulls(columns.get(i).type(), batch.size())
                        : batch.column(places[i]))
                .toList());
    }
}
