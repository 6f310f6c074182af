package io.fedcat.engines.flight.runner;

import io.fedcat.engines.duckdb.Description;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import io.fedcat.engines.flight.Statement.Placeholders;
import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.arrow.ArrowTypes;
import io.fedcat.engines.flight.link.JavaClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.types.pojo.Schema;

/** Announces the parameters of a prepared query, and reads their values. */
final class Parameters {
    private static final Set<String> WITHIN_INTEGER = Set.of("TINYINT", "UTINYINT", "SMALLINT", "USMALLINT", "INTEGER");

    private Parameters() {}

    /** Arrow's JDBC driver forces each value into the announced type, so fedcat's own gives it only text, and finds the type in the name. */
    static Schema announce(Description query, JavaClient client) {
        List<ResultColumn> parameters = new ArrayList<>();
        for (String type : query.parameterTypes()) {
            String name = "$" + (parameters.size() + 1);
            parameters.add(
                    client.isOwnDriver()
                            ? new ResultColumn(name + " " + type, "VARCHAR")
                            : new ResultColumn(name, type));
        }
        return ArrowTypes.schemaOf(parameters);
    }

    static List<String> constantsIn(FlightStream values, Placeholders placeholders) {
        List<List<String>> rows = rowsIn(values, placeholders, 1);
        return rows.isEmpty() ? List.of() : rows.get(0);
    }

    /** The constants of each run of a batch. */
    static List<List<String>> rowsIn(FlightStream values, Placeholders placeholders, int most) {
        List<List<String>> rows = new ArrayList<>();
        while (values.next()) {
            if (values.getRoot().getRowCount() > most - rows.size()) {
                throw Statuses.of(
                        CallStatus.INVALID_ARGUMENT,
                        "expected %s of parameters; found more"
                                .formatted(most == 1 ? "one row" : "at most " + most + " rows"));
            }
            if (values.getRoot().getRowCount() == 1) {
                rows.add(constantsOf(values.getRoot(), placeholders));
                continue;
            }
            for (int row = 0; row < values.getRoot().getRowCount(); row++) {
                try (VectorSchemaRoot one = values.getRoot().slice(row, 1)) {
                    rows.add(constantsOf(one, placeholders));
                }
            }
        }
        return rows;
    }

    private static List<String> constantsOf(VectorSchemaRoot row, Placeholders placeholders) {
        List<FieldVector> vectors = row.getFieldVectors();
        List<String> types = placeholders.types();
        return IntStream.range(0, vectors.size())
                .mapToObj(at ->
                        Constants.of(vectors.get(at), at < types.size() ? types.get(at) : "", placeholders.typedText()))
                .toList();
    }

    static boolean fitsInteger(String type) {
        return WITHIN_INTEGER.contains(type);
    }
}
