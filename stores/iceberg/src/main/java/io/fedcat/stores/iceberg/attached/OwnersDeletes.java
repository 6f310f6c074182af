package io.fedcat.stores.iceberg.attached;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.HeapSize;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.iceberg.attached.DeleteIndex.Delete;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.ManifestCache;
import io.fedcat.stores.iceberg.metadata.PositionDeletes;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.MendedFooter;
import io.fedcat.stores.parquet.ParquetReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.deletes.PositionDeleteIndex;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Turns the delete files of an attached snapshot into a mask for each data file, which readers apply as they do their own. No such file
 * ever changes, so what has been read of one serves later snapshots too.
 */
public record OwnersDeletes(FileIO io, Layout layout, ManifestCache cache, AttachedFiles files, Snapshot attached) {
    private static final int MAX_VECTOR_BYTES = 64 << 20;
    private static final int HEAP_PER_ENTRY = 500;

    private record IndexOf(String pointer) {}

    private record DeleteAt(String path, @Nullable Long offset) {
        static DeleteAt of(Delete delete) {
            return new DeleteAt(delete.file().location(), delete.file().contentOffset());
        }
    }

    private record MaskOf(String dataFile) {}

    /** @param applied the delete files that it was made of */
    private record Mask(Set<DeleteAt> applied, RoaringBitmap rows) implements ManifestCache.Sized {
        @Override
        public long heapBytes() {
            return HEAP_PER_ENTRY + 64L * applied.size() + rows.getLongSizeInBytes();
        }
    }

    /** What one delete file names: rows by their data files, or keys. */
    private record Named(Map<String, RoaringBitmap> rows, Set<List<@Nullable Object>> keys, long heapBytes)
            implements ManifestCache.Sized {}

    public RoaringBitmap of(DataFile file) {
        DeleteIndex index = cache.get(
                new IndexOf(attached.metadata()),
                DeleteIndex.class,
                any -> true,
                none -> new DeleteIndex(
                        io,
                        layout::resolve,
                        attached.id(),
                        ManifestListPointer.parse(attached.metadata()).orElseThrow()));
        DeleteIndex.Target target = index.targetAt(file.path());
        List<Delete> deletes = index.deletesOf(target);
        if (deletes.isEmpty()) {
            return new RoaringBitmap();
        }
        if (file.rows() > Integer.MAX_VALUE) {
            throw new StoreException(
                    "expected fewer than 2^31 rows in a file with deletes; found more in " + file.path());
        }
        Set<DeleteAt> wanted = deletes.stream().map(DeleteAt::of).collect(Collectors.toSet());
        Mask known = cache.find(new MaskOf(file.path()), Mask.class);
        Mask start =
                known != null && wanted.containsAll(known.applied()) ? known : new Mask(Set.of(), new RoaringBitmap());
        if (start.applied().size() == wanted.size()) {
            return start.rows();
        }
        // It is made outside the cache's lock, since it needs other entries.
        RoaringBitmap rows = start.rows().clone();
        deletes.stream()
                .filter(delete -> !start.applied().contains(DeleteAt.of(delete)))
                .collect(Collectors.groupingBy(Delete::keys))
                .forEach((keys, alike) -> {
                    if (keys.isEmpty()) {
                        alike.forEach(delete ->
                                rows.or(namedBy(delete).rows().getOrDefault(target.listed(), new RoaringBitmap())));
                    } else {
                        addMatches(file, keys, alike, rows);
                    }
                });
        return cache.get(
                        new MaskOf(file.path()),
                        Mask.class,
                        other -> other.applied().equals(wanted),
                        other -> new Mask(wanted, rows))
                .rows();
    }

    private void addMatches(DataFile file, List<FileField> fields, List<Delete> deletes, RoaringBitmap rows) {
        Set<List<@Nullable Object>> keys = new HashSet<>();
        deletes.forEach(delete -> keys.addAll(namedBy(delete).keys()));
        read(file, fields, row -> {
            if (keys.contains(row.values())) {
                rows.add((int) row.position());
            }
        });
    }

    private Named namedBy(Delete delete) {
        return cache.get(DeleteAt.of(delete), Named.class, any -> true, none -> load(delete));
    }

    private Named load(Delete delete) {
        DeleteFile listed = delete.file();
        DataFile file = new DataFile(
                layout.resolve(listed.location()), listed.recordCount(), listed.fileSizeInBytes(), Map.of());
        Map<String, RoaringBitmap> rows = new HashMap<>();
        Set<List<@Nullable Object>> keys = new HashSet<>();
        try {
            if (listed.format() == FileFormat.PUFFIN) {
                rows.put(listed.referencedDataFile(), vectorOf(listed, file.path()));
            } else if (delete.keys().isEmpty()) {
                readWhole(
                        file,
                        PositionDeletes.FIELDS,
                        row -> rows.computeIfAbsent(
                                        (String) Objects.requireNonNull(row.get(0)), path -> new RoaringBitmap())
                                .add(Math.toIntExact((Long) Objects.requireNonNull(row.get(1)))));
            } else {
                readWhole(file, delete.keys(), row -> keys.add(row.values()));
            }
        } catch (IOException | RuntimeException e) {
            throw MissingDataException.unlessOutOfReach("could not read the delete file " + file.path(), e);
        }
        return new Named(
                rows,
                keys,
                keys.stream().mapToLong(HeapSize::ofRow).sum()
                        + rows.values().stream()
                                .mapToLong(some -> HEAP_PER_ENTRY + some.getLongSizeInBytes())
                                .sum());
    }

    /** Iceberg compares it with its checksum and its count. */
    private RoaringBitmap vectorOf(DeleteFile listed, String path) throws IOException {
        try (SeekableInputStream in = io.newInputFile(path).newStream()) {
            in.seek(listed.contentOffset());
            RoaringBitmap rows = new RoaringBitmap();
            PositionDeleteIndex.deserialize(
                            in.readNBytes((int) Math.min(MAX_VECTOR_BYTES, listed.contentSizeInBytes())), listed)
                    .forEach(row -> rows.add(Math.toIntExact(row)));
            return rows;
        }
    }

    /** A field that is missing would read as null, and rows beyond the manifest's count would not be read. */
    private void readWhole(DataFile file, List<FileField> fields, Consumer<Row> each) throws IOException {
        MendedFooter footer =
                files.ioFor(attached, fields).newInputFile(file.path()).footer();
        if (footer.rows() != file.rows() || !fields.stream().map(FileField::id).allMatch(footer.fieldIds()::contains)) {
            throw new IOException("it has other rows or fields than its manifest says");
        }
        read(file, fields, each);
    }

    private void read(DataFile file, List<FileField> fields, Consumer<Row> each) {
        List<FileField> all = FileField.withOrigin(fields);
        try (RowReader rows =
                ParquetReader.open(files.ioFor(attached, all), file, all).rows()) {
            for (Row row = rows.next(); row != null; row = rows.next()) {
                each.accept(row);
            }
        }
    }
}
