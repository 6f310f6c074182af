package io.fedcat.stores.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.row.Values;
import io.fedcat.model.schema.ColumnType;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.DataFile;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ColumnOrder;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Judges the bounds that another writer's footer has for one field. They count only where Parquet defines their order. */
final class FooterBounds {
    /** As in "parquet-mr version 1.8.2 (build ...)". */
    private static final Pattern WRITER = Pattern.compile("(.+?) version v?(\\d{1,9})(?:\\.(\\d{1,9}))?.*");

    /**
     * Several writers have compared or cut a decimal's bytes as if they were text (PARQUET-686, PARQUET-1655). These order them by
     * value, from this major and minor version on.
     */
    private static final Map<String, List<Integer>> ORDER_DECIMALS = Map.of(
            "parquet-mr", List.of(1, 10),
            "parquet-mr-trino", List.of(0, 0),
            "parquet-cpp-arrow", List.of(4, 0),
            "parquet-rs", List.of(51, 0),
            "impala", List.of(2, 10),
            "DuckDB", List.of(1, 0));

    private static final BigInteger THOUSAND = BigInteger.valueOf(1000);

    private final StoredType stored;
    private final ColumnType column;
    private final List<Statistics> chunks;
    private final boolean reliable;

    /** @param order what the footer says of the order of the field's bounds. One that our library does not know is IEEE 754's, for floats. */
    FooterBounds(
            StoredType stored,
            ColumnType column,
            List<ColumnMetaData> chunks,
            @Nullable ColumnOrder order,
            @Nullable String writer) {
        this.stored = stored;
        this.column = column;
        this.chunks = chunks.stream()
                .map(ColumnMetaData::getStatistics)
                .filter(Objects::nonNull)
                .filter(known -> least(known) != null || most(known) != null)
                .map(Statistics::deepCopy)
                .toList();
        // Pages have bounds of the same kind, even if the footer has none.
        boolean knownOrder = order != null
                && (order.isSetTYPE_ORDER() || stored.isFloating())
                && !(stored.isDecimal() && stored.isBytes() && !ordersDecimals(writer))
                && this.chunks.stream().noneMatch(FooterBounds::usesDeprecated);
        this.reliable = (knownOrder || isSigned())
                && chunks.stream().allMatch(FooterBounds::countsItsNulls)
                && this.chunks.stream().allMatch(this::isPossible);
    }

    boolean areReliable() {
        return reliable;
    }

    /**
     * Whether a manifest's bounds for the field may be used. Iceberg's procedures that add existing files copy them from the footer,
     * and not always in the column's unit.
     */
    boolean allow(DataFile listed, int fieldId) {
        ByteBuffer lower =
                listed.lowerBounds() == null ? null : listed.lowerBounds().get(fieldId);
        ByteBuffer upper =
                listed.upperBounds() == null ? null : listed.upperBounds().get(fieldId);
        if (lower == null && upper == null) {
            return true;
        }
        return reliable
                && chunks.stream().allMatch(known -> lies(lower, least(known), -1) && lies(upper, most(known), 1));
    }

    /** Whether a manifest's bound is at a footer's, or beyond it on this side. */
    private boolean lies(@Nullable ByteBuffer listed, byte @Nullable [] found, int side) {
        if (listed == null || found == null) {
            return true;
        }
        byte[] bound = Values.bytes(listed);
        if (stored.isFloating()) {
            return isNumber(bound) && !(side * (floating(bound) - floating(found)) < 0);
        }
        if (stored.isDecimal()) {
            return bound.length > 0 && side * new BigInteger(bound).compareTo(whole(found)) >= 0;
        }
        if (stored.isBytes() || stored.element().getType() == Type.BOOLEAN) {
            return side * Arrays.compareUnsigned(bound, found) >= 0;
        }
        return isNumber(bound) && side * signed(bound).compareTo(inMicros(whole(found))) >= 0;
    }

    private BigInteger inMicros(BigInteger value) {
        return stored.unit()
                .filter(unit -> !unit.isSetMICROS())
                .map(unit -> unit.isSetMILLIS() ? value.multiply(THOUSAND) : value.divide(THOUSAND))
                .orElse(value);
    }

