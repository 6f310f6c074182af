package io.fedcat.harness.simulation.world;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.harness.simulation.model.Sighting;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.core.cache.Cover;
import io.fedcat.stores.core.cache.TableCache;
import io.fedcat.stores.dead.DeadSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** A query that has been planned, and can be read at any time. A split that fails does not keep the others from being read. */
public final class Reading {
    public enum Way {
        FROM_THE_STORES,
        THROUGH_THE_CACHE,
        /** As the Iceberg REST front has an engine read: all from files, with no store to fall back on. */
        AS_WHOLE_FILES
    }

    private final Table table;
    private final List<Split> splits = new ArrayList<>();
    private final Map<Split, Cover.Piece> sieved = new HashMap<>();
    private final List<StoreException> failures = new ArrayList<>();

    public Reading(Table table, Way way, Stores stores) {
        this.table = table;
        TableScan scan = TableScan.of(table);
        switch (way) {
            case FROM_THE_STORES -> table.sources().forEach(source -> plan(() -> scan.splits(stores, source)));
            case THROUGH_THE_CACHE -> plan(() -> scan.splitsThroughCache(stores));
            case AS_WHOLE_FILES -> {
                Source home = TableCache.homeOf(table).orElseThrow();
                plan(() -> wholeFilesOf(stores.cache(table).complete(table), home));
                table.sources().stream()
                        .filter(source -> source.kind() == SourceKind.FILES)
                        .forEach(source -> plan(() -> scan.splits(stores, source)));
            }
        }
    }

    List<Split> splits() {
        return List.copyOf(splits);
    }

    public Sighting read(Stores stores) {
        return read(split -> {
            Cover.Piece piece = sieved.get(split);
            return piece == null ? rowsOf(table, split, stores) : unmaskedRows(split, piece, stores);
        });
    }

    private Stream<Split> wholeFilesOf(Cover cover, Source home) {
        Function<CachedFile, Split> whole =
                file -> new Split.OfFile(home.name(), new DataFile(file.path(), file.rows(), file.bytes(), Map.of()));
        cover.pieces().stream()
                .filter(piece -> piece.sieve().hidesRows())
                .forEach(piece -> sieved.put(whole.apply(piece.file()), piece));
        return cover.files().stream().map(whole);
    }

    /** The front masks the rows that a patch has replaced, as it does dead ones. */
    private List<Row> unmaskedRows(Split split, Cover.Piece piece, Stores stores) {
        RoaringBitmap hidden = stores.hiddenRows().of(table, piece.file().listed(), piece.ranges(), piece.sieve());
        DeadSet dead = stores.deadRows().of(table);
        try (RowReader reader = TableScan.of(table).stored(stores, split).rows()) {
            List<Row> rows = reader.toList();
            return IntStream.range(0, rows.size())
                    .filter(number -> !hidden.contains(number))
                    .mapToObj(rows::get)
                    .filter(row -> !dead.contains(row.origin()))
                    .toList();
        }
    }

    Sighting read(Function<Split, List<Row>> reader) {
        Sighting seen =
                new Sighting(table.schema().columns().stream().map(Column::name).toList());
        failures.forEach(seen::failed);
        for (Split split : splits) {
            try {
                reader.apply(split).forEach(row -> seen.add(split.source(), row.values()));
            } catch (StoreException e) {
                seen.failed(e);
            }
        }
        return seen;
    }

    static List<Row> rowsOf(Table table, Split split, Stores stores) {
        try (RowReader rows = TableScan.of(table).read(stores, split)) {
            return rows.toList();
        }
    }

    private void plan(Supplier<Stream<Split>> some) {
        try (Stream<Split> listed = some.get()) {
            splits.addAll(listed.toList());
        } catch (StoreException e) {
            failures.add(e);
        }
    }
}
