package io.fedcat.engines.jdbc;

import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.DriverPropertyInfo;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.Objects;
import java.util.Properties;
import java.util.logging.Logger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.arrow.driver.jdbc.ArrowFlightJdbcDriver;
import org.jspecify.annotations.Nullable;

/**
 * The driver for {@code jdbc:fedcat://HOST:PORT}. Arrow's driver carries its calls, and takes its properties. But that one changes
 * values and repeats batches, so it is trusted only with text parameters and with the plain values of a result.
 */
public final class FedcatDriver implements Driver {
    static final int MAJOR_VERSION = 0;
    static final int MINOR_VERSION = 1;

    private static final String PREFIX = "jdbc:fedcat://";

    private static final Pattern NAMESPACE = Pattern.compile("(?<=[?&;])" + Namespace.HEADER + "=([^&;]*)[&;]?");

    static {
        try {
            DriverManager.registerDriver(new FedcatDriver());
        } catch (SQLException e) {
            throw new ExceptionInInitializerError(e);
        }
    }

    @Override
    public @Nullable Connection connect(String url, @Nullable Properties given) throws SQLException {
        if (!acceptsURL(url)) {
            return null;
        }
        Properties all = new Properties();
        if (given != null) {
            given.stringPropertyNames().forEach(name -> all.put(name, given.getProperty(name)));
            all.putAll(given);
        }
        all.put("fedcat-driver", "1");
        // A Session refuses transactions.
        all.put("fedcat-autocommit", "always");
        // Arrow's driver would send it for good.
        Namespace namespace = new Namespace();
        Matcher inUrl = NAMESPACE.matcher(url);
        Object inProperties = all.remove(Namespace.HEADER);
        namespace.set(inUrl.find() ? inUrl.group(1) : Objects.toString(inProperties, ""));
        String arrowUrl = "jdbc:arrow-flight-sql://"
                + inUrl.replaceAll("").replaceFirst("[?&;]$", "").substring(PREFIX.length());
        try {
            Connection arrow = new Stopper()
                    .within(Session.USUAL_SECONDS, () -> new ArrowFlightJdbcDriver().connect(arrowUrl, all));
            return new Session(arrow, url, namespace).facade;
        } catch (SQLException | RuntimeException e) {
            throw Facade.explained(e);
        }
    }

    @Override
    public boolean acceptsURL(String url) {
        return url.startsWith(PREFIX);
    }

    @Override
    public DriverPropertyInfo[] getPropertyInfo(String url, Properties given) {
        return new DriverPropertyInfo[0];
    }

    @Override
    public int getMajorVersion() {
        return MAJOR_VERSION;
    }

    @Override
    public int getMinorVersion() {
        return MINOR_VERSION;
    }

    @Override
    public boolean jdbcCompliant() {
        return false;
    }

    @Override
    public Logger getParentLogger() throws SQLFeatureNotSupportedException {
        throw Facade.unsupported("getParentLogger");
    }
}
