package io.fedcat.engines.flight.link;

import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.arrow.ArrowTypes;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What a client's headers say about the harm that Arrow's JDBC driver may do to its statements and values.
 *
 * @param isOwnDriver whether it is fedcat's JDBC driver, which prevents that harm
 * @param mayBeJdbc whether it may be Arrow's bare driver, which has the user agent of any Java client of gRPC
 * @param zone that of the client's JVM; null if it has not named one
 * @param readsAnyTime whether it has said that it reads dates and times without that driver's {@code java.sql} classes
 */
public record JavaClient(
        boolean isOwnDriver, boolean mayBeJdbc, @Nullable ZoneId zone, boolean readsAnyTime) {
    public static JavaClient of(Request request) {
        Map<String, String> headers = request.headers();
        boolean isOwnDriver = headers.containsKey(Request.DRIVER);
        return new JavaClient(
                isOwnDriver,
                !isOwnDriver && String.valueOf(headers.get(Request.USER_AGENT)).contains("grpc-java"),
                zoneOf(headers.get(Request.JVM_ZONE)),
                "unchecked".equalsIgnoreCase(headers.get(Request.READ_TIMES)));
    }

    /** Call it before a prepared statement gets parameters or changes rows. */
    public void requireSoundDriver() {
        if (mayBeJdbc) {
            throw Statuses.of(
                    CallStatus.INVALID_ARGUMENT,
                    "Arrow's Java drivers change some parameters, and lose or repeat some statements, so they may prepare only"
                            + " queries without parameters. Nothing was changed. For JDBC, use fedcat-jdbc.jar and"
                            + " jdbc:fedcat://HOST:PORT. For ADBC, write the values into the SQL, and do not call prepare()");
        }
    }

    /**
     * Whether the client may be that driver in a JVM outside UTC. It shifts Arrow's times and timestamps by its JVM's zone. UTC has
     * several names, such as Debian's Etc/UTC.
     */
    public boolean zoneBlind() {
        return mayBeJdbc && (zone == null || !zone.normalized().equals(ZoneOffset.UTC));
    }

    /** The columns of a prepared statement as this client gets them. JDBC prepares every statement. */
    public Schema preparedColumns(Schema columns) {
        if (isOwnDriver) {
            return ArrowTypes.forOwnDriver(columns);
        }
        return mayBeJdbc ? ArrowTypes.withNestedTimesAsText(columns) : columns;
    }

    private static @Nullable ZoneId zoneOf(@Nullable String name) {
        try {
            return name == null ? null : ZoneId.of(name);
        } catch (DateTimeException unknownZone) {
            return null;
        }
    }
}
