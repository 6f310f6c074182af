package io.fedcat.engines.spark.read;

import io.fedcat.engines.splits.MaskedFile;
import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.stores.Conversion;
import io.fedcat.stores.FileBytes;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.LocalTime;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapred.FileSplit;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.TaskAttemptID;
import org.apache.hadoop.mapreduce.task.TaskAttemptContextImpl;
import org.apache.parquet.hadoop.ParquetInputFormat;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.sql.execution.datasources.parquet.ParquetReadSupport;
import org.apache.spark.sql.execution.datasources.parquet.VectorizedParquetRecordReader;
import org.apache.spark.sql.execution.vectorized.OnHeapColumnVector;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.jspecify.annotations.Nullable;
import scala.Option;

/**
 * Reads a file with Spark's own decoder of Parquet, but from the file store's checked bytes. So Spark needs no access of
 * its own to the store, and none of its settings can change what a value reads as.
 */
final class FileBatches implements Batches {
    /** Spark wants a path, but opens nothing once it is given a stream. */
    private static final Path NOWHERE = new Path("file:/fedcat");
    /** Dates are read as they were written, with no shift to the Julian calendar. */
    private static final String AS_WRITTEN = "CORRECTED";

    private final List<Column> columns;
    private final FileBytes bytes;
    private final MaskedFile file;

    /** The numbers in the file of the rows that have yet to be decoded, one range for each row group. */
    private final Deque<Footer.Rows> unread = new ArrayDeque<>();

    private final Map<Column, Conversion> conversions = new HashMap<>();
    private final VectorizedParquetRecordReader decoder =
            new VectorizedParquetRecordReader(null, AS_WRITTEN, "UTC", AS_WRITTEN, "UTC", false, ROWS);

    private FileBatches(List<Column> columns, FileBytes bytes, MaskedFile file) {
        this.file = file;
        this.columns = columns;
        this.bytes = bytes;
    }

    static FileBatches open(Stores stores, TableScan scan, MaskedFile file, Task.Slice slice) throws IOException {
        Split.OfFile split = file.split();
        FileBatches batches = new FileBatches(scan.columns(), scan.open(stores, split), file);
        try {
            batches.start(scan, split, slice);
            return batches;
        } catch (IOException | RuntimeException e) {
            batches.close();
            throw e;
        }
    }

    @Override
    public @Nullable ColumnarBatch next() throws IOException {
        ColumnarBatch decoded = decoder.resultBatch();
        if (!decoder.nextBatch()) {
            return null;
        }
        ColumnVector[] vectors = new ColumnVector[columns.size()];
        for (int i = 0; i < vectors.length; i++) {
            ColumnType type = columns.get(i).type();
            Conversion conversion = conversions.get(columns.get(i));
            ColumnVector stored = conversion == null
                    ? decoded.column(i)
                    : converted(decoded.column(i), decoded.numRows(), conversion, type);
            vectors[i] = storedAs(type).equals(SparkTypes.of(type)) ? stored : asText(stored, decoded.numRows(), type);
        }
        Optional<int[]> live = liveAmongNext(decoded.numRows());
        live.ifPresent(places -> Arrays.setAll(vectors, i -> new SomeRows(vectors[i], places)));
        return new ColumnarBatch(vectors, live.map(places -> places.length).orElse(decoded.numRows()));
    }

    private Optional<int[]> liveAmongNext(int count) {
        if (file.dead().isEmpty()) {
            return Optional.empty();
        }
        Footer.Rows group = unread.remove();
        if (count > group.count()) {
            throw new IllegalStateException(
                    "expected Spark to decode one row group at a time; found a batch that spans two");
        }
        if (count < group.count()) {
            unread.addFirst(new Footer.Rows(group.first() + count, group.count() - count));
        }
        return file.liveAmong(group.first(), count);
    }

    @Override
    public void close() throws IOException {
        try (FileBytes closed = bytes) {
            decoder.close();
        }
    }

    private void start(TableScan scan, Split.OfFile split, Task.Slice slice) throws IOException {
        ParquetBytes input = new ParquetBytes(bytes, split.file().path());
        Footer whole = Footer.read(input, scan, split);
        ParquetMetadata footer = whole.of(slice);
        unread.addAll(whole.rowsOf(footer));
        JobConf settings = settings(scan, split, whole);
        try {
            decoder.initialize(
                    new FileSplit(NOWHERE, 0, bytes.length(), new String[0]),
                    new TaskAttemptContextImpl(settings, new TaskAttemptID()),
                    Option.apply(HadoopInputFile.fromStatus(
                            new FileStatus(bytes.length(), false, 0, 0, 0, NOWHERE), settings)),
                    Option.apply(input.newStream()),
                    Option.apply(footer));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while opening " + split, e);
        }
    }

