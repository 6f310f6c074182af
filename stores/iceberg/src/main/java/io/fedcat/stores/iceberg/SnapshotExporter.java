package io.fedcat.stores.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.cache.CachedFile;
import io.fedcat.stores.cache.Cover;
import io.fedcat.stores.cache.TableCache;
import io.fedcat.stores.error.NotExportableException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.iceberg.MisreadValueFinder.Misread;
import io.fedcat.stores.iceberg.parquet.Copy;
import io.fedcat.stores.iceberg.parquet.Copy.Stored;
import io.fedcat.stores.iceberg.parquet.FileField;
import io.fedcat.stores.iceberg.parquet.ListedBounds;
import io.fedcat.stores.row.Projection;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.Types.BinaryType;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Presents a whole table of a cut as an ordinary Iceberg table with one snapshot. The snapshot lists the manifests of every
 * file store, or {@linkplain ServedManifest copies} of them, and one new manifest with the cached files that hold the rows of the logs and row stores.
 *
 * <p>The new manifests, the manifest list and the metadata file are written among the {@linkplain TableCache cache's} files. So
 * the table's collector deletes them by the cache's rule, even if this process has died: once the horizon has passed every cut
 * that may have been given them.
 *
 * <p>An exporter serves one table, and one thread at a time.
 */
public final class SnapshotExporter {
    /**
     * How long after an export began it may still be given to a new cut of the unchanged table. The collector's grace covers
     * this time and the cache's own lease.
     */
    private static final Duration REUSABLE_FOR = Duration.ofSeconds(10);

    /**
     * A request does not say which engine sent it. But Flink alone takes a table's properties for options of its scan. This one
     * must be a number, so with a message in its place Flink fails as it plans a query, and shows the message.
     */
    private static final String FLINK_OPTION = "split-lookback";

    /**
     * Trino alone parses this property when it only reads, so a message in its place stops Trino as the other stops Flink. Trino 483
     * compares floats by their bits in a short IN list, into which it also turns the other side of a join.
     */
    private static final String TRINO_OPTION = TableProperties.WRITE_TARGET_FILE_SIZE_BYTES;

    /**
     * With the value "allow", this header lets Trino read a table in which a float is -0.0. It is off because Trino then loses such rows
     * in IN lists and joins. Turn it on if no query puts a float column in either. See journal/trino-lost-a-float-that-was-negative-zero.md.
     */
    public static final String NEGATIVE_ZERO_HEADER = "fedcat-negative-zero";

    /** An engine's own error says only that it could not decompress a page, so this property says why. */
    private static final String MISFIT_PROPERTY = "fedcat.misfit";

    private record Last(
            long changedAt,
            long beganAtNanos,
            Set<CachedFile> fitting,
            List<ExportedManifest> copies,
            TableMetadata metadata) {}

    private final Stores stores;
    private final boolean forPolars;
    private final MisreadValueFinder cachedValues = new MisreadValueFinder();
    private final Map<IcebergStore, ExportedSource> sources = new HashMap<>();
    private final Copies fileCopies = new Copies(4, Duration.ZERO);

    /** A manifest is read whole to check it, and every table with attached history has such copies. */
    private final Copies manifestCopies = new Copies(1, Duration.ofSeconds(1));

    private @Nullable Last last;

    public SnapshotExporter(Stores stores) {
        this(stores, false);
    }

    /** @param forPolars only for a table that {@link #differsForPolars} */
    public SnapshotExporter(Stores stores, boolean forPolars) {
        this.stores = stores;
        this.forPolars = forPolars;
    }

    /**
     * Whether a caller that may be Polars needs snapshots of its own. They list copies of the files that have a time under its column's
     * name, for which no other engine should have to wait. See {@link FileField#isStoredUnderAnotherName}.
     */
    public static boolean differsForPolars(Table table) {
        return table.schema().columns().stream()
                .anyMatch(column -> column.type().kind() == ColumnType.Kind.TIME);
    }

    /**
     * Writes the snapshot, whose id is the version at which the table last changed. Rows that are not cached yet are rendered.
     * An unchanged table gets its last snapshot again, if that is recent and its files are still there.
     *
     * @throws NotExportableException if no Iceberg snapshot can show the table's rows correctly
     * @throws StoreException if a store cannot be read or written
     */
    public TableMetadata export(Table table) {
        long began = System.nanoTime();
        Source home = TableCache.homeOf(table)
                .orElseThrow(() -> new NotExportableException(
                        "expected %s to have a file store of its own, beside which to write its snapshots; found none. Attach a source of kind files"
                                .formatted(table.name())));
        IcebergStore store = open(table, home);
        Projection columns = Projection.all(table, home);
        // The fields that keep each row's origin follow the columns, and are no part of the table.
        Schema schema = new Schema(Schemas.of(columns).columns().subList(0, columns.size()));

        List<ExportedManifest> manifests = new ArrayList<>();
        List<ServedManifest> served = new ArrayList<>();
        List<Misread> misread = new ArrayList<>();
        for (ExportedSource.Export stored : exportFileStores(table, FileField.of(columns))) {
            manifests.addAll(stored.manifests());
            served.addAll(stored.served());
            misread.addAll(stored.misread());
        }
        List<ExportedManifest> copies = copiesOf(served, store, table.schema().id());
        manifests.addAll(copies);
        Cover cover = stores.cache(table).completeButForMisfits(table);
        List<CachedFile> fitting = new Cover(cover.pieces(), List.of()).files();
        if (last != null && last.copies().equals(copies) && isReusable(last, table, fitting, store)) {
            return last.metadata();
        }
        List<MisfitFile> misfits = writeMisfits(table, cover, home);
        List<CachedFile> cached = Stream.concat(
                        fitting.stream(), misfits.stream().map(MisfitFile::file))
                .toList();
        Map<String, Supplier<List<String>>> cachedFiles = new HashMap<>();
        cached.forEach(file -> cachedFiles.put(file.path(), () -> List.of(file.path())));
        misread.addAll(cachedValues.in(store.io(), cachedFiles, FileField.of(columns)));
        try {
            List<InMemoryOutputFile> files = new ArrayList<>();
            if (!cached.isEmpty()) {
                manifests.add(writeManifest(newFile(store, table, ".avro", files), table, columns, schema, cached));
            }
            manifests.add(writeEmptyDeletes(newFile(store, table, ".deletes.avro", files), table));
            OutputFile list = newFile(store, table, ".list.avro", files);
            ExportedManifest.writeList(list, table.changedAt(), manifests);
            String file = store.icebergCache().newFile(table.changedAt(), ".metadata.json");
            TableMetadata metadata = metadata(
                    store, table, schema, snapshot(table, list, manifests), properties(table, misread, misfits), file);
            for (TableMetadata each : Stream.of(metadata, allowingNegativeZero(metadata))
                    .distinct()
                    .toList()) {
                InMemoryOutputFile json = new InMemoryOutputFile(each.metadataFileLocation());
                write(json, TableMetadataParser.toJson(each).getBytes(UTF_8));
                files.add(json);
            }
            // Nobody knows their names yet, so they may become durable in any order, and a caller waits for only one
            // round trip.
            files.parallelStream()
                    .forEach(each -> write(store.io().newOutputFile(each.location()), each.toByteArray()));
            last = new Last(table.changedAt(), began, Set.copyOf(fitting), copies, metadata);
            return metadata;
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException(
                    "could not write a snapshot of %s in %s"
                            .formatted(table.name(), store.layout().home()),
                    e);
        }
    }

    /** The same snapshot for a caller who has sent {@link #NEGATIVE_ZERO_HEADER}. Where that differs, it has a file of its own. */
    public static TableMetadata allowingNegativeZero(TableMetadata exported) {
        if (!exported.properties().containsKey(TRINO_OPTION)) {
            return exported;
        }
        // Parsed and not built, since a builder would stamp each result with another time.
        ObjectNode json = JsonUtil.parse(TableMetadataParser.toJson(exported), node -> (ObjectNode) node);
        ((ObjectNode) json.get("properties")).remove(TRINO_OPTION);
        return TableMetadataParser.fromJson(
                exported.metadataFileLocation().replaceFirst("\\.metadata\\.json$", ".negative-zero$0"), json);
    }

    private List<ExportedManifest> copiesOf(List<ServedManifest> served, IcebergStore store, long schemaId) {
        if (served.isEmpty()) {
            return List.of();
        }
        Map<String, Long> present = store.icebergCache().listRenumbered(schemaId);
        List<Copy> wanted = served.stream()
                .flatMap(manifest -> manifest.copies().values().stream())
                .toList();
        Map<UUID, Stored> files = fileCopies.of(wanted, present, store, schemaId);
        List<ManifestCopy> manifests =
                served.stream().map(manifest -> manifest.listing(files)).toList();
        Map<UUID, Stored> stored = manifestCopies.of(manifests, present, store, schemaId);
        return IntStream.range(0, served.size())
                .mapToObj(i -> served.get(i)
                        .at(Objects.requireNonNull(stored.get(manifests.get(i).digest()))))
                .toList();
    }

    /** Anyone may delete the cache, and with it the files of the last snapshot. */
    private static boolean isReusable(Last last, Table table, List<CachedFile> fitting, IcebergStore store) {
        return last.changedAt() == table.changedAt()
                && System.nanoTime() - last.beganAtNanos() < REUSABLE_FOR.toNanos()
                && last.fitting().equals(Set.copyOf(fitting))
                && store.cache()
                        .hasFile(Layout.nameOf(last.metadata().currentSnapshot().manifestListLocation()));
    }

    private List<MisfitFile> writeMisfits(Table table, Cover cover, Source home) {
        return cover.gaps().stream()
                .collect(groupingBy(Cover.Gap::source, mapping(Cover.Gap::range, toList())))
                .entrySet()
                .stream()
                .map(gaps -> MisfitFile.write(
                        stores, table, table.source(gaps.getKey()), gaps.getValue(), home, open(table, home)))
                .toList();
    }

    private List<ExportedSource.Export> exportFileStores(Table table, List<FileField> exported) {
        List<Source> fileStores = table.sources().stream()
                .filter(source -> source.kind() == SourceKind.FILES)
                .toList();
        sources.keySet()
                .retainAll(
                        fileStores.stream().map(source -> open(table, source)).toList());
        return fileStores.stream()
                .map(source -> sources.computeIfAbsent(
                                open(table, source), store -> new ExportedSource(store, forPolars))
                        .export(source.files(), Projection.all(table, source), exported))
                .toList();
    }

    private IcebergStore open(Table table, Source source) {
        if (stores.files(table, source) instanceof IcebergStore store) {
            return store;
        }
        throw new NotExportableException(
                "expected '%s' to be an Iceberg store; found another kind".formatted(source.name()));
    }

    /** Adds a file in memory to {@code files}, under the location that it will have in the store. */
    private static OutputFile newFile(IcebergStore store, Table table, String suffix, List<InMemoryOutputFile> files) {
        InMemoryOutputFile file = new InMemoryOutputFile(store.icebergCache().newFile(table.changedAt(), suffix));
        files.add(file);
        return file;
    }

    private static void write(OutputFile file, byte[] content) {
        try (OutputStream out = file.createOrOverwrite()) {
            out.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ExportedManifest writeManifest(
            OutputFile file, Table table, Projection columns, Schema schema, List<CachedFile> cached)
            throws IOException {
        ManifestWriter<DataFile> manifest = ManifestFiles.write(
                NextSnapshot.FORMAT_VERSION,
                PartitionSpec.builderFor(schema).build(),
                file,
                table.changedAt(),
                Map.of(TableProperties.AVRO_COMPRESSION, NextSnapshot.MANIFEST_CODEC));
        try (manifest) {
            List<FileField> fields = FileField.of(columns);
            cached.forEach(each -> manifest.add(describe(each, fields)));
        }
        long rows = cached.stream().mapToLong(CachedFile::rows).sum();
        return new ExportedManifest(manifest.toManifestFile(), cached.size(), rows);
    }

    /**
     * A scan of a table's changes takes a snapshot to have added only the manifests that carry its id, and would give just the cached
     * rows. It refuses a snapshot that has a manifest of deletes, while other scans pass over one that is empty.
     */
    private static ExportedManifest writeEmptyDeletes(OutputFile file, Table table) throws IOException {
        ManifestWriter<DeleteFile> manifest = ManifestFiles.writeDeleteManifest(
                NextSnapshot.FORMAT_VERSION, PartitionSpec.unpartitioned(), file, table.changedAt());
        manifest.close();
        return new ExportedManifest(manifest.toManifestFile(), 0, 0);
    }

    private static Map<String, String> properties(Table table, List<Misread> misread, List<MisfitFile> misfits) {
        Map<String, String> properties = new HashMap<>(
                Map.of(NextSnapshot.OWNER_PROPERTY, table.name().toString(), TableProperties.GC_ENABLED, "false"));
        if (!misfits.isEmpty()) {
            properties.put(
                    MISFIT_PROPERTY, String.valueOf(misfits.get(0).misfit().getMessage()));
        }
        if (!misread.isEmpty()) {
            properties.put(
                    FLINK_OPTION,
                    ("(fedcat refuses Flink, because %s. For a query that does not depend on such values, add the hint"
                                    + " OPTIONS('split-lookback'='10'). See docs/iceberg-rest.md)")
                            .formatted(misread.get(0).describe()));
        }
        misread.stream()
                .map(Misread::field)
                .filter(field -> field.type().kind() == ColumnType.Kind.FLOAT)
                .findFirst()
                .ifPresent(field -> properties.put(
                        TRINO_OPTION,
                        ("(fedcat refuses Trino, because the float '%s' has -0.0, which Trino loses in IN lists and joins."
                                        + " Widen the column to double. Or, if no query puts it in either, set"
                                        + " iceberg.rest-catalog.http-headers=%s:allow. See docs/iceberg-rest.md)")
                                .formatted(field.name(), NEGATIVE_ZERO_HEADER)));
        return properties;
    }

    /** The size must be exact. An engine that is told too small a size skips the rest of the file without an error. */
    private static DataFile describe(CachedFile file, List<FileField> fields) {
        Map<Integer, Long> values = new HashMap<>();
        Map<Integer, Long> nulls = new HashMap<>();
        Map<Integer, ByteBuffer> lower = new HashMap<>();
        Map<Integer, ByteBuffer> upper = new HashMap<>();
        file.metrics().forEach((field, metrics) -> {
            values.put(field, file.rows());
            nulls.put(field, metrics.nulls());
            if (metrics.lower() != null) {
                lower.put(field, metrics.lower());
            }
            if (metrics.upper() != null) {
                upper.put(field, metrics.upper());
            }
        });
        ListedBounds bounds = ListedBounds.of(lower, upper, fields);
        return DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(file.path())
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(file.bytes())
                .withMetrics(new Metrics(file.rows(), null, values, nulls, null, bounds.lower(), bounds.upper()))
                .build();
    }

    /** It is an overwrite with no parent, so that no streaming reader takes it for the rows added since another snapshot. */
    private static Snapshot snapshot(Table table, OutputFile list, List<ExportedManifest> manifests) {
        Map<String, String> summary = Map.of(
                "operation",
                DataOperations.OVERWRITE,
                SnapshotSummary.TOTAL_RECORDS_PROP,
                Long.toString(
                        manifests.stream().mapToLong(ExportedManifest::rows).sum()),
                SnapshotSummary.TOTAL_DATA_FILES_PROP,
                Long.toString(
                        manifests.stream().mapToLong(ExportedManifest::files).sum()),
                SnapshotSummary.TOTAL_DELETE_FILES_PROP,
                "0",
                SnapshotSummary.TOTAL_POS_DELETES_PROP,
                "0",
                SnapshotSummary.TOTAL_EQ_DELETES_PROP,
                "0");
        byte[] json = Json.write(Map.of(
                "snapshot-id", table.changedAt(),
                "timestamp-ms", System.currentTimeMillis(),
                "sequence-number", ExportedManifest.lastSequenceNumber(manifests),
                "schema-id", 0,
                "manifest-list", list.location(),
                "summary", summary));
        return SnapshotParser.fromJson(new String(json, UTF_8));
    }

    private static TableMetadata metadata(
            IcebergStore store,
            Table table,
            Schema schema,
            Snapshot snapshot,
            Map<String, String> properties,
            String file) {
        TableMetadata.Builder metadata = TableMetadata.buildFromEmpty(NextSnapshot.FORMAT_VERSION)
                .assignUUID(new UUID(table.catalogId().bits(), table.id()).toString())
                // An engine's removal of orphans deletes below this location without any commit, so nothing may be kept
                // there.
                .setLocation(store.layout().home() + "/read-only")
                .setCurrentSchema(schema, schema.highestFieldId())
                .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
                .setDefaultSortOrder(SortOrder.unsorted())
                .setProperties(properties)
                .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH);
        decimalsAsBytes(schema).ifPresent(metadata::addSchema);
        return TableMetadata.buildFrom(metadata.build())
                .discardChanges()
                .withMetadataLocation(file)
                .build();
    }

    /**
     * Polars 1.44 takes a manifest's negative bound of a decimal for a positive one, and a missing one for 0. It uses no bounds of a
     * field that has another type in any of the table's schemas. No snapshot has this schema.
     */
    private static Optional<Schema> decimalsAsBytes(Schema schema) {
        List<NestedField> fields = schema.columns().stream()
                .filter(field -> field.type().typeId() == TypeID.DECIMAL)
                .map(field -> NestedField.optional(
                        field.fieldId(),
                        field.name(),
                        BinaryType.get(),
                        "Keeps Polars from misreading this decimal's bounds"))
                .toList();
        return fields.isEmpty() ? Optional.empty() : Optional.of(new Schema(fields));
    }
}
