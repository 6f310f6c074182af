package io.fedcat.engines.flight.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.fedcat.data.row.Values;
import io.fedcat.model.codec.Json;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.TimeMicroVector;
import org.apache.arrow.vector.TimeStampVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.complex.ListVector;
import org.apache.arrow.vector.complex.MapVector;
import org.apache.arrow.vector.complex.StructVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.util.Text;
import org.jspecify.annotations.Nullable;

/** Reads Arrow's values as the Java values that the engine gives. It undoes {@link ArrowBatches}. */
public final class ArrowValues {
    private ArrowValues() {}

    public static List<@Nullable Object> row(VectorSchemaRoot batch, int index) {
        List<@Nullable Object> row = new ArrayList<>();
        batch.getFieldVectors().forEach(vector -> row.add(read(vector, index)));
        return row;
    }

    /** Times always get their seconds, which {@code toString} leaves out when they are zero. What a variant or a union holds may be nested, and is then JSON. */
    public static String text(Object value) {
        if (value instanceof List || value instanceof Map) {
            return json(value);
        }
        if (value instanceof LocalTime time) {
            return DateTimeFormatter.ISO_LOCAL_TIME.format(time);
        }
        return value instanceof LocalDateTime time
                ? DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time)
                : Values.text(value);
    }

    private static String json(@Nullable Object value) {
        if (value instanceof List<?> items) {
            return items.stream().map(ArrowValues::json).collect(joining(",", "[", "]"));
        }
        if (value instanceof Map<?, ?> members) {
            return members.entrySet().stream()
                    .map(member -> json(text(member.getKey())) + ":" + json(member.getValue()))
                    .collect(joining(",", "{", "}"));
        }
        if (value == null
                || value instanceof Boolean
                || (value instanceof Number number && Double.isFinite(number.doubleValue()))) {
            return String.valueOf(value);
        }
        return new String(Json.write(text(value)), UTF_8);
    }

    private static @Nullable Object read(FieldVector vector, int index) {
        if (vector.isNull(index)) {
            return null;
        }
        if (vector instanceof TimeStampVector timestamps) {
            return timestamp(timestamps.get(index), (ArrowType.Timestamp)
                    vector.getField().getType());
        }
        if (vector instanceof DateDayVector dates) {
            return LocalDate.ofEpochDay(dates.get(index));
        }
        if (vector instanceof TimeMicroVector times) {
            return LocalTime.ofNanoOfDay(times.get(index) * 1000);
        }
        if (vector instanceof MapVector maps) {
            List<FieldVector> entries = maps.getDataVector().getChildrenFromFields();
            Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
            for (int entry = maps.getElementStartIndex(index); entry < maps.getElementEndIndex(index); entry++) {
                map.put(read(entries.get(0), entry), read(entries.get(1), entry));
            }
            return map;
        }
        if (vector instanceof ListVector lists) {
            List<@Nullable Object> items = new ArrayList<>();
            for (int item = lists.getElementStartIndex(index); item < lists.getElementEndIndex(index); item++) {
                items.add(read(lists.getDataVector(), item));
            }
            return items;
        }
        if (vector instanceof StructVector structs) {
            Map<String, @Nullable Object> members = new LinkedHashMap<>();
            structs.getChildrenFromFields().forEach(member -> members.put(member.getName(), read(member, index)));
            return members;
        }
        Object value = vector.getObject(index);
        return value instanceof Text text
                ? text.toString()
                : value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value;
    }

    /** An {@link Instant} if the type has a zone, and otherwise a {@link LocalDateTime}. */
    public static Temporal timestamp(long ticks, ArrowType.Timestamp type) {
        Instant instant = Instant.EPOCH.plus(
                ticks,
                switch (type.getUnit()) {
                    case SECOND -> ChronoUnit.SECONDS;
                    case MILLISECOND -> ChronoUnit.MILLIS;
                    case MICROSECOND -> ChronoUnit.MICROS;
                    case NANOSECOND -> ChronoUnit.NANOS;
                });
        // To Arrow, an empty zone is no zone.
        return type.getTimezone() == null || type.getTimezone().isEmpty()
                ? LocalDateTime.ofInstant(instant, ZoneOffset.UTC)
                : instant;
    }
}
