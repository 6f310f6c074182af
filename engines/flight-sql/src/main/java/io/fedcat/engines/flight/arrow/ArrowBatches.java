package io.fedcat.engines.flight.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.BitVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float4Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.SmallIntVector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.TinyIntVector;
import org.apache.arrow.vector.VarBinaryVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.StructVector;
import org.jspecify.annotations.Nullable;

/** Packs a query's rows into Arrow batches, whose types are those of {@link ArrowTypes}. */
public final class ArrowBatches {
    private static final int MAX_ROWS = 8192;

    /** Well below the 4 MiB that gRPC's clients accept by default. */
    private static final long MAX_BYTES = 1 << 20;

    private final VectorSchemaRoot batch;
    private final Supplier<@Nullable List<@Nullable Object>> rows;
    private long bytes;
    private boolean ended;

    /** @param rows gives the next row, or null after the last */
    public ArrowBatches(VectorSchemaRoot batch, Supplier<@Nullable List<@Nullable Object>> rows) {
        this.batch = batch;
        this.rows = rows;
    }

    /**
     * Replaces the batch's contents with the next rows, and returns whether there were any.
     *
     * @throws ArithmeticException if a value is beyond the range of its Arrow type
     */
    public boolean fillNext() {
        // New buffers, since a consumer may still hold the last batch's.
        batch.getFieldVectors().forEach(vector -> {
            vector.clear();
            vector.setInitialCapacity(16);
            vector.allocateNew();
        });
        List<FieldVector> vectors = batch.getFieldVectors();
        int count = 0;
        bytes = 0;
        while (!ended && count < MAX_ROWS && bytes < MAX_BYTES) {
            List<@Nullable Object> row = rows.get();
            if (row == null) {
                ended = true;
                break;
            }
            for (int column = 0; column < vectors.size(); column++) {
                set(vectors.get(column), count, row.get(column));
            }
            count++;
        }
        batch.setRowCount(count);
        return count > 0;
    }

    private void set(FieldVector vector, int index, @Nullable Object value) {
        bytes += Long.BYTES;
        if (value == null) {
            vector.setNull(index);
            return;
        }
        switch (vector.getMinorType()) {
            case BIT -> ((BitVector) vector).setSafe(index, (Boolean) value ? 1 : 0);
            case TINYINT -> ((TinyIntVector) vector).setSafe(index, ((Number) value).byteValue());
            case SMALLINT -> ((SmallIntVector) vector).setSafe(index, ((Number) value).shortValue());
            case INT -> ((IntVector) vector).setSafe(index, ((Number) value).intValue());
            case BIGINT -> ((BigIntVector) vector).setSafe(index, ((Number) value).longValue());
            case FLOAT4 -> ((Float4Vector) vector).setSafe(index, (Float) value);
            case FLOAT8 -> ((Float8Vector) vector).setSafe(index, (Double) value);
            case DECIMAL -> setDecimal((DecimalVector) vector, index, value);
            case DATEDAY -> ((DateDayVector) vector).setSafe(index, Math.toIntExact(((LocalDate) value).toEpochDay()));
            case TIMEMICRO -> ((TimeMicroVector) vector).setSafe(index, ((LocalTime) value).toNanoOfDay() / 1000);
            case TIMESTAMPMICRO, TIMESTAMPMICROTZ -> ((TimeStampVector) vector).setSafe(index, ticks(value, 1000));
            case TIMESTAMPNANO -> ((TimeStampVector) vector).setSafe(index, ticks(value, 1));
            case VARBINARY -> ((VarBinaryVector) vector).setSafe(index, counted(Values.bytes((ByteBuffer) value)));
            case LIST -> setItems((ListVector) vector, index, (List<?>) value);
            case MAP -> setItems((ListVector) vector, index, new ArrayList<>(((Map<?, ?>) value).entrySet()));
            case STRUCT -> setMembers((StructVector) vector, index, value);
            default ->
                ((VarCharVector) vector)
                        .setSafe(index, counted(ArrowValues.text(value).getBytes(UTF_8)));
        }
    }

    private byte[] counted(byte[] value) {
        bytes += value.length;
        return value;
    }

    private void setDecimal(DecimalVector vector, int index, Object value) {
        BigDecimal decimal = value instanceof BigInteger whole ? new BigDecimal(whole) : (BigDecimal) value;
        if (decimal.precision() > vector.getPrecision()) {
            throw new ArithmeticException("%s has more than %d digits".formatted(decimal, vector.getPrecision()));
        }
        bytes += Long.BYTES;
        vector.setSafe(index, decimal);
    }

    private void setItems(ListVector vector, int index, List<?> items) {
        int first = vector.startNewValue(index);
        for (int item = 0; item < items.size(); item++) {
            set(vector.getDataVector(), first + item, items.get(item));
        }
        vector.endValue(index, items.size());
    }

    /** @param value a struct's members by name, or one entry of a map */
    private void setMembers(StructVector vector, int index, Object value) {
        vector.setIndexDefined(index);
        List<FieldVector> members = vector.getChildrenFromFields();
        if (value instanceof Map.Entry<?, ?> entry) {
            set(members.get(0), index, entry.getKey());
            set(members.get(1), index, entry.getValue());
        } else {
            Map<?, ?> byName = (Map<?, ?>) value;
            int found = 0;
            for (FieldVector member : members) {
                found += byName.containsKey(member.getName()) ? 1 : 0;
                set(member, index, byName.get(member.getName()));
            }
            if (found < byName.size()) {
                throw new IllegalStateException(
                        "expected the members of %s; found %s".formatted(vector.getField(), byName.keySet()));
            }
        }
    }

    private static long ticks(Object timestamp, int nanosPerTick) {
        Instant instant =
                timestamp instanceof LocalDateTime local ? local.toInstant(ZoneOffset.UTC) : (Instant) timestamp;
        long ticksPerSecond = 1_000_000_000 / nanosPerTick;
        // Counted towards zero, so that the least timestamp does not overflow on the way.
        int carry = instant.getEpochSecond() < 0 ? 1 : 0;
        return Math.addExact(
                Math.multiplyExact(instant.getEpochSecond() + carry, ticksPerSecond),
                instant.getNano() / nanosPerTick - carry * ticksPerSecond);
    }
}
