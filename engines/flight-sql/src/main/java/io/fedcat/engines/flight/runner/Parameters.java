package io.fedcat.engines.flight.runner;

import io.fedcat.engines.duckdb.Description;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.arrow.ArrowTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.FloatingPointPrecision;
import org.apache.arrow.vector.types.TimeUnit;
import org.apache.arrow.vector.types.pojo.ArrowType;
import org.apache.arrow.vector.types.pojo.Field;
import org.apache.arrow.vector.types.pojo.FieldType;
import org.apache.arrow.vector.types.pojo.Schema;

/**
 * Announces the parameters of a prepared query, and reads their values. The JDBC driver forces each value into the announced type
 * without a check, so the announced types are those in which it loses least, and not those of the placeholders.
 */
final class Parameters {
    private static final Set<String> WITHIN_INTEGER = Set.of("TINYINT", "UTINYINT", "SMALLINT", "USMALLINT", "INTEGER");
    private static final Set<String> BEYOND_INTEGER = Set.of("UINTEGER", "BIGINT", "UBIGINT", "HUGEINT", "UHUGEINT");

    /** Marks the announcement of a parameter that the query casts. JDBC sends the announcement back with the value. */
    private static final String CAST = "fedcat:cast";

    private Parameters() {}

    static Schema announce(Description query, JavaClient client) {
        boolean takesInt64 = !client.mayBeJdbc() || client.bindsLongs();
        return new Schema(IntStream.rangeClosed(1, query.parameterTypes().size())
                .mapToObj(number -> announce(
                        new ResultColumn("$" + number, query.parameterTypes().get(number - 1)),
                        query.cast().contains(number),
                        takesInt64 && query.castToBigint().contains(number)))
                .toList());
    }

    /** @param placeholders the types that DuckDB inferred, in order */
    static List<String> constantsIn(FlightStream values, List<String> placeholders, JavaClient client) {
        List<List<String>> rows = rowsIn(values, placeholders, client, 1);
        return rows.isEmpty() ? List.of() : rows.get(0);
    }

    /** The constants of each run of a batch. */
    static List<List<String>> rowsIn(FlightStream values, List<String> placeholders, JavaClient client, int most) {
        List<List<String>> rows = new ArrayList<>();
        while (values.next()) {
            if (values.getRoot().getRowCount() > most - rows.size()) {
                throw Statuses.of(
                        CallStatus.INVALID_ARGUMENT,
                        "expected %s of parameters; found more"
                                .formatted(most == 1 ? "one row" : "at most " + most + " rows"));
            }
            if (values.getRoot().getRowCount() == 1) {
                rows.add(constantsOf(values.getRoot(), placeholders, client));
                continue;
            }
            for (int row = 0; row < values.getRoot().getRowCount(); row++) {
                try (VectorSchemaRoot one = values.getRoot().slice(row, 1)) {
                    rows.add(constantsOf(one, placeholders, client));
                }
            }
        }
        return rows;
    }

    private static List<String> constantsOf(VectorSchemaRoot row, List<String> placeholders, JavaClient client) {
        List<FieldVector> vectors = row.getFieldVectors();
        return IntStream.range(0, vectors.size())
                .mapToObj(at ->
                        Constants.of(vectors.get(at), at < placeholders.size() ? placeholders.get(at) : "", client))
                .toList();
    }

    static boolean isCast(Field announced) {
        return announced.getMetadata().containsKey(CAST);
    }

    static boolean fitsInteger(String type) {
        return WITHIN_INTEGER.contains(type);
    }

    static boolean isWhole(String type) {
        return fitsInteger(type) || BEYOND_INTEGER.contains(type);
    }

    private static Field announce(ResultColumn placeholder, boolean cast, boolean castToBigint) {
        Field field = ArrowTypes.schemaOf(List.of(placeholder)).getFields().get(0);
        ArrowType type = field.getType();
        if (castToBigint) {
            type = new ArrowType.Int(64, true);
        } else if (isWhole(placeholder.type()) || type instanceof ArrowType.FloatingPoint) {
            // As an integer, 1.5 would arrive as 1.
            type = new ArrowType.FloatingPoint(FloatingPointPrecision.DOUBLE);
        } else if (type instanceof ArrowType.Time) {
            // The driver writes milliseconds, whatever the unit.
            type = new ArrowType.Time(TimeUnit.MILLISECOND, 32);
        } else if (type instanceof ArrowType.Timestamp timestamp) {
            type = new ArrowType.Timestamp(TimeUnit.MILLISECOND, timestamp.getTimezone());
        }
        Map<String, String> metadata = new HashMap<>(field.getMetadata());
        if (cast) {
            metadata.put(CAST, "true");
        }
        return new Field(field.getName(), new FieldType(true, type, null, metadata), field.getChildren());
    }
}
