package io.fedcat.stores.iceberg.attached;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.iceberg.metadata.ManifestCache;
import io.fedcat.stores.parquet.AttachedFile;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.IcebergTypes;
import io.fedcat.stores.parquet.bounded.BoundedAvroIO;
import io.fedcat.stores.parquet.bounded.SelfContainedReader;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.io.FileIO;

/** Says which delete files of an attached snapshot apply to a data file, by the rules of Iceberg's specification. */
final class DeleteIndex implements ManifestCache.Sized {
    /** Every reader keeps these rows in its heap. */
    private static final long MAX_EQUALITY_ROWS = 1_000_000;

    private static final int HEAP_PER_FILE = 1000;
    private static final int MOST_DIGITS = 38;

    private static final List<String> COLUMNS = List.of(
            "content",
            "file_path",
            "file_format",
            "partition",
            "record_count",
            "file_size_in_bytes",
            "referenced_data_file",
            "content_offset",
            "content_size_in_bytes");

    /**
     * @param keys the fields by which it names rows, each in its widest type. It has none if it names their positions.
     */
    record Delete(DeleteFile file, OwnersPartition partition, List<FileField> keys) {}

    /** @param listed its path as the manifest spells it, and so as delete files do */
    record Target(String listed, long sequenceNumber, OwnersPartition partition) {}

    private final FileIO io;
    private final UnaryOperator<String> resolve;
    private final Map<String, Target> targets = new HashMap<>();
    private final Map<String, List<Delete>> byDataFile = new HashMap<>();
    private final Map<OwnersPartition, List<Delete>> byPartition = new HashMap<>();
    private boolean knowsAllPartitions = true;
    private long deleteFiles;
    private long equalityRows;

    DeleteIndex(FileIO io, UnaryOperator<String> resolve, long snapshotId, ManifestListPointer pointer) {
        this.io = io;
        this.resolve = resolve;
        for (Listing listing : AttachedSnapshot.fromManifestList(io, snapshotId, pointer)) {
            PartitionSpec spec = specOf(listing.manifest());
            for (Target target : new Listing(io, listing.manifest(), Map.of(spec.specId(), spec))
                    .bareFiles(file ->
                            new Target(file.location(), sequenceNumberOf(file), OwnersPartition.of(file, spec)))) {
                if (targets.put(resolve.apply(target.listed()), target) != null) {
                    throw new StoreException(
                            "expected a snapshot with delete files to list each file once; found %s again"
                                    .formatted(target.listed()));
                }
            }
        }
        Listing.deleteManifests(io, AttachedSnapshot.at(snapshotId, pointer)).forEach(this::add);
        if (equalityRows > 0) {
            targets.values().stream().filter(this::isInDoubt).forEach(this::requireNoDoubtfulEquality);
        }
    }

    private boolean isInDoubt(Target target) {
        return !knowsAllPartitions || !target.partition().isKnown();
    }

    /** A position delete names its data files, so it does no harm in another partition. */
    private void requireNoDoubtfulEquality(Target target) {
        for (Delete delete : deletesOf(target)) {
            if (!delete.keys().isEmpty()
                    && !delete.partition().equals(OwnersPartition.NONE)
                    && !(delete.partition().isKnown() && target.partition().isKnown())) {
                throw new StoreException(
                        ("expected to know whether the equality deletes in %s apply to %s; found that the manifests have lost a partition's"
                                        + " value, since its column was dropped. Have the owner compact the table")
                                .formatted(delete.file().location(), target.listed()));
            }
        }
    }

    Target targetAt(String path) {
        return Objects.requireNonNull(targets.get(path), path);
    }

    List<Delete> deletesOf(Target target) {
        List<Delete> near = new ArrayList<>(byDataFile.getOrDefault(target.listed(), List.of()));
        Stream<OwnersPartition> own = isInDoubt(target)
                ? byPartition.keySet().stream().filter(target.partition()::mayBe)
                : Stream.of(target.partition());
        Stream.concat(own, Stream.of(OwnersPartition.NONE))
                .distinct()
                .forEach(partition -> near.addAll(byPartition.getOrDefault(partition, List.of())));
        // Rows of a delete's own commit can be named only by their positions.
        near.removeIf(delete -> sequenceNumberOf(delete.file())
                < target.sequenceNumber() + (delete.keys().isEmpty() ? 0 : 1));
        if (near.stream().anyMatch(delete -> delete.file().format() == FileFormat.PUFFIN)) {
            near.removeIf(delete -> delete.keys().isEmpty() && delete.file().format() != FileFormat.PUFFIN);
        }
        return near;
    }

    @Override
    public long heapBytes() {
        return HEAP_PER_FILE * (targets.size() + deleteFiles);
    }

