package io.fedcat.harness.simulation.world;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** Compares the masks that readers put together from what folders and editors have stored with each file's own origins. */
final class MaskCheck {
    private final Map<String, List<Origin>> origins = new HashMap<>();

    /** @param warm has been asked about earlier cuts, and a new reader is asked too */
    void check(Table table, Stores warm) {
        if (table.edits().deadOrigins() == 0) {
            return;
        }
        try (Stores cold = new Stores()) {
            for (Source source : table.sources()) {
                if (source.kind() == SourceKind.FILES
                        && !source.showsAttachedTable()
                        && !source.files().equals(FileBounds.NONE)) {
                    check(table, source, warm, cold);
                }
            }
        }
    }

    private void check(Table table, Source source, Stores warm, Stores cold) {
        FileStore store = warm.files(table, source);
        Projection none = Projection.of(table, source, List.of());
        DeadSet dead = warm.deadRows().of(table);
        Map<String, RoaringBitmap> right = new HashMap<>();
        Map<String, RoaringBitmap> oneByOne = new HashMap<>();
        try (Stream<DataFile> files = store.plan(source.files(), none, none, any -> true)) {
            files.forEach(file -> {
                List<Origin> own = origins.computeIfAbsent(file.path(), path -> {
                    try (RowReader rows = store.batches(file, none).rows()) {
                        return rows.toList().stream().map(Row::origin).toList();
                    }
                });
                right.put(
                        file.path(),
                        RoaringBitmap.bitmapOf(IntStream.range(0, own.size())
                                .filter(row -> dead.contains(own.get(row)))
                                .toArray()));
                oneByOne.put(file.path(), cold.deadRows().maskOfListed(table, source, file));
            });
        }
        require(right, oneByOne, "asked for one by one");
        right.values().removeIf(RoaringBitmap::isEmpty);
        require(right, cold.deadRows().masks(table, source), "of a new reader");
        require(right, warm.deadRows().masks(table, source), "of a reader that knows other cuts");
    }

    private static void require(Map<String, RoaringBitmap> right, Map<String, RoaringBitmap> found, String whose) {
        if (!right.equals(found)) {
            throw new Violation("the masks %s should be %s, and are %s".formatted(whose, right, found));
        }
    }
}
