package io.fedcat.stores.iceberg;

import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.FileBytes;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.iceberg.parquet.CheckedFile;
import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.iceberg.parquet.ParquetReader;
import io.fedcat.stores.iceberg.parquet.ParquetWriter;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;
import org.jspecify.annotations.Nullable;

/**
 * A file store that is an Iceberg table. A hand-off writes a manifest that belongs to no snapshot, so movers have
 * nothing to race for. A fold appends such manifests' files to the table, and any Iceberg reader can read the result.
 */
final class IcebergStore implements FileStore {
    /** They are read in parallel, and held in memory until their files have been taken. */
    private static final int MANIFESTS_AT_ONCE = 8;

    private final Tenancy tenancy;
    private final SupportsPrefixOperations io;
    private final Layout layout;

    IcebergStore(Tenancy tenancy, SupportsPrefixOperations io) {
        this.tenancy = tenancy;
        this.io = io;
        this.layout = new Layout(tenancy);
    }

    @Override
    public Optional<Manifest> write(long token, Projection columns, RowReader rows) {
        List<DataFile> files = writer(token, columns).write(rows);
        return files.isEmpty() ? Optional.empty() : Optional.of(writeManifest(token, columns, files));
    }

    Manifest writeManifest(long token, Projection columns, List<DataFile> files) {
        PartitionSpec spec = PartitionSpec.builderFor(Schemas.of(columns)).build();
        long rows = files.stream().mapToLong(DataFile::recordCount).sum();
        OutputFile file = io.newOutputFile(layout.newManifest(token, rows));
        Map<String, String> codec = Map.of(TableProperties.AVRO_COMPRESSION, NextSnapshot.MANIFEST_CODEC);
        try (ManifestWriter<DataFile> manifest =
                ManifestFiles.write(NextSnapshot.FORMAT_VERSION, spec, file, null, codec)) {
            files.forEach(manifest::add);
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not write " + file.location(), e);
        }
        return new Manifest(Layout.nameOf(file.location()), rows, columns.schemaId());
    }

    @Override
    public Stream<io.fedcat.stores.DataFile> list(FileBounds bounds, Projection columns) {
        List<Supplier<List<io.fedcat.stores.DataFile>>> manifests = new ArrayList<>();
        if (bounds.snapshot() != null) {
            StoredSnapshot stored = load(bounds.snapshot());
            Ranges ranges = new Ranges(columns, stored.table().schemas());
            stored.listings().forEach(listing -> manifests.add(() -> describe(listing, ranges)));
        }
        loose(bounds)
                .forEach(listing ->
                        manifests.add(() -> describe(listing, new Ranges(columns, List.of(listing.schema())))));
        return IntStream.iterate(0, first -> first < manifests.size(), first -> first + MANIFESTS_AT_ONCE)
                .mapToObj(first -> manifests.subList(first, Math.min(first + MANIFESTS_AT_ONCE, manifests.size())))
                .flatMap(some -> some.parallelStream().map(Supplier::get).toList().stream())
                .flatMap(List::stream);
    }

    @Override
    public RowReader read(io.fedcat.stores.DataFile file, Projection columns) {
        return new ParquetReader(io, file, columns);
    }

    @Override
    public FileBytes open(io.fedcat.stores.DataFile file) {
        return CheckedFile.open(io.newInputFile(file.path()));
    }

    @Override
    public void check(io.fedcat.stores.DataFile file, Projection columns) {
        CheckedFile.check(io.newInputFile(file.path()), FileField.of(columns).subList(0, columns.size()));
    }

    @Override
    public Snapshot fold(long token, Projection columns, FileBounds bounds) {
        List<DataFile> files = loose(bounds)
                .flatMap(listing -> listing.files(DataFile::copy).stream())
                .toList();
        List<Schema> schemas = loose(bounds).map(Listing::schema).toList();
        StoredSnapshot base = bounds.snapshot() == null ? null : load(bounds.snapshot());
        return attempt("fold", () -> next(token, columns, base).adding(files, schemas));
    }

    @Override
    public Optional<Snapshot> compact(long token, Projection columns, Snapshot base, long targetBytes) {
        StoredSnapshot stored = load(base);
        // Attached files stay as they are: they may have fields that are not mapped, and a partitioning worth keeping.
        Stream<DataFile> own = stored.listings().stream()
                .flatMap(listing -> listing.bareFiles(DataFile::copyWithoutStats).stream())
                .filter(file -> layout.isOwn(file.location()));
        List<DataFile> small = SmallFiles.choose(own, targetBytes);
        if (small.isEmpty()) {
            return Optional.empty();
        }
        DataFile merged = writer(token, columns).merge(small);
        return Optional.of(attempt("compact", () -> next(token, columns, stored).replacing(small, merged)));
    }

    @Override
    public long collect(Retention retention) {
        List<Retention.Store> retained = tenancy.retainedBy(retention);
        return retained.isEmpty()
                ? 0
                : attempt("collect in", () -> new Orphans(io, layout).delete(retention::hasEnded, retained));
    }

    @Override
    public long vacate(Retention.Departed source) {
        return attempt("vacate", () -> new Orphans(io, layout).delete(token -> token <= source.lastToken(), List.of()));
    }

    @Override
    public void close() {
        io.close();
    }

    private List<io.fedcat.stores.DataFile> describe(Listing listing, Ranges ranges) {
        Function<DataFile, io.fedcat.stores.DataFile> describe = file -> new io.fedcat.stores.DataFile(
                layout.resolve(file.location()), file.recordCount(), file.fileSizeInBytes(), ranges.of(file));
        return ranges.isEmpty() ? listing.bareFiles(describe) : listing.files(describe);
    }

    private StoredSnapshot load(Snapshot pointer) {
        return StoredSnapshot.load(io, layout.resolve(pointer.metadata()), pointer.id());
    }

    private Stream<Listing> loose(FileBounds bounds) {
        return bounds.manifests().stream()
                .map(manifest -> Listing.loose(io, layout.resolveManifest(manifest.path()), manifest.rows()));
    }

    private NextSnapshot next(long token, Projection columns, @Nullable StoredSnapshot base) {
        if (base != null) {
            // Iceberg would carry a damaged list of manifests into the new snapshot, as a shorter one.
            base.listings();
        }
        return new NextSnapshot(io, layout, tenancy.table().toString(), token, columns, base);
    }

    private ParquetWriter writer(long token, Projection columns) {
        return new ParquetWriter(io, FileField.of(columns), () -> layout.newDataFile(token));
    }

    private <T> T attempt(String verb, Supplier<T> work) {
        try {
            return work.get();
        } catch (StoreException e) {
            throw e;
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not " + verb + " " + layout.home(), e);
        }
    }
}
