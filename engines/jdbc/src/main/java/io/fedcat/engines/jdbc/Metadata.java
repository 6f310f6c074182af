package io.fedcat.engines.jdbc;

import static java.util.Objects.requireNonNullElse;

import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A {@link DatabaseMetaData}. What has no method here is one of the {@link Facts}, or else Arrow's driver asks the server. */
final class Metadata {
    private static final Facade<DatabaseMetaData> FACADE = new Facade<>(DatabaseMetaData.class, Metadata.class);

    private static final Pattern NUMBER = Pattern.compile("\\d{1,9}");

    private final Session session;
    private final String url;

    Metadata(Session session, String url) {
        this.session = session;
        this.url = url;
    }

    DatabaseMetaData over(DatabaseMetaData arrow) {
        return FACADE.over(this, (method, arguments) -> {
            Optional<Object> fact = Facts.answerTo(method);
            return fact.isPresent() ? fact.get() : session.briefly(() -> ask(arrow, method, arguments));
        });
    }

    public Connection getConnection() {
        return session.facade;
    }

    /** Without its properties, which may hold a credential. */
    public String getURL() {
        return url.split("[?;]", 2)[0];
    }

    public String getDriverName() {
        return "fedcat JDBC driver";
    }

    public String getDriverVersion() {
        return getDriverMajorVersion() + "." + getDriverMinorVersion();
    }

    public int getDriverMajorVersion() {
        return FedcatDriver.MAJOR_VERSION;
    }

    public int getDriverMinorVersion() {
        return FedcatDriver.MINOR_VERSION;
    }

    public boolean supportsResultSetType(int type) {
        return type == ResultSet.TYPE_FORWARD_ONLY;
    }

    public boolean supportsResultSetConcurrency(int type, int concurrency) {
        return supportsResultSetType(type) && concurrency == ResultSet.CONCUR_READ_ONLY;
    }

    public boolean supportsResultSetHoldability(int holdability) {
        return holdability == ResultSet.HOLD_CURSORS_OVER_COMMIT;
    }

    public boolean supportsTransactionIsolationLevel(int level) {
        return level == Connection.TRANSACTION_NONE;
    }

    public int getDatabaseMajorVersion() throws SQLException {
        return partOfVersion(0);
    }

    public int getDatabaseMinorVersion() throws SQLException {
        return partOfVersion(1);
    }

    public ResultSet getTypeInfo() {
        return TypeListings.types();
    }

    public ResultSet getColumns(
            @Nullable String catalog, @Nullable String namespaces, @Nullable String tables, @Nullable String columns)
            throws SQLException {
        return session.briefly(
                () -> TypeListings.columns(ArrowInsides.serverOf(session.arrow), catalog, namespaces, tables, columns));
    }

    private int partOfVersion(int place) throws SQLException {
        return NUMBER.matcher(session.facade.getMetaData().getDatabaseProductVersion())
                .results()
                .skip(place)
                .findFirst()
                .map(number -> Integer.parseInt(number.group()))
                .orElse(0);
    }

    /** It gives null for the name of a user who has shown only a credential. */
    private static Object ask(DatabaseMetaData arrow, Method method, @Nullable Object[] arguments) throws SQLException {
        try {
            Object answer = method.invoke(arrow, arguments);
            return answer instanceof ResultSet listing ? Listing.copyOf(listing) : requireNonNullElse(answer, "");
        } catch (ReflectiveOperationException e) {
            throw Facade.explained(e.getCause() instanceof Exception failure ? failure : e);
        }
    }
}