    private JobConf settings(TableScan scan, Split.OfFile split, Footer footer) {
        StructType wanted = new StructType();
        for (Column column : scan.columns()) {
            int fieldId = scan.fieldId(split, column);
            MetadataBuilder id = new MetadataBuilder().putLong("parquet.field.id", fieldId);
            // Spark picks a field by its id, but then finds the type to decode it as by the name that it has in the
            // file.
            wanted = wanted.add(footer.nameOf(fieldId), decodedAs(column, fieldId), true, id.build());
        }
        JobConf settings = new JobConf(false);
        settings.set(ParquetInputFormat.READ_SUPPORT_CLASS, ParquetReadSupport.class.getName());
        settings.set(ParquetReadSupport.SPARK_ROW_REQUESTED_SCHEMA(), wanted.json());
        settings.setBoolean("spark.sql.parquet.fieldId.read.enabled", true);
        settings.setBoolean("spark.sql.caseSensitive", true);
        settings.setBoolean("spark.sql.parquet.binaryAsString", false);
        settings.setBoolean("spark.sql.parquet.int96AsTimestamp", true);
        settings.setBoolean("spark.sql.parquet.inferTimestampNTZ.enabled", true);
        settings.setBoolean("spark.sql.legacy.parquet.nanosAsLong", false);
        return settings;
    }

    private DataType decodedAs(Column column, int fieldId) {
        Conversion conversion = bytes.conversions().get(fieldId);
        if (conversion == null) {
            return storedAs(column.type());
        }
        conversions.put(column, conversion);
        return conversion.isOfBytes() ? DataTypes.BinaryType : DataTypes.LongType;
    }

    private static ColumnVector converted(ColumnVector stored, int rows, Conversion conversion, ColumnType type) {
        OnHeapColumnVector values = new OnHeapColumnVector(rows, storedAs(type));
        for (int row = 0; row < rows; row++) {
            if (stored.isNullAt(row)) {
                values.putNull(row);
                continue;
            }
            long number = conversion.isOfBytes()
                    ? conversion.apply(stored.getBinary(row))
                    : conversion.apply(stored.getLong(row));
            switch (type.kind()) {
                case INT -> values.putInt(row, Conversion.toInt(number));
                case LONG, TIME, TIMESTAMP, TIMESTAMPTZ -> values.putLong(row, number);
                case FLOAT -> values.putFloat(row, (float) Double.longBitsToDouble(number));
                case DOUBLE -> values.putDouble(row, Double.longBitsToDouble(number));
                case BOOLEAN, DECIMAL, DATE, STRING, UUID, BINARY, NESTED ->
                    throw new IllegalArgumentException("expected no conversion to " + type);
            }
        }
        return values;
    }

    private static DataType storedAs(ColumnType type) {
        return switch (type.kind()) {
            case TIME -> DataTypes.LongType;
            case UUID -> DataTypes.BinaryType;
            case BOOLEAN, INT, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIMESTAMP, TIMESTAMPTZ, STRING, BINARY, NESTED ->
                SparkTypes.of(type);
        };
    }

    private static ColumnVector asText(ColumnVector stored, int rows, ColumnType type) {
        OnHeapColumnVector text = new OnHeapColumnVector(rows, DataTypes.StringType);
        for (int row = 0; row < rows; row++) {
            if (stored.isNullAt(row)) {
                text.putNull(row);
            } else {
                text.putByteArray(row, SparkTypes.textOf(timeOrUuid(stored, row, type)));
            }
        }
        return text;
    }

    private static Object timeOrUuid(ColumnVector stored, int row, ColumnType type) {
        if (type.kind() == ColumnType.Kind.TIME) {
            return LocalTime.ofNanoOfDay(TimeUnit.MICROSECONDS.toNanos(stored.getLong(row)));
        }
        ByteBuffer halves = ByteBuffer.wrap(stored.getBinary(row));
        return new UUID(halves.getLong(), halves.getLong());
    }
}
