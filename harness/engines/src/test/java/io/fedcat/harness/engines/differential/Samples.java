package io.fedcat.harness.engines.differential;

import io.fedcat.model.schema.ScalarType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;

/** The values that rows and queries are made of: for each type, its extremes, its known traps and some random values. */
final class Samples {
    private static final int RANDOM_VALUES = 12;
    private static final LocalDateTime FIRST = LocalDateTime.of(1, 1, 1, 0, 0);
    private static final LocalDateTime LAST = LocalDateTime.parse("9999-12-31T23:59:59.999999");

    /** Around the calendar reform, the epoch, the limit of nanoseconds in a long, and each test zone's clock changes. */
    private static final List<String> TIMESTAMPS = List.of(
            "0001-01-01T00:00",
            "1500-03-01T12:00",
            "1582-10-10T00:00",
            "1883-11-18T12:01",
            "1969-12-31T23:59:59.999999",
            "1969-12-31T23:59:59.000001",
            "1970-01-01T00:00",
            "2011-12-30T12:00",
            "2027-03-14T02:30",
            "2027-03-14T06:30",
            "2027-04-03T14:45",
            "2027-10-03T02:15",
            "2027-11-07T01:30",
            "2027-11-07T05:30",
            "2027-11-07T06:30",
            "2262-04-12T00:00",
            "9999-12-31T23:59:59.999999");

    private static final String HIGHEST = Character.toString(Character.MAX_CODE_POINT);

    /** Writers cut long strings in their statistics, and UTF-16 sorts some characters in another order than UTF-8. */
    private static final List<String> STRINGS = List.of(
            "",
            " ",
            "a",
            "a ",
            "A",
            "a\0b",
            "null",
            "NaN",
            "it's \"50%\" \\ a_b;\n",
            "S\u00e3o Paulo",
            "Sa\u0303o Paulo",
            "I\u0130i\u0131",
            "\ue000",
            "\ufffd",
            "\uffff",
            "\ud83d\udea2",
            "fifteen letters\ud7ffx",
            "fifteen letters\ud83d\udea2x",
            "fifteen letters\uffffx",
            "p".repeat(16),
            "p".repeat(70) + "a",
            "p".repeat(70) + "z",
            "p".repeat(255) + "\u00e9\u00e9",
            "p".repeat(5000),
            "\u20ac".repeat(100),
            HIGHEST,
            HIGHEST.repeat(80));

    private final Random random;
    private final Map<ScalarType, List<Object>> byType = new HashMap<>();

    Samples(Random random) {
        this.random = random;
    }

    static <T> T pick(Random random, List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** The values of a type, in ascending order. */
    List<Object> of(ScalarType type) {
        return byType.computeIfAbsent(
                type,
                same -> Stream.<Object>concat(
                                extremes(type),
                                Stream.generate(() -> randomValue(type)).limit(RANDOM_VALUES))
                        .distinct()
                        .sorted(SqlValues::compare)
                        .toList());
    }

    private static Stream<?> extremes(ScalarType type) {
        return switch (type.kind()) {
            case NESTED -> throw new AssertionError("expected a scalar");
            case BOOLEAN -> Stream.of(false, true);
            case INT -> Stream.of(Integer.MIN_VALUE, -1, 0, 1, 2, Integer.MAX_VALUE);
            case LONG -> Stream.of(Long.MIN_VALUE, -1L, 0L, 1L, 1L << 31, (1L << 53) + 1, Long.MAX_VALUE);
            case FLOAT ->
                Stream.of("-Infinity -3.4028235E38 -0.0 0.0 1.4E-45 0.1 1.0 16777216 3.4028235E38 Infinity NaN"
                                .split(" "))
                        .map(Float::valueOf);
            case DOUBLE ->
                Stream.of(
                        Double.NEGATIVE_INFINITY,
                        -Double.MAX_VALUE,
                        -0.0,
                        0.0,
                        Double.MIN_VALUE,
                        0.1,
                        (double) 0.1f,
                        1.0,
                        1799143734.797123,
                        Double.MAX_VALUE,
                        Double.POSITIVE_INFINITY,
                        Double.NaN);
            case DECIMAL ->
                Stream.of(
                                BigInteger.ZERO,
                                BigInteger.ONE,
                                BigInteger.valueOf(128),
                                BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE))
                        .flatMap(digits -> Stream.of(digits, digits.negate()))
                        .map(digits -> new BigDecimal(digits, type.scale()));
            case DATE -> TIMESTAMPS.stream().map(LocalDateTime::parse).map(LocalDateTime::toLocalDate);
            case TIME -> TIMESTAMPS.stream().map(LocalDateTime::parse).map(LocalDateTime::toLocalTime);
            case TIMESTAMP -> TIMESTAMPS.stream().map(LocalDateTime::parse);
            case TIMESTAMPTZ ->
                TIMESTAMPS.stream().map(text -> LocalDateTime.parse(text).toInstant(ZoneOffset.UTC));
            case STRING -> STRINGS.stream();
            case UUID ->
                Stream.of(
                        new UUID(0, 0),
                        new UUID(0, -1),
                        new UUID(Long.MAX_VALUE, 0),
                        new UUID(Long.MIN_VALUE, 0),
                        new UUID(-1, -1));
            case BINARY ->
                Stream.of("", "00", "0000", "5c78", "7f", "80", "ff", "ff".repeat(300))
                        .map(hex -> ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
        };
    }

    private Object randomValue(ScalarType type) {
        return switch (type.kind()) {
            case NESTED -> throw new AssertionError("expected a scalar");
            case BOOLEAN -> random.nextBoolean();
            case INT -> random.nextInt() >> random.nextInt(Integer.SIZE);
            case LONG -> random.nextLong() >> random.nextInt(Long.SIZE);
            case FLOAT -> Float.valueOf(Float.intBitsToFloat(random.nextInt()));
            case DOUBLE -> Double.valueOf(Double.longBitsToDouble(random.nextLong()));
            case DECIMAL -> {
                BigInteger digits = new BigInteger(1 + random.nextInt(3 * type.precision()), random);
                yield new BigDecimal(random.nextBoolean() ? digits : digits.negate(), type.scale());
            }
            case DATE -> LocalDate.from(randomTimestamp());
            case TIME -> LocalTime.from(randomTimestamp());
            case TIMESTAMP -> randomTimestamp();
            case TIMESTAMPTZ -> randomTimestamp().toInstant(ZoneOffset.UTC);
            case STRING -> Long.toString(random.nextLong() >>> random.nextInt(Long.SIZE), Character.MAX_RADIX);
            case UUID -> new UUID(random.nextLong(), random.nextLong());
            case BINARY -> {
                byte[] bytes = new byte[random.nextInt(40)];
                random.nextBytes(bytes);
                yield ByteBuffer.wrap(bytes);
            }
        };
    }

    private LocalDateTime randomTimestamp() {
        return FIRST.plus(random.nextLong(ChronoUnit.MICROS.between(FIRST, LAST)), ChronoUnit.MICROS);
    }
}
