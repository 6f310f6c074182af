package io.fedcat.engines.rest.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fedcat.engines.rest.export.MisreadValueFinder.Misread;
import io.fedcat.model.codec.Json;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.stores.iceberg.IcebergStore;
import io.fedcat.stores.iceberg.metadata.NextSnapshot;
import io.fedcat.stores.parquet.FileField;
import io.fedcat.stores.parquet.MisreadValues;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.iceberg.DataOperations;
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
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.BinaryType;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.JsonUtil;

/** The table metadata of an exported snapshot, with the properties that stop an engine from misreading it. */
final class ExportedMetadata {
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

    /** PyIceberg parses this only when it reads a file by itself, which Polars does not have it do. It shows both ends of the text. */
    private static final String PYICEBERG_OPTION = TableProperties.DEFAULT_NAME_MAPPING;

    /** An engine's own error says only that it could not decompress a page, so this property says why. */
    private static final String MISFIT_PROPERTY = "fedcat.misfit";

    /**
     * With it, engines scan a file of many narrow rows on several threads, which took Trino from 3.0 s to 2.5 in single runs. It is off because
     * no other engine has been tested on such splits. Turn it on if Trino's scans of a table under 4 GB leave cores idle. See
     * journal/decisions/fewer-round-trips-in-the-front.md.
     */
    private static final boolean SMALL_SPLITS = Boolean.getBoolean("fedcat.front.small-splits");

    private static final int SPLITS = 32;
    private static final long SMALLEST_SPLIT = 4 << 20;

    private ExportedMetadata() {}

    /**
     * @param list the path of the list of the manifests
     * @param file the path that the result is to have
     */
    static TableMetadata of(
            SnapshotContents contents, Dialect dialect, List<ExportedManifest> manifests, String list, String file) {
        Table table = contents.table();
        SnapshotContents.Base base = contents.base();
        Map<String, String> properties = properties(table, base.schema(), dialect, contents.misread(), base.misfits());
        faultsOf(contents)
                .filter(fault -> dialect.isPython() && !dialect.allowed().contains(fault))
                .findFirst()
                .ifPresent(fault -> properties.put(PYICEBERG_OPTION, fault.message()));
        if (SMALL_SPLITS) {
            properties.putAll(splitting(
                    manifests.stream().mapToLong(ExportedManifest::bytes).sum()));
        }
        return metadata(
                ExportedManifest.formatVersion(manifests),
                base.store(),
                table,
                base.schema(),
                snapshot(table, list, manifests),
                properties,
                file);
    }

    /**
     * For a caller who lets the front plan its scans. It needs nothing but the cut, and names no file that exists. What the files hold is
     * not known yet, so the engines that could misread them are refused.
     */
    static TableMetadata withoutManifests(IcebergStore store, Table table, Schema schema, Dialect dialect) {
        String refusal = "(fedcat plans scans only for Spark 4.1. Leave the header fedcat-planning out)";
        Map<String, String> properties = properties(table, schema, dialect, List.of(), List.of());
        Stream.of(FLINK_OPTION, TRINO_OPTION).forEach(option -> properties.put(option, refusal));
        int format = dialect.getsVectorsOf(table) ? DeletionVectors.FORMAT_VERSION : NextSnapshot.FORMAT_VERSION;
        String absent = "%s/read-only/not-written-for-callers-with-the-header-fedcat-planning/r%s-v%s"
                .formatted(store.layout().home(), table.restoredAt(), table.changedAt());
        return metadata(
                format,
                store,
                table,
                schema,
                snapshot(table, absent + ".list.avro", format, 0, Map.of("operation", DataOperations.OVERWRITE)),
                properties,
                absent + ".metadata.json");
    }

    static TableMetadata allowingNegativeZero(TableMetadata exported) {
        if (!exported.properties().containsKey(TRINO_OPTION)) {
            return exported;
        }
        // Parsed and not built, since a builder would stamp each result with another time.
        ObjectNode json = JsonUtil.parse(TableMetadataParser.toJson(exported), node -> (ObjectNode) node);
        ((ObjectNode) json.get("properties")).remove(TRINO_OPTION);
        return TableMetadataParser.fromJson(
                exported.metadataFileLocation().replaceFirst("\\.metadata\\.json$", ".negative-zero$0"), json);
    }

    /**
     * Engines give one thread 128 MB of a file, which may be 30 million narrow rows. So a smaller table asks for smaller splits. As many small
     * files as usual still share a task.
     */
    private static Map<String, String> splitting(long tableBytes) {
        long bytes = Math.max(SMALLEST_SPLIT, tableBytes / SPLITS);
        long filesPerTask = TableProperties.SPLIT_SIZE_DEFAULT / TableProperties.SPLIT_OPEN_FILE_COST_DEFAULT;
        return bytes >= TableProperties.SPLIT_SIZE_DEFAULT || tableBytes <= SMALLEST_SPLIT
                ? Map.of()
                : Map.of(
                        TableProperties.SPLIT_SIZE,
                        Long.toString(bytes),
                        TableProperties.SPLIT_OPEN_FILE_COST,
                        Long.toString(bytes / filesPerTask));
    }

