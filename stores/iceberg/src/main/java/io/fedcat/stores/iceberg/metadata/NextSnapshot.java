package io.fedcat.stores.iceberg.metadata;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.parquet.bounded.BoundedAvroIO;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * Writes one snapshot with Iceberg's own operations. What Iceberg takes for a commit only changes this object; the real
 * one is the fold that the caller sends to the catalog.
 */
public final class NextSnapshot implements TableOperations {
    /** Marks the tables that fedcat wrote. */
    public static final String OWNER_PROPERTY = "fedcat.table";

    public static final int FORMAT_VERSION = 2;
    /** Of the codecs that Iceberg offers, only this has checksums. A changed range would make queries skip a file. */
    public static final String MANIFEST_CODEC = "snappy";

    /**
     * A merge or a compaction replaces a manifest, and then every engine's next query waits while the new one is decoded. This size,
     * an eighth of Iceberg's default, is about 8,000 files.
     */
    private static final String MANIFEST_TARGET_BYTES = Integer.toString(1 << 20);

    private static final Pattern SALVAGE = Pattern.compile("\\.salvage-\\d+");

    private final FileIO io;
    private final Layout layout;
    private final long token;
    private final long schemaId;
    private String salvage;
    private TableMetadata current;
    private boolean closed;
    private final Optional<String> deadEnd;

    public NextSnapshot(
            FileIO io, Layout layout, String owner, long token, Projection columns, @Nullable StoredSnapshot base) {
        this.io = io;
        this.layout = layout;
        this.token = token;
        this.schemaId = columns.schemaId();
        Optional<String> earlier = Optional.ofNullable(base).flatMap(stored -> DeadEnd.listOf(stored.table()));
        this.closed = earlier.isPresent();
        this.deadEnd = earlier.filter(layout::isOwn);
        this.salvage =
                base == null ? "" : lastSalvageIn(String.valueOf(base.table().metadataFileLocation()));
        TableMetadata.Builder table = base == null ? TableMetadata.buildFromEmpty(FORMAT_VERSION) : from(base);
        Schema schema = Schemas.of(columns);
        if (base == null || !base.table().location().equals(layout.home())) {
            table.setLocation(layout.home()).assignUUID();
        }
        this.current = table.setCurrentSchema(schema, schema.highestFieldId())
                .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
                .setDefaultSortOrder(SortOrder.unsorted())
                // Iceberg's own tools must delete nothing, as they do not know what cuts are pinned.
                .setProperties(Map.of(OWNER_PROPERTY, owner, TableProperties.GC_ENABLED, "false"))
                .setProperties(Map.of(TableProperties.MANIFEST_COMPRESSION, MANIFEST_CODEC))
                .setProperties(Map.of(TableProperties.MANIFEST_TARGET_SIZE_BYTES, MANIFEST_TARGET_BYTES))
                .build();
    }

    /**
     * The part of a metadata file's name that only a salvage changes, and that is empty before the first. Every other fold keeps all
     * rows, so a front can tell from two cuts whether the earlier snapshot still has the right ones.
     */
    public static String lastSalvageIn(String metadata) {
        Matcher part = SALVAGE.matcher(Layout.nameOf(metadata));
        return part.find() ? part.group() : "";
    }

    /** The same files, with or without a {@link DeadEnd}. Every other snapshot is as its base was. */
    public Snapshot closed(boolean toPlainReaders) {
        closed = toPlainReaders;
        return save(table().newFastAppend());
    }

    public NextSnapshot asSalvage() {
        salvage = ".salvage-" + token;
        return this;
    }

    /** @param schemas those that the files were written under, which {@link Ranges} will need */
    public Snapshot adding(List<DataFile> files, List<Schema> schemas) {
        TableMetadata.Builder table = TableMetadata.buildFrom(current);
        schemas.forEach(table::addSchema);
        current = table.build();
        AppendFiles append = table().newAppend();
        files.forEach(file -> append.appendFile(inThisTable(file)));
        return save(append);
    }

    public Snapshot replacing(List<DataFile> files, DataFile replacement) {
        return replacing(files, List.of(replacement));
    }

    public Snapshot replacing(List<DataFile> files, List<DataFile> replacements) {
        RewriteFiles rewrite = table().newRewrite()
                .validateFromSnapshot(current.currentSnapshot().snapshotId());
        replacements.forEach(file -> rewrite.addFile(inThisTable(file)));
        files.forEach(rewrite::deleteFile);
        return save(rewrite);
    }

