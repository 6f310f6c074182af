package io.fedcat.engines.flight.runner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fedcat.engines.flight.arrow.ArrowMemory;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.function.Consumer;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.BigIntVector;
import org.apache.arrow.vector.DateDayVector;
import org.apache.arrow.vector.DateMilliVector;
import org.apache.arrow.vector.Decimal256Vector;
import org.apache.arrow.vector.DecimalVector;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.Float2Vector;
import org.apache.arrow.vector.Float8Vector;
import org.apache.arrow.vector.IntVector;
import org.apache.arrow.vector.LargeVarBinaryVector;
import org.apache.arrow.vector.LargeVarCharVector;
import org.apache.arrow.vector.NullVector;
import org.apache.arrow.vector.TimeMilliVector;
import org.apache.arrow.vector.TimeNanoVector;
import org.apache.arrow.vector.TimeSecVector;
import org.apache.arrow.vector.TimeStampNanoTZVector;
import org.apache.arrow.vector.TimeStampSecVector;
import org.apache.arrow.vector.UInt1Vector;
import org.apache.arrow.vector.UInt2Vector;
import org.apache.arrow.vector.UInt4Vector;
import org.apache.arrow.vector.UInt8Vector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.ViewVarBinaryVector;
import org.apache.arrow.vector.ViewVarCharVector;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.DictionaryEncoding;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each constant is read back by DuckDB. */
class ConstantsTest {
    private final BufferAllocator memory = ArrowMemory.newAllocator();
    private final Connection duckdb = DriverManager.getConnection("jdbc:duckdb:");

    ConstantsTest() throws IOException, SQLException {}

    @AfterEach
    void close() throws SQLException {
        duckdb.close();
        memory.close();
    }

    @Test
    void numbersKeepTheirValuesAndTheirWidth() throws SQLException {
        assertThat(read(new UInt1Vector("p", memory), it -> it.setSafe(0, 200))).isEqualTo("INTEGER 200");
        assertThat(read(new UInt2Vector("p", memory), it -> it.setSafe(0, 60_000)))
                .isEqualTo("INTEGER 60000");
        assertThat(read(new UInt4Vector("p", memory), it -> it.setSafe(0, -1))).isEqualTo("BIGINT 4294967295");
        assertThat(read(new UInt8Vector("p", memory), it -> it.setSafe(0, -1)))
                .isEqualTo("UBIGINT 18446744073709551615");
        assertThat(read(new BigIntVector("p", memory), it -> it.setSafe(0, -7))).isEqualTo("BIGINT -7");
        assertThat(read(new Float8Vector("p", memory), it -> it.setSafe(0, 1e300)))
                .isEqualTo("DOUBLE 1e+300");
        assertThat(read(new DecimalVector("p", memory, 9, 3), it -> it.setSafe(0, new BigDecimal("-0.005"))))
                .isEqualTo("DECIMAL(3,3) -.005");
        assertThat(read(new NullVector("p"), it -> {})).endsWith(" null");
    }

    @Test
    void timesKeepTheirValuesInEveryUnit() throws SQLException {
        assertThat(read(new TimeSecVector("p", memory), it -> it.setSafe(0, 3600)))
                .isEqualTo("TIME 01:00:00");
        assertThat(read(new TimeMilliVector("p", memory), it -> it.setSafe(0, 1)))
                .isEqualTo("TIME 00:00:00.001");
        assertThat(read(new TimeNanoVector("p", memory), it -> it.setSafe(0, 1000)))
                .isEqualTo("TIME 00:00:00.000001");
        assertThat(read(new TimeStampSecVector("p", memory), it -> it.setSafe(0, -60)))
                .isEqualTo("TIMESTAMP 1969-12-31 23:59:00");
        assertThat(read(new DateDayVector("p", memory), it -> it.setSafe(0, 2_932_897)))
                .isEqualTo("DATE 10000-01-01");
        assertThat(read(new DateDayVector("p", memory), it -> it.setSafe(0, -719_529)))
                .isEqualTo("DATE 0002-12-31 (BC)");
    }

    @Test
    void textAndBinaryKeepTheirValuesInEveryLayout() throws SQLException {
        byte[] text = "it's longer than a view".getBytes(UTF_8);
        assertThat(read(new LargeVarCharVector("p", memory), it -> it.setSafe(0, text)))
                .isEqualTo("VARCHAR it's longer than a view");
        assertThat(read(new ViewVarCharVector("p", memory), it -> it.setSafe(0, text)))
                .isEqualTo("VARCHAR it's longer than a view");
        assertThat(read(new LargeVarBinaryVector("p", memory), it -> it.setSafe(0, new byte[] {-1})))
                .isEqualTo("BLOB \\xFF");
        assertThat(read(new ViewVarBinaryVector("p", memory), it -> it.setSafe(0, new byte[] {-1})))
                .isEqualTo("BLOB \\xFF");
    }

    @Test
    void textKeepsItsSpacesAfterACommentWithAQuote() throws SQLException {
        String text = "a\u3000b\u00a0c\u200b\u2060\ufeff";
        try (LargeVarCharVector vector = new LargeVarCharVector("p", memory);
                Statement statement = duckdb.createStatement()) {
            vector.setSafe(0, text.getBytes(UTF_8));
            vector.setValueCount(1);
            String query = "/* it's */ SELECT " + Constants.of(vector, "VARCHAR", false);
            try (ResultSet result = statement.executeQuery(query)) {
                assertThat(result.next()).isTrue();
                assertThat(result.getString(1)).isEqualTo(text);
            }
        }
    }

    @Test
    void whatCouldNotKeepItsValueIsRefused() {
        ArrowType.Int code = new ArrowType.Int(32, true);
        FieldType encoded = new FieldType(true, code, new DictionaryEncoding(1, false, code));
        assertRefused(new IntVector("p", encoded, memory), it -> it.setSafe(0, 0), "dictionary");
        assertRefused(new Float2Vector("p", memory), it -> it.setSafeWithPossibleTruncate(0, 1.5f), "supported type");
        assertRefused(new DateMilliVector("p", memory), it -> it.setSafe(0, 0), "found Date");
        assertRefused(new TimeNanoVector("p", memory), it -> it.setSafe(0, 1), "whole microseconds");
        assertRefused(new TimeStampNanoTZVector("p", memory, "UTC"), it -> it.setSafe(0, 1), "whole microseconds");
        assertRefused(new TimeSecVector("p", memory), it -> it.setSafe(0, 86_401), "out of range");
        assertRefused(new VarCharVector("p", memory), it -> it.setSafe(0, new byte[] {-1}), "well-formed");
        assertRefused(
                new Decimal256Vector("p", memory, 40, 0),
                it -> it.setSafe(0, new BigDecimal("1".repeat(40))),
                "at most 38 digits");
    }

    private <V extends FieldVector> void assertRefused(V vector, Consumer<V> fill, String reason) {
        assertThatThrownBy(() -> read(vector, fill)).hasMessageContaining(reason);
    }

    /** The type and the text of the constant. */
    private <V extends FieldVector> String read(V vector, Consumer<V> fill) throws SQLException {
        try (vector;
                Statement statement = duckdb.createStatement()) {
            fill.accept(vector);
            vector.setValueCount(1);
            String constant = Constants.of(vector, "INVALID", false);
            try (ResultSet result =
                    statement.executeQuery("SELECT typeof(%1$s), (%1$s)::varchar".formatted(constant))) {
                assertThat(result.next()).isTrue();
                return result.getString(1) + " " + result.getString(2);
            }
        }
    }
}