    private static Map<String, String> properties(
            Table table, Schema schema, Dialect dialect, List<Misread> misread, List<MisfitFile> misfits) {
        Map<String, String> properties = new HashMap<>(
                Map.of(NextSnapshot.OWNER_PROPERTY, table.name().toString(), TableProperties.GC_ENABLED, "false"));
        if (dialect.readsOnlyPlainVectors()) {
            properties.put(TableProperties.PARQUET_VECTORIZATION_ENABLED, "false");
        }
        if (!misfits.isEmpty()) {
            properties.put(
                    MISFIT_PROPERTY, String.valueOf(misfits.get(0).misfit().getMessage()));
        }
        misread.stream()
                .filter(each -> each.field().type().kind() != ColumnType.Kind.NESTED)
                .map(Misread::describe)
                .findFirst()
                .or(() -> aTimeIn(schema))
                .ifPresent(reason -> properties.put(
                        FLINK_OPTION,
                        ("(fedcat refuses Flink, because %s. For a query that does not depend on such values, add the hint"
                                        + " OPTIONS('split-lookback'='10'). See docs/iceberg-rest.md)")
                                .formatted(reason)));
        misread.stream()
                .map(Misread::field)
                .filter(field -> field.type().kind() == ColumnType.Kind.FLOAT)
                .findFirst()
                .ifPresent(field -> properties.put(
                        TRINO_OPTION,
                        ("(fedcat refuses Trino, because the float '%s' has -0.0, which Trino loses in IN lists and joins."
                                        + " Widen the column to double. Or, if no query puts it in either, set"
                                        + " iceberg.rest-catalog.http-headers=%s:allow. See docs/iceberg-rest.md)")
                                .formatted(field.name(), SnapshotExporter.NEGATIVE_ZERO_HEADER)));
        return properties;
    }

    /** Whatever the values are, since the front never sees the constant of a filter. */
    private static Optional<String> aTimeIn(Schema schema) {
        return TypeUtil.indexById(schema.asStruct()).values().stream()
                .filter(field -> field.type().typeId() == TypeID.TIME)
                .min(Comparator.comparingInt(NestedField::fieldId))
                .map(field -> "'%s' is a time, which Flink cuts to milliseconds, and to seconds in a filter"
                        .formatted(schema.findColumnName(field.fieldId())));
    }

    private static Stream<PyIcebergFault> faultsOf(SnapshotContents contents) {
        List<FileField> fields = contents.misread().stream().map(Misread::field).toList();
        return Stream.of(PyIcebergFault.values()).filter(fault -> switch (fault) {
            case NEGATIVE_ZERO -> fields.stream().anyMatch(MisreadValues::isFloating);
            case NULL_LISTS -> fields.stream().anyMatch(field -> field.type().kind() == ColumnType.Kind.NESTED);
            case OLD_FILES -> contents.base().listsOldFiles();
        });
    }

    /** It is an overwrite with no parent, so that no streaming reader takes it for the rows added since another snapshot. */
    private static Snapshot snapshot(Table table, String list, List<ExportedManifest> manifests) {
        Map<String, String> summary = Map.of(
                "operation",
                DataOperations.OVERWRITE,
                SnapshotSummary.TOTAL_RECORDS_PROP,
                total(manifests, false, ExportedManifest::rows),
                SnapshotSummary.TOTAL_DATA_FILES_PROP,
                total(manifests, false, ExportedManifest::files),
                SnapshotSummary.TOTAL_DELETE_FILES_PROP,
                total(manifests, true, ExportedManifest::files),
                SnapshotSummary.TOTAL_POS_DELETES_PROP,
                total(manifests, true, ExportedManifest::rows),
                SnapshotSummary.TOTAL_EQ_DELETES_PROP,
                "0");
        return snapshot(
                table,
                list,
                ExportedManifest.formatVersion(manifests),
                ExportedManifest.lastSequenceNumber(manifests),
                summary);
    }

    private static Snapshot snapshot(
            Table table, String list, int formatVersion, long sequenceNumber, Map<String, String> summary) {
        Map<String, Object> fields = new HashMap<>(Map.of(
                "snapshot-id",
                table.changedAt(),
                "timestamp-ms",
                System.currentTimeMillis(),
                "sequence-number",
                sequenceNumber,
                "schema-id",
                0,
                "manifest-list",
                list,
                "summary",
                summary));
        if (formatVersion == DeletionVectors.FORMAT_VERSION) {
            // It gives no row an id.
            fields.putAll(Map.of("first-row-id", 0, "added-rows", 0));
        }
        byte[] json = Json.write(fields);
        return SnapshotParser.fromJson(new String(json, UTF_8));
    }

    private static String total(
            List<ExportedManifest> manifests, boolean ofDeletes, ToLongFunction<ExportedManifest> count) {
        return Long.toString(manifests.stream()
                .filter(manifest -> manifest.hasDeletes() == ofDeletes)
                .mapToLong(count)
                .sum());
    }

    private static TableMetadata metadata(
            int formatVersion,
            IcebergStore store,
            Table table,
            Schema schema,
            Snapshot snapshot,
            Map<String, String> properties,
            String file) {
        TableMetadata.Builder metadata = TableMetadata.buildFromEmpty(formatVersion)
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