    /** @param droppedRows how many dead rows have been dropped in all, with these */
    public Snapshot dropping(List<DataFile> files, List<DataFile> replacements, long droppedRows) {
        current = TableMetadata.buildFrom(current)
                .setProperties(Map.of(StoredSnapshot.DROPPED_ROWS, Long.toString(droppedRows)))
                .build();
        return replacing(files, replacements);
    }

    public Snapshot scrubbed(long droppedRows) {
        current = TableMetadata.buildFrom(current)
                .setProperties(Map.of(
                        StoredSnapshot.SCRUBBED_ROWS,
                        Long.toString(droppedRows),
                        StoredSnapshot.SCRUBBED_AT,
                        Long.toString(token)))
                .build();
        return save(table().rewriteManifests()
                .rewriteIf(manifest -> manifest.hasDeletedFiles() || !layout.isOwn(layout.resolve(manifest.path())))
                .clusterBy(file -> 0));
    }

    private static TableMetadata.Builder from(StoredSnapshot base) {
        return TableMetadata.buildFrom(withoutTimes(base.table()))
                .setBranchSnapshot(base.snapshot().snapshotId(), SnapshotRef.MAIN_BRANCH);
    }

    /**
     * Iceberg refuses an update that is a minute older than the table's logs, so one fold under a fast clock would stop all later
     * ones. The catalog keeps the history, and nothing reads these times.
     */
    private static TableMetadata withoutTimes(TableMetadata table) {
        ObjectNode json = JsonUtil.parse(TableMetadataParser.toJson(table), node -> (ObjectNode) node);
        json.remove(List.of("snapshot-log", "metadata-log"));
        json.put("last-updated-ms", 0);
        json.path("snapshots").forEach(snapshot -> ((ObjectNode) snapshot).put("timestamp-ms", 0));
        // Without a path, the base does not enter the new metadata's log either.
        return TableMetadataParser.fromJson(json.toString());
    }

    private Table table() {
        return new BaseTable(this, layout.home(), report -> {});
    }

    /** A copy without what the file inherited from the manifest that listed it. */
    private DataFile inThisTable(DataFile file) {
        Metrics metrics = new Metrics(
                file.recordCount(),
                null,
                file.valueCounts(),
                file.nullValueCounts(),
                null,
                file.lowerBounds(),
                file.upperBounds());
        return DataFiles.builder(current.spec())
                .withPath(file.location())
                .withFormat(file.format())
                .withFileSizeInBytes(file.fileSizeInBytes())
                .withMetrics(metrics)
                .build();
    }

    private Snapshot save(SnapshotUpdate<?> update) {
        // Only the collector deletes.
        update.deleteWith(unused -> {});
        // On the threads that Iceberg shares among all tables, a few stores that hang would stop every fold.
        ExecutorService own = Executors.newSingleThreadExecutor(task -> {
            Thread thread = new Thread(task, "iceberg-commit");
            thread.setDaemon(true);
            return thread;
        });
        try {
            update.scanManifestsWith(own);
            update.writeManifestsWith(own, 1);
            update.commit();
        } finally {
            own.shutdown();
        }
        long id = current.currentSnapshot().snapshotId();
        // The catalog keeps the history. Without this, each metadata file would be larger than the last.
        TableMetadata alone = TableMetadata.buildFrom(current)
                .removeSnapshots(current.snapshots().stream()
                        .filter(old -> old.snapshotId() != id)
                        .toList())
                .build();
        TableMetadata condensed = FormerTypes.condensedIn(alone);
        boolean hasDeadEnd = closed
                && (deadEnd.isPresent()
                        || !alone.currentSnapshot().allManifests(io()).isEmpty());
        String path = StoredSnapshot.write(
                io,
                hasDeadEnd
                        ? DeadEnd.addTo(
                                condensed,
                                deadEnd.orElseGet(() -> DeadEnd.writeList(io, layout, token, alone.currentSnapshot())))
                        : condensed,
                suffix -> layout.newMetadataFile(token, salvage + (hasDeadEnd ? DeadEnd.MARK : "") + suffix));
        return new Snapshot(id, layout.relative(path), schemaId);
    }

    @Override
    public TableMetadata current() {
        return current;
    }

    @Override
    public TableMetadata refresh() {
        return current;
    }

    @Override
    public void commit(TableMetadata base, TableMetadata next) {
        current = next;
    }

    /** Iceberg's operations read only manifests and their lists. */
    @Override
    public FileIO io() {
        return BoundedAvroIO.forStreaming(io);
    }

    @Override
    public String metadataFileLocation(String name) {
        return layout.newMetadataFile(token, name.substring(name.lastIndexOf('.')));
    }

    @Override
    public LocationProvider locationProvider() {
        return LocationProviders.locationsFor(layout.home(), Map.of());
    }
}
