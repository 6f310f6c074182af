package io.fedcat.stores.parquet;

import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.ColumnType.Kind;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.Source;
import io.fedcat.stores.Conversion;
import io.fedcat.stores.attach.FieldNotes;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.parquet.StoredType.Fit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.TypeDefinedOrder;
import org.jspecify.annotations.Nullable;

/**
 * The footer of an attached file as every reader may trust it for some columns. Each field has an id, is annotated as its column is,
 * and has only reliable bounds. This is the one place that decides what another writer's file holds.
 */
public final class MendedFooter {
    /** No column has an id from here on, and Iceberg's own begin far above. */
    static final int FIRST_SPARE_ID = 2_100_000_000;

    private static final int INT96_BYTES = 12;
    private static final Set<CompressionCodec> USUAL_CODECS = EnumSet.of(
            CompressionCodec.UNCOMPRESSED, CompressionCodec.SNAPPY, CompressionCodec.GZIP, CompressionCodec.ZSTD);
    private static final String LACKS_DEFAULT = "that it lacks a field whose initial default would read as null";

    /** Writers describe their fields again under these keys, and a reader could go by that. */
    private static final List<String> SCHEMA_KEYS = List.of("iceberg.schema", "ARROW:schema", "geo");

    /** A field at the top of the schema, and which chunk of each row group is its first. */
    private record TopField(SchemaElement element, int chunk) {}

    private final FileMetaData metadata;
    private final List<TopField> top = new ArrayList<>();
    private final Map<String, Integer> ownIds = new HashMap<>();
    private final List<String> namesWithoutId = new ArrayList<>();
    private final Map<Integer, StoredShape> shapes = new HashMap<>();
    private final IdentityHashMap<TopField, StoredType> converted = new IdentityHashMap<>();
    private final Map<Integer, FooterBounds> bounds = new HashMap<>();
    private final Map<Integer, String> misfits = new LinkedHashMap<>();
    private final Map<Integer, Map<List<String>, Integer>> innerIds = new HashMap<>();
    private boolean differs;
    private boolean hasSplitBytes;
    private boolean hasTimeUnderItsName;
    private boolean lacksField;
    private boolean hasRareCodec;
    private final Set<Kind> widened = EnumSet.noneOf(Kind.class);

    /**
     * @param metadata is changed
     * @param ids of the fields that have none in the file, by their names
     */
    MendedFooter(FileMetaData metadata, Map<String, Integer> ids, List<FileField> fields) throws IOException {
        this.metadata = metadata;
        findTopFields();
        List<String> unknown = giveIds(ids);
        Map<Integer, List<SchemaElement>> byId =
                metadata.getSchema().stream().skip(1).collect(Collectors.groupingBy(SchemaElement::getField_id));
        Map<Integer, TopField> topById = new HashMap<>();
        top.forEach(field -> topById.put(field.element().getField_id(), field));
        for (FileField field : fields) {
            int holders = byId.getOrDefault(field.id(), List.of()).size();
            TopField found = topById.get(field.id());
            lacksField |= holders == 0;
            if (holders == 1 && found != null && field.type() instanceof NestedType) {
                mendNested(field, found, new FieldNotes(ids));
            } else if (holders == 1 && found != null) {
                mend(field, found);
            } else if (holders > 0) {
                misfits.put(field.id(), holders > 1 ? "two fields with its id" : "its field inside a struct");
            } else if (ids.containsKey(FieldNotes.keyOfDefault(field.id()))) {
                misfits.put(field.id(), LACKS_DEFAULT);
            } else if (!unknown.isEmpty() && field.id() <= Source.LAST_OWNER_FIELD) {
                misfits.put(
                        field.id(),
                        "no field with its id, but %s without field ids, and no name mapping".formatted(unknown));
            }
        }
        removeWhatMisleads();
    }

    /** Whether a reader of these columns could be misled by the file's own footer. */
    public boolean differs() {
        return differs;
    }

    /**
     * Whether another footer is not enough, so that DuckDB may read the file only for {@link ParquetReader}. Some values are stored otherwise than
     * Iceberg says, or are nested under ids of the owner's, or some bounds are unreliable: DuckDB also skips pages by the bounds in their headers.
     */
    public boolean needsConversion() {
        return !converted.isEmpty()
                || hasSplitBytes
                || !innerIds.isEmpty()
                || !bounds.values().stream().allMatch(FooterBounds::areReliable);
    }

    /** Whether DuckDB cannot decode a column. It knows BYTE_STREAM_SPLIT only for floats. */
    boolean hasSplitBytes() {
        return hasSplitBytes;
    }

    /** See {@link FileField#isStoredUnderAnotherName}. The mended footer has that name, but does not differ for it alone. */
    public boolean hasTimeUnderItsName() {
        return hasTimeUnderItsName;
    }

    /** Whether a column of this kind is stored in a narrower type. */
    public boolean hasNarrower(Kind kind) {
        return widened.contains(kind);
    }

    /** Whether it lacks any of the fields, or has one in a narrower type. */
    public boolean isOutdated() {
        return lacksField || !widened.isEmpty();
    }

