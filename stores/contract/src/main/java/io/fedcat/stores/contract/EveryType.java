package io.fedcat.stores.contract;

import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.Values;
import io.fedcat.model.schema.ScalarType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A column of each type, and rows with the values that a store is most likely to change. */
public final class EveryType {
    /** Each is a type, then values as text. The rows after its last value have null. */
    private static final List<List<String>> COLUMNS = List.of(
            List.of("boolean", "true", "false"),
            List.of("int", "-2147483648", "2147483647", "0"),
            List.of("long", "-9223372036854775808", "9223372036854775807", "9007199254740993"),
            List.of("float", "0.1", "-0.0", "NaN", "-Infinity", "1.4E-45", "16777216", "3.4028235E38"),
            List.of(
                    "double",
                    "0.1",
                    "-0.0",
                    "NaN",
                    "Infinity",
                    "4.9E-324",
                    "1.7976931348623157E308",
                    "3",
                    "1799143734.797123"),
            List.of("decimal(4,2)", "-99.99", "0", "1.5"),
            List.of("decimal(18,0)", "999999999999999999", "-1", "1000"),
            List.of("decimal(38,10)", "-9999999999999999999999999999.9999999999", "0.0000000001"),
            List.of("date", "0001-01-01", "9999-12-31", "1582-10-10", "1969-12-31"),
            List.of("time", "00:00", "23:59:59.999999"),
            List.of("timestamp", "0001-01-01T00:00", "9999-12-31T23:59:59.999999", "1969-12-31T23:59:59.999999"),
            List.of("timestamptz", "0001-01-01T00:00Z", "2027-03-28T02:30:00.000001+01:00", "1969-12-31T23:59:59.5Z"),
            List.of("string", "", "007", "it's \"quoted\"\n", "a\0b", "\u00e9\u20ac\ud83d\ude9a", "long ".repeat(400)),
            List.of("uuid", "00000000-0000-0000-0000-000000000000", "f23e4567-e89b-12d3-a456-426614174000"),
            List.of("binary", "", "AP8A/tynAQ=="));

    private static final int ROWS = 9;

    private EveryType() {}

    /** Adds the columns to a new fixture. */
    public static Fixture addTo(Fixture fixture) {
        Fixture wide = fixture.drop("note");
        for (int i = 0; i < COLUMNS.size(); i++) {
            wide = wide.add(10 + i, "column" + i, COLUMNS.get(i).get(0));
        }
        return wide;
    }

    /** Rows at the first positions of lane 0. */
    public static List<Row> rows() {
        List<Row> rows = new ArrayList<>();
        for (int position = 0; position < ROWS; position++) {
            List<@Nullable Object> values = new ArrayList<>(List.of((long) position));
            for (List<String> column : COLUMNS) {
                ScalarType type = ScalarType.parse(column.get(0));
                values.add(position + 1 < column.size() ? Values.fit(column.get(position + 1), type) : null);
            }
            rows.add(new Row(new Origin(Fixture.SOURCE, 0, position), position, values));
        }
        return rows;
    }
}