    private void add(ManifestFile manifest) {
        PartitionSpec spec = specOf(manifest);
        try (ManifestReader<DeleteFile> files = ManifestFiles.readDeleteManifest(
                        manifest, BoundedAvroIO.forKeeping(io), Map.of(spec.specId(), spec))
                .select(COLUMNS)) {
            Map<String, List<Integer>> keys = equalityIdsIn(manifest);
            files.forEach(file -> add(file.copyWithoutStats(), spec, keys.getOrDefault(file.location(), List.of())));
        } catch (StoreException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            throw MissingDataException.unlessOutOfReach("could not read " + manifest.path(), e);
        }
    }

    private void add(DeleteFile file, PartitionSpec spec, List<Integer> keys) {
        if (file.format() != FileFormat.PARQUET && file.format() != FileFormat.PUFFIN) {
            throw new StoreException("expected delete files in Parquet, or deletion vectors; found " + file.location());
        }
        boolean byEquality = file.content() == FileContent.EQUALITY_DELETES;
        if (byEquality && keys.isEmpty()) {
            throw new StoreException(
                    "expected an equality delete file to name its fields; found none for " + file.location());
        }
        equalityRows += byEquality ? file.recordCount() : 0;
        if (equalityRows > MAX_EQUALITY_ROWS) {
            throw new StoreException(
                    "expected at most %d rows in equality delete files; found more. Have the owner compact the table"
                            .formatted(MAX_EQUALITY_ROWS));
        }
        Delete delete = new Delete(
                file,
                OwnersPartition.of(file, spec),
                byEquality
                        ? keys.stream()
                                .map(id -> keyOf(id, spec.schema(), file))
                                .toList()
                        : List.of());
        deleteFiles++;
        if (!byEquality && file.referencedDataFile() != null) {
            byDataFile
                    .computeIfAbsent(file.referencedDataFile(), path -> new ArrayList<>())
                    .add(delete);
        } else {
            knowsAllPartitions &= delete.partition().isKnown();
            byPartition
                    .computeIfAbsent(delete.partition(), partition -> new ArrayList<>())
                    .add(delete);
        }
    }

    /** By the delete files' paths. PyIceberg 0.11's manifests have them as longs, on which Iceberg's own reader fails. */
    private Map<String, List<Integer>> equalityIdsIn(ManifestFile manifest) throws IOException {
        Map<String, List<Integer>> found = new HashMap<>();
        try (InputStream in =
                        BoundedAvroIO.forKeeping(io).newInputFile(manifest).newStream();
                DataFileStream<GenericRecord> entries = new DataFileStream<>(in, new SelfContainedReader<>())) {
            for (GenericRecord entry : entries) {
                GenericRecord file = (GenericRecord) entry.get("data_file");
                if (file.hasField("equality_ids") && file.get("equality_ids") instanceof List<?> ids) {
                    found.put(
                            file.get("file_path").toString(),
                            ids.stream()
                                    .map(id -> Math.toIntExact(((Number) id).longValue()))
                                    .toList());
                }
            }
        }
        return found;
    }

    /** A data file may be older or younger than a widening of the field. */
    private FileField keyOf(int id, Schema schema, DeleteFile file) {
        ColumnType type = Optional.ofNullable(schema.asStruct().field(id))
                .flatMap(field -> IcebergTypes.toColumnType(field.type()))
                .or(() -> schema.findField(id) == null ? storedTypeOf(id, file) : Optional.empty())
                .filter(ScalarType.class::isInstance)
                .orElseThrow(() -> new StoreException(
                        "expected equality delete files to go by scalar columns; found the field %d in %s"
                                .formatted(id, file.location())));
        ColumnType widest = Stream.<ColumnType>of(
                        ColumnType.of(ColumnType.Kind.LONG),
                        ColumnType.of(ColumnType.Kind.DOUBLE),
                        ColumnType.decimal(MOST_DIGITS, type.scale()))
                .filter(type::widensTo)
                .findAny()
                .orElse(type);
        return new FileField(id, "key_" + id, widest);
    }

    /** For a column that was dropped before the manifest was written. */
    private Optional<ColumnType> storedTypeOf(int id, DeleteFile file) {
        return new AttachedFile(io.newInputFile(resolve.apply(file.location())), Map.of(), List.of())
                .footer()
                .scalarTypeOf(id);
    }

    /** The table's own metadata may be gone, but each manifest has its spec. */
    private PartitionSpec specOf(ManifestFile manifest) {
        try {
            Map<String, String> header = BoundedAvroIO.headerOf(io.newInputFile(manifest));
            return PartitionSpecParser.fromJson(
                    SchemaParser.fromJson(header.get("schema")),
                    "{\"spec-id\":%s,\"fields\":%s}"
                            .formatted(manifest.partitionSpecId(), header.get("partition-spec")));
        } catch (IOException | RuntimeException e) {
            throw MissingDataException.unlessOutOfReach(
                    "could not read the schema and the partition spec of " + manifest.path(), e);
        }
    }

    private static long sequenceNumberOf(ContentFile<?> file) {
        return Objects.requireNonNull(file.dataSequenceNumber(), file.location());
    }
}