    /** Whether the decoders of Spark and Trino can read the columns. Trino's finds chunks by their names in lower case. */
    public boolean suitsOtherDecoders() {
        return !hasRareCodec
                && !hasSplitBytes
                && top.stream()
                                .map(field -> field.element().getName().toLowerCase(Locale.ROOT))
                                .distinct()
                                .count()
                        == top.size();
    }

    /** What the file has in place of each field that cannot be read, by its id. */
    public Map<Integer, String> misfits() {
        return misfits;
    }

    public long rows() {
        return metadata.getNum_rows();
    }

    public Set<Integer> fieldIds() {
        return metadata.getSchema().stream()
                .skip(1)
                .filter(SchemaElement::isSetField_id)
                .map(SchemaElement::getField_id)
                .collect(Collectors.toSet());
    }

    /** Of the top-level fields that have no id in the file. */
    public List<String> namesWithoutId() {
        return namesWithoutId;
    }

    /** Of the other top-level fields, by their names. */
    public Map<String, Integer> ownIds() {
        return ownIds;
    }

    /** The type in which a top-level field is stored, unless that is nested. */
    public Optional<ColumnType> scalarTypeOf(int field) {
        return top.stream()
                .map(TopField::element)
                .filter(element -> element.getField_id() == field && element.isSetType())
                .findAny()
                .map(element -> new PhysicalValues(element).type());
    }

    /** See {@link NestedFit#ids}. */
    public Map<List<String>, Integer> innerIdsOf(int field) {
        return innerIds.getOrDefault(field, Map.of());
    }

    /** Those of the fields for which the manifest's bounds could hide rows. */
    public Set<Integer> unboundedIn(DataFile listed) {
        Set<Integer> unbounded = new HashSet<>(bounds.keySet());
        unbounded.removeIf(id -> Objects.requireNonNull(bounds.get(id)).allow(listed, id));
        return unbounded;
    }

    /** By their ids, the fields that DuckDB may have to read as other types than their columns'. */
    Map<Integer, StoredShape> shapes() {
        return shapes;
    }

    /** Changes the fields whose values need converting to plain numbers and bytes, and returns what those need, by their ids. */
    Map<Integer, Conversion> leaveConversionsToReader() {
        Map<Integer, Conversion> conversions = new HashMap<>();
        converted.forEach((field, stored) -> {
            SchemaElement element = field.element();
            stored.conversion().ifPresent(conversion -> conversions.put(element.getField_id(), conversion));
            StoredType.of(element).removeLabel();
            if (stored.isNull()) {
                element.unsetField_id();
            } else if (element.getType() == Type.INT96) {
                element.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(INT96_BYTES);
            }
            chunksAt(field.chunk())
                    .forEach(chunk -> chunk.setType(element.getType()).unsetStatistics());
        });
        return conversions;
    }

    public FileMetaData metadata() {
        return metadata;
    }

    private void findTopFields() throws IOException {
        int chunks = 0;
        long inside = 0;
        for (SchemaElement element : metadata.getSchema().stream().skip(1).toList()) {
            if (inside == 0) {
                top.add(new TopField(element, chunks));
            } else {
                inside--;
            }
            // Some writers give a group a type too.
            if (element.getNum_children() > 0) {
                element.unsetType();
                inside += element.getNum_children();
            } else if (element.isSetType()) {
                chunks++;
            }
        }
        long rows = 0;
        for (RowGroup group : metadata.getRow_groups()) {
            if (group.getColumnsSize() != chunks
                    || !group.getColumns().stream().allMatch(ColumnChunk::isSetMeta_data)) {
                throw new IOException("a row group has other columns than the schema");
            }
            rows += group.getNum_rows();
        }
        if (rows != metadata.getNum_rows()) {
            throw new IOException("the footer counts %s rows, and its row groups %s".formatted(rows(), rows));
        }
    }

    /** Returns the names that are left without an id. */
    private List<String> giveIds(Map<String, Integer> ids) {
        List<String> unknown = new ArrayList<>();
        for (TopField field : top) {
            SchemaElement element = field.element();
            if (hasId(element)) {
                ownIds.put(element.getName(), element.getField_id());
                continue;
            }
            differs = true;
            namesWithoutId.add(element.getName());
            element.setField_id(ids.getOrDefault(element.getName(), ManifestListPointer.NO_FIELD));
            if (!ids.containsKey(element.getName())) {
                unknown.add(element.getName());
            }
        }
        // PyIceberg goes by ids only in a file all of whose fields have one.
        List<SchemaElement> schema = metadata.getSchema();
        for (int i = 1; i < schema.size(); i++) {
            if (!hasId(schema.get(i))) {
                schema.get(i).setField_id(FIRST_SPARE_ID + i);
            }
        }
        return unknown;
    }

