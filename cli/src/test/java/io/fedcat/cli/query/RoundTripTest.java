package io.fedcat.cli.query;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.row.Values;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.model.schema.Schema;
import io.fedcat.workers.edit.DateOrder;
import io.fedcat.workers.input.CsvReading;
import io.fedcat.workers.input.CsvRecords;
import io.fedcat.workers.input.InputFormat;
import java.io.ByteArrayInputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.jspecify.annotations.Nullable;

/** What {@code fedcat sql} prints as CSV or JSON, {@code fedcat ingest} reads back to the same values. */
class RoundTripTest {
    private static final long FIRST_MICROSECOND = -62_135_596_800_000_000L;
    private static final long LAST_MICROSECOND = 253_402_300_799_999_999L;

    record Cell(ScalarType type, @Nullable Object value) {}

    @Property(tries = 4000)
    void everyValueSurvives(
            @ForAll("cells") Cell cell, @ForAll boolean csv, @ForAll @IntRange(min = 1, max = 2) int width) {
        List<String> names = List.of("a", "b").subList(0, width);
        List<ResultColumn> columns =
                names.stream().map(name -> new ResultColumn(name, "any")).toList();
        StringWriter printed = new StringWriter();
        (csv ? Format.CSV : Format.JSON)
                .printer(columns, new PrintWriter(printed))
                .print(Collections.nCopies(2, Collections.nCopies(width, cell.value)), true);

        List<Map<String, ?>> rows = (csv ? InputFormat.CSV : InputFormat.JSON_LINES)
                .rows(
                        new ByteArrayInputStream(printed.toString().getBytes(UTF_8)),
                        new CsvReading(
                                CsvRecords.EmptyRows.KEEP, DateOrder.UNKNOWN, new Schema(0, List.of()), List.of()))
                .toList();

        assertThat(rows).hasSize(2);
        for (Map<String, ?> row : rows) {
            for (String name : names) {
                Object read = row.get(name);
                assertThat(read == null ? null : Values.fit(read, cell.type)).isEqualTo(cell.value);
            }
        }
    }

    @Provide
    Arbitrary<Cell> cells() {
        Arbitrary<Long> bits = Arbitraries.randomValue(random -> random.nextLong());
        Arbitrary<Instant> instants = Arbitraries.longs()
                .between(FIRST_MICROSECOND, LAST_MICROSECOND)
                .map(micros -> Instant.EPOCH.plus(micros, ChronoUnit.MICROS));
        Arbitrary<LocalDateTime> times = instants.map(instant -> LocalDateTime.ofInstant(instant, UTC));
        BigInteger largest = BigInteger.TEN.pow(38).subtract(BigInteger.ONE);
        Arbitrary<Double> special = Arbitraries.of(-0.0, 0.1, 1e7, Double.NaN, Double.NEGATIVE_INFINITY);
        Arbitrary<String> awkward =
                Arbitraries.of(",", "\"", "\r", "\n", " ", "\t", "\\", "#", "\0", "\uFEFF", "null", "🚢");
        return Arbitraries.oneOf(
                of("boolean", Arbitraries.of(true, false)),
                of("int", Arbitraries.integers()),
                of("long", Arbitraries.longs()),
                of("float", bits.map(some -> Float.intBitsToFloat(some.intValue()))),
                of("float", special.map(Double::floatValue)),
                of("double", bits.map(Double::longBitsToDouble)),
                of("double", special),
                of(
                        "decimal(38,9)",
                        Arbitraries.bigIntegers()
                                .between(largest.negate(), largest)
                                .map(n -> new BigDecimal(n, 9))),
                of("date", times.map(LocalDateTime::toLocalDate)),
                of("time", times.map(LocalDateTime::toLocalTime)),
                of("timestamp", times),
                of("timestamptz", instants),
                of("string", Arbitraries.strings().ofMaxLength(20)),
                of("string", awkward.list().ofMaxSize(3).map(parts -> String.join("", parts))),
                of("uuid", Combinators.combine(bits, bits).as(UUID::new)),
                of(
                        "binary",
                        Arbitraries.bytes().array(byte[].class).ofMaxSize(5).map(ByteBuffer::wrap)));
    }

    private static Arbitrary<Cell> of(String type, Arbitrary<?> values) {
        return values.injectNull(0.05).map(value -> new Cell(ScalarType.parse(type), value));
    }
}
