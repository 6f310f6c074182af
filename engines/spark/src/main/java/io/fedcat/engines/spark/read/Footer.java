package io.fedcat.engines.spark.read;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.file.DataFile;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.jspecify.annotations.Nullable;

/**
 * A file's footer, and what Spark's decoder is shown of it. We choose the row groups, since Spark would match filters to
 * fields by name, and a name may have passed to another column since the file was written.
 */
record Footer(ParquetMetadata whole, TableScan scan, Split.OfFile split) {
    static Footer read(ParquetBytes file, TableScan scan, Split.OfFile split) throws IOException {
        ParquetReadOptions options =
                ParquetReadOptions.builder(new PlainParquetConfiguration()).build();
        ParquetMetadata whole = ParquetFileReader.readFooter(file, options, file.newStream());
        long rows =
                whole.getBlocks().stream().mapToLong(BlockMetaData::getRowCount).sum();
        if (rows != split.mostRows()) {
            throw new MissingDataException("expected %d rows in %s; found %d".formatted(split.mostRows(), split, rows));
        }
        return new Footer(whole, scan, split);
    }

    /** With only those of the slice's row groups that the filter cannot rule out. */
    ParquetMetadata of(Task.Slice slice) {
        List<BlockMetaData> groups = whole.getBlocks().stream()
                .filter(group -> group.getStartingPos() >= slice.from() && group.getStartingPos() < slice.to())
                .filter(group -> scan.filter().mayMatch(describe(group)))
                .toList();
        FileMetaData file = whole.getFileMetaData();
        MessageType schema = new MessageType(
                file.getSchema().getName(),
                file.getSchema().getFields().stream().map(Footer::readable).toList());
        return new ParquetMetadata(new FileMetaData(schema, Map.of(), file.getCreatedBy()), groups);
    }

    /** Consecutive rows, by their numbers in the file. */
    record Rows(long first, long count) {}

    /** Those of each row group that {@link #of} has chosen. */
    List<Rows> rowsOf(ParquetMetadata chosen) {
        Set<BlockMetaData> wanted = Collections.newSetFromMap(new IdentityHashMap<>());
        wanted.addAll(chosen.getBlocks());
        List<Rows> rows = new ArrayList<>();
        long first = 0;
        for (BlockMetaData group : whole.getBlocks()) {
            if (wanted.contains(group) && group.getRowCount() > 0) {
                rows.add(new Rows(first, group.getRowCount()));
            }
            first += group.getRowCount();
        }
        return rows;
    }

    /** The name under which the file has a field. If it lacks the field, a name that it does not have. */
    String nameOf(int fieldId) {
        MessageType schema = whole.getFileMetaData().getSchema();
        for (Type field : schema.getFields()) {
            if (field.getId() != null && field.getId().intValue() == fieldId) {
                return field.getName();
            }
        }
        String absent = "absent-" + fieldId;
        while (schema.containsField(absent)) {
            absent += "-";
        }
        return absent;
    }

    /** Spark refuses times and UUIDs, but reads the numbers and bytes that they are kept as. */
    private static Type readable(Type field) {
        LogicalTypeAnnotation meaning = field.getLogicalTypeAnnotation();
        boolean refused = meaning instanceof UUIDLogicalTypeAnnotation
                || (meaning instanceof TimeLogicalTypeAnnotation time && time.getUnit() == TimeUnit.MICROS);
        return refused ? field.asPrimitiveType().withLogicalTypeAnnotation(null) : field;
    }

    private DataFile describe(BlockMetaData group) {
        Map<Integer, DataFile.Range> ranges = new HashMap<>();
        scan.filter().columns().distinct().forEach(column -> {
            int fieldId = scan.fieldId(split, column);
            for (ColumnChunkMetaData chunk : group.getColumns()) {
                Type.ID id = chunk.getPrimitiveType().getId();
                Statistics<?> known = chunk.getStatistics();
                if (id != null && id.intValue() == fieldId && known != null && known.hasNonNullValue()) {
                    LogicalTypeAnnotation meaning = chunk.getPrimitiveType().getLogicalTypeAnnotation();
                    Object least = valueOf(known.genericGetMin(), meaning, column);
                    Object most = valueOf(known.genericGetMax(), meaning, column);
                    if (least != null && most != null) {
                        ranges.put(column.id(), new DataFile.Range(least, most));
                    }
                }
            }
        });
        return new DataFile(split.file().path(), group.getRowCount(), group.getCompressedSize(), ranges);
    }

    /** Null unless the field is sure to be kept in the column's own order and units. */
    private static @Nullable Object valueOf(Object bound, @Nullable LogicalTypeAnnotation meaning, Column column) {
        boolean whole = (bound instanceof Integer || bound instanceof Long)
                && (meaning == null
                        || (meaning instanceof LogicalTypeAnnotation.IntLogicalTypeAnnotation number
                                && number.isSigned()));
        boolean micros = meaning instanceof TimestampLogicalTypeAnnotation time && time.getUnit() == TimeUnit.MICROS;
        return switch (column.type().kind()) {
            case INT -> whole && bound instanceof Integer ? bound : null;
            case LONG -> whole ? Long.valueOf(((Number) bound).longValue()) : null;
            case DATE ->
                LogicalTypeAnnotation.dateType().equals(meaning) ? LocalDate.ofEpochDay((Integer) bound) : null;
            case TIMESTAMP -> micros ? DateTimeUtils.microsToLocalDateTime((Long) bound) : null;
            case TIMESTAMPTZ -> micros ? DateTimeUtils.microsToInstant((Long) bound) : null;
            case DECIMAL ->
                meaning instanceof DecimalLogicalTypeAnnotation decimal
                        ? new BigDecimal(unscaled(bound), decimal.getScale())
                        : null;
            case STRING -> LogicalTypeAnnotation.stringType().equals(meaning) ? wholeText((Binary) bound) : null;
            case BOOLEAN, FLOAT, DOUBLE, TIME, UUID, BINARY, NESTED -> null;
        };
    }

    private static BigInteger unscaled(Object bound) {
        return bound instanceof Binary bytes
                ? new BigInteger(bytes.getBytes())
                : BigInteger.valueOf(((Number) bound).longValue());
    }

    /** A writer may cut a long bound in the middle of a character. */
    private static @Nullable String wholeText(Binary bound) {
        String text = bound.toStringUsingUTF8();
        return Binary.fromString(text).equals(bound) ? text : null;
    }
}
