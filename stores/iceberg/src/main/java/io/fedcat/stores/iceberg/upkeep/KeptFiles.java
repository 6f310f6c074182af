package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.claim.FileToken;
import io.fedcat.stores.KeptRows;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.OwnFooter;
import io.fedcat.stores.parquet.ParquetReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Reads the data files that a discard would leave to the collector. It goes by the store's listing, and by no snapshot. */
record KeptFiles(SupportsPrefixOperations io, Layout layout) {
    /** @param shown the files that the table has. Names are unique, so it does not matter how a path is spelled. */
    SortedMap<String, FileInfo> list(long below, List<DataFile> shown, BiConsumer<String, String> unreadable) {
        LongPredicate isKept = token -> token < below;

        SortedMap<String, FileInfo> files = new TreeMap<>();
        Stream<String> manifests = listed(layout.metadataDirectory(), isKept)
                .map(FileInfo::location)
                .filter(path -> path.endsWith(".avro"));
        for (FormerLocation former : FormerLocation.namedBy(manifests, io, layout)) {
            try {
                FormerLocation.requireThere(io, former.layout());
                listed(former.layout().dataDirectory(), isKept)
                        .filter(file -> former.names().contains(Layout.nameOf(file.location())))
                        .forEach(file -> files.put(Layout.nameOf(file.location()), file));
            } catch (RuntimeException e) {
                // Each FileIO has exceptions of its own.
                unreadable.accept(
                        former.layout().home(), "the store's former location cannot be listed: " + e.getMessage());
            }
        }
        listed(layout.dataDirectory(), isKept).forEach(file -> files.put(Layout.nameOf(file.location()), file));
        shown.forEach(file -> files.remove(Layout.nameOf(file.path())));
        return files;
    }

    /** @param discarded the names of the files that the last discard gave up */
    void read(long below, List<DataFile> shown, Set<String> discarded, KeptRows into) {
        SortedMap<String, FileInfo> files = list(below, shown, into::unreadable);
        listed(layout.rescued(), any -> true).forEach(file -> files.put(Layout.nameOf(file.location()), file));
        NavigableSet<Long> restores = new RestoreFence(io, layout).all();
        for (FileInfo file : files.values()) {
            if (discarded.contains(Layout.nameOf(file.location()))) {
                into.wasDiscarded(file.location());
            }
            try {
                read(file, restores, into);
            } catch (StoreException e) {
                OutOfReachException.rethrowUnlessDenied(e);
                into.unreadable(file.location(), String.valueOf(e.getMessage()));
            }
        }
    }

    private Stream<FileInfo> listed(String directory, LongPredicate token) {
        return StreamSupport.stream(io.listPrefix(directory).spliterator(), false)
                .filter(file -> FileToken.of(file.location()).stream().anyMatch(token));
    }

    private void read(FileInfo file, NavigableSet<Long> restores, KeptRows into) {
        long token = FileToken.of(file.location()).orElseThrow();
        long restoredAt = Objects.requireNonNullElse(restores.floor(token), 0L);
        OwnFooter footer = OwnFooter.of(io.newInputFile(file.location()));
        List<FileField> columns = footer.columns();
        DataFile whole = new DataFile(file.location(), footer.rows(), file.size(), Map.of());
        try (RowReader rows =
                ParquetReader.open(io, whole, FileField.withOrigin(columns)).rows()) {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                List<KeptRows.Value> values = new ArrayList<>(columns.size());
                for (FileField field : columns) {
                    values.add(new KeptRows.Value(
                            Integer.toString(field.id()), FileField.columnNamed(field.name()), row.get(values.size())));
                }
                into.add(new KeptRows.Kept(file.location(), row.origin(), token, restoredAt, false, values));
            }
        }
    }
}
