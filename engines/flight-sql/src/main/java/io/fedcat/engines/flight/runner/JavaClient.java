package io.fedcat.engines.flight.runner;

import io.fedcat.engines.flight.arrow.ArrowTypes;
import io.fedcat.engines.flight.link.Request;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.apache.arrow.flight.CallHeaders;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What a client's headers say about the harm that the JDBC driver may do to its values.
 *
 * @param mayBeJdbc JDBC has the user agent of any Java client of gRPC
 * @param zone that of the client's JVM; null if it has not named one
 * @param bindsMillis whether the application has said that the timestamps it binds may be cut to milliseconds, as that driver does
 * @param bindsMidnights whether it has said that the dates it binds have no time of day, by which that driver may round them up
 * @param bindsLongs whether it has said that it binds only a {@code long} to {@code ?::bigint}, where that driver cuts a fraction off
 * @param readsAnyTime whether it has said that it reads dates and times without that driver's {@code java.sql} classes
 */
record JavaClient(
        boolean mayBeJdbc,
        @Nullable ZoneId zone,
        boolean bindsMillis,
        boolean bindsMidnights,
        boolean bindsLongs,
        boolean readsAnyTime) {
    static JavaClient of(CallHeaders headers) {
        return new JavaClient(
                String.valueOf(headers.get(Request.USER_AGENT)).contains("grpc-java"),
                zoneOf(headers.get(Request.JVM_ZONE)),
                "millis".equalsIgnoreCase(headers.get(Request.BOUND_TIMESTAMPS)),
                "midnight".equalsIgnoreCase(headers.get(Request.BOUND_DATES)),
                "long".equalsIgnoreCase(headers.get(Request.BOUND_BIGINTS)),
                "unchecked".equalsIgnoreCase(headers.get(Request.READ_TIMES)));
    }

    /**
     * Whether the client may be that driver in a JVM outside UTC. It shifts Arrow's times and timestamps by its JVM's zone. UTC has
     * several names, such as Debian's Etc/UTC.
     */
    boolean zoneBlind() {
        return mayBeJdbc && (zone == null || !zone.normalized().equals(ZoneOffset.UTC));
    }

    /** The columns of a prepared statement as this client gets them. JDBC prepares every statement. */
    Schema preparedColumns(Schema columns) {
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
