package io.fedcat.engines.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import org.apache.arrow.driver.jdbc.ArrowFlightConnection;
import org.apache.arrow.driver.jdbc.ArrowFlightJdbcVectorSchemaRootResultSet;
import org.apache.arrow.driver.jdbc.ArrowFlightPreparedStatement;
import org.apache.arrow.driver.jdbc.client.ArrowFlightSqlClientHandler;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.flight.CallOption;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.driver.jdbc.shaded.org.apache.arrow.vector.types.pojo.Field;

/** What Arrow's driver offers no call for. Its version is fixed, since it is part of our jar. */
final class ArrowInsides {
    private ArrowInsides() {}

    /** They have the types inside each column. */
    static List<Field> fieldsOf(ResultSet arrow) throws SQLException {
        return ((VectorSchemaRoot) read(ArrowFlightJdbcVectorSchemaRootResultSet.class, "vectorSchemaRoot", arrow))
                .getSchema()
                .getFields();
    }

    /** Closing frees them only if the server answers. Otherwise the connection fails to close. */
    static void freeParameters(PreparedStatement arrow) throws SQLException {
        ((ArrowFlightSqlClientHandler.PreparedStatement)
                        read(ArrowFlightPreparedStatement.class, "preparedStatement", arrow))
                .setParameters(null);
    }

    static ArrowFlightSqlClientHandler serverOf(Connection arrow) throws SQLException {
        return (ArrowFlightSqlClientHandler) read(ArrowFlightConnection.class, "clientHandler", arrow);
    }

    @SuppressWarnings("unchecked") // It is the field's type.
    static void addToEachCall(Connection arrow, CallOption option) throws SQLException {
        ((Set<CallOption>) read(ArrowFlightSqlClientHandler.class, "options", serverOf(arrow))).add(option);
    }

    private static Object read(Class<?> type, String name, Object owner) throws SQLException {
        try {
            var field = type.getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new SQLException("expected the version of Arrow's driver that fedcat-jdbc.jar has; found another", e);
        }
    }
}