    private void mendNested(FileField field, TopField found, FieldNotes notes) {
        StoredField stored = StoredField.of(metadata).get(top.indexOf(found));
        String name = found.element().getName();
        NestedFit fit = new NestedFit(notes, field.id());
        Optional<StoredShape> shape = fit.mend(stored, field.type(), List.of(name));
        if (shape.isEmpty()) {
            misfits.put(field.id(), "the field '%s' in another shape, or with other types inside".formatted(name));
            return;
        }
        if (fit.lacksDefaultOf(field.type())) {
            misfits.put(field.id(), LACKS_DEFAULT);
        }
        shapes.put(field.id(), shape.get());
        innerIds.put(field.id(), fit.ids());
        differs = true;
        List<List<String>> paths = stored.pathsOfLeaves().toList();
        for (int leaf = 0; leaf < paths.size(); leaf++) {
            for (ColumnMetaData chunk : chunksAt(found.chunk() + leaf)) {
                chunk.setPath_in_schema(paths.get(leaf)).unsetStatistics();
            }
        }
    }

    private void mend(FileField field, TopField found) {
        StoredType stored = StoredType.of(found.element().deepCopy());
        Fit fit = stored.fit(field.type());
        if (fit == Fit.NONE) {
            misfits.put(
                    field.id(), "the field '%s' as %s".formatted(found.element().getName(), stored));
            return;
        }

        Kind kind = field.type().kind();
        if ((kind == Kind.DECIMAL
                        && found.element().getPrecision() < field.type().precision())
                || (kind == Kind.LONG && found.element().getType() == Type.INT32)
                || (kind == Kind.DOUBLE && found.element().getType() == Type.FLOAT)) {
            widened.add(kind);
        }
        hasRareCodec |=
                !chunksAt(found.chunk()).stream().map(ColumnMetaData::getCodec).allMatch(USUAL_CODECS::contains);
        if (fit == Fit.CONVERTED || fit == Fit.NANOS) {
            converted.put(found, stored);
        }
        FooterBounds judged = new FooterBounds(
                stored, field.type(), chunksAt(found.chunk()), orderOf(found.chunk()), metadata.getCreated_by());
        bounds.put(field.id(), judged);
        if (fit == Fit.RELABELLED) {
            StoredType.of(found.element()).relabel(field);
        } else if (fit == Fit.NANOS) {
            shapes.put(field.id(), StoredShape.inNanos(field.type()));
            StoredType.of(found.element()).removeLabel();
        }
        if (field.isStoredUnderAnotherName() && found.element().getName().equals(field.name())) {
            hasTimeUnderItsName = true;
            found.element().setName(field.nameInFiles());
            chunksAt(found.chunk()).forEach(chunk -> chunk.setPath_in_schema(List.of(field.nameInFiles())));
        }
        if (!judged.areReliable()) {
            chunksAt(found.chunk()).forEach(ColumnMetaData::unsetStatistics);
        }
        hasSplitBytes |= !stored.isFloating()
                && chunksAt(found.chunk()).stream()
                        .anyMatch(chunk -> chunk.getEncodings().contains(Encoding.BYTE_STREAM_SPLIT));
        // DuckDB takes the bytes of a GeoParquet file for shapes.
        differs |= hasSplitBytes || fit != Fit.AS_IT_IS || !judged.areReliable() || (stored.isBytes() && hasKey("geo"));
    }

    /** Also what our library cannot write again, and what lies outside the pages, which are all that a local copy has. */
    private void removeWhatMisleads() {
        if (metadata.isSetKey_value_metadata()) {
            metadata.getKey_value_metadata().removeIf(entry -> SCHEMA_KEYS.contains(entry.getKey()));
        }
        metadata.getSchema().stream()
                .filter(element -> StoredType.of(element).isUnknown())
                .forEach(SchemaElement::unsetLogicalType);
        for (int chunk = 0; chunk < metadata.getColumn_ordersSize(); chunk++) {
            if (!metadata.getColumn_orders().get(chunk).isSet()) {
                metadata.getColumn_orders().set(chunk, ColumnOrder.TYPE_ORDER(new TypeDefinedOrder()));
                chunksAt(chunk).forEach(ColumnMetaData::unsetStatistics);
            }
        }
        for (RowGroup group : metadata.getRow_groups()) {
            for (ColumnChunk chunk : group.getColumns()) {
                chunk.unsetColumn_index_offset();
                chunk.unsetColumn_index_length();
                chunk.unsetOffset_index_offset();
                chunk.unsetOffset_index_length();
                chunk.getMeta_data().unsetBloom_filter_offset();
                chunk.getMeta_data().unsetBloom_filter_length();
                chunk.getMeta_data().getEncodings().removeIf(Objects::isNull);
            }
        }
    }

    private List<ColumnMetaData> chunksAt(int chunk) {
        return metadata.getRow_groups().stream()
                .filter(group -> chunk < group.getColumnsSize())
                .map(group -> group.getColumns().get(chunk).getMeta_data())
                .toList();
    }

    private @Nullable ColumnOrder orderOf(int chunk) {
        return chunk < metadata.getColumn_ordersSize()
                ? metadata.getColumn_orders().get(chunk)
                : null;
    }

    private boolean hasKey(String key) {
        return metadata.isSetKey_value_metadata()
                && metadata.getKey_value_metadata().stream()
                        .anyMatch(entry -> entry.getKey().equals(key));
    }

    private static boolean hasId(SchemaElement element) {
        return element.isSetField_id() && element.getField_id() >= 0;
    }
}
