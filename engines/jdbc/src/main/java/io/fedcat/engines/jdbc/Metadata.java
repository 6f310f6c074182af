package io.fedcat.engines.jdbc;

import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;

/** A {@link DatabaseMetaData}. Arrow's driver answers what has no method here, from the server's listings and facts. */
final class Metadata {
    private static final Facade<DatabaseMetaData> FACADE = new Facade<>(DatabaseMetaData.class, Metadata.class);

    private final Session session;
    private final String url;

    Metadata(Session session, String url) {
        this.session = session;
        this.url = url;
    }

    DatabaseMetaData over(DatabaseMetaData arrow) {
        return FACADE.over(this, (method, arguments) -> {
            Object answer = method.invoke(arrow, arguments);
            if (answer instanceof ResultSet listing) {
                session.closeLater(listing);
            }
            return answer;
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

    public boolean supportsBatchUpdates() {
        return true;
    }
}