    /** Every writer has ordered these alike, also in the bounds that Parquet has deprecated. In those, a NaN could hide a page's floats. */
    private boolean isSigned() {
        return !stored.isBytes()
                && !stored.isFloating()
                && !stored.isUnsigned()
                && stored.element().getType() != Type.INT96;
    }

    private boolean isPossible(Statistics known) {
        byte[] least = least(known);
        byte[] most = most(known);
        if ((least != null && !isValue(least)) || (most != null && !isValue(most))) {
            return false;
        }
        if (least == null || most == null) {
            return true;
        }
        if (stored.isFloating()) {
            // NaN as the upper bound hides nothing, and Iceberg's Java writer gives it.
            return !Double.isNaN(floating(least)) && !(floating(least) > floating(most));
        }
        boolean asBytes = !stored.isDecimal() && (stored.isBytes() || least.length == 1);
        return (asBytes ? Arrays.compareUnsigned(least, most) : whole(least).compareTo(whole(most))) <= 0;
    }

    private boolean isValue(byte[] bound) {
        return switch (stored.element().getType()) {
            case BOOLEAN -> bound.length == 1;
            case INT32, FLOAT -> bound.length == Integer.BYTES;
            case INT64, DOUBLE -> bound.length == Long.BYTES;
            // Parquet defines no order for these.
            case INT96 -> false;
            case FIXED_LEN_BYTE_ARRAY -> bound.length == stored.element().getType_length() && !stored.isHalfFloat();
            case BYTE_ARRAY ->
                stored.isDecimal()
                        ? bound.length > 0
                        : column.kind() != ColumnType.Kind.STRING
                                || Arrays.equals(bound, new String(bound, UTF_8).getBytes(UTF_8));
        };
    }

    private BigInteger whole(byte[] bound) {
        if (stored.isBytes()) {
            return new BigInteger(bound);
        }
        BigInteger value = signed(bound);
        return stored.isUnsigned() && value.signum() < 0
                ? value.add(BigInteger.ONE.shiftLeft(Byte.SIZE * bound.length))
                : value;
    }

    private static boolean isNumber(byte[] bound) {
        return bound.length == Integer.BYTES || bound.length == Long.BYTES;
    }

    private static BigInteger signed(byte[] bound) {
        ByteBuffer bytes = ByteBuffer.wrap(bound).order(LITTLE_ENDIAN);
        return BigInteger.valueOf(bound.length == Integer.BYTES ? bytes.getInt() : bytes.getLong());
    }

    /** NaN for bytes that are no number. */
    static double floating(byte[] bound) {
        ByteBuffer bytes = ByteBuffer.wrap(bound).order(LITTLE_ENDIAN);
        return switch (bound.length) {
            case Float.BYTES -> bytes.getFloat();
            case Double.BYTES -> bytes.getDouble();
            default -> Double.NaN;
        };
    }

    private static boolean countsItsNulls(ColumnMetaData chunk) {
        long nulls = chunk.isSetStatistics() ? chunk.getStatistics().getNull_count() : 0;
        return nulls >= 0 && nulls <= chunk.getNum_values();
    }

    private static boolean usesDeprecated(Statistics known) {
        return (known.isSetMin() || known.isSetMax()) && !(known.isSetMin_value() && known.isSetMax_value());
    }

    private static byte @Nullable [] least(Statistics known) {
        return known.isSetMin_value() ? known.getMin_value() : known.getMin();
    }

    private static byte @Nullable [] most(Statistics known) {
        return known.isSetMax_value() ? known.getMax_value() : known.getMax();
    }

    private static boolean ordersDecimals(@Nullable String createdBy) {
        Matcher writer = WRITER.matcher(Objects.toString(createdBy, ""));
        if (!writer.matches()) {
            return false;
        }
        List<Integer> first = ORDER_DECIMALS.get(writer.group(1));
        int major = Integer.parseInt(writer.group(2));
        int minor = Integer.parseInt(Objects.toString(writer.group(3), "0"));
        return first != null && (major > first.get(0) || (major == first.get(0) && minor >= first.get(1)));
    }
}
