package io.fedcat.engines.flight.link;

import io.fedcat.engines.flight.Statement;
import io.fedcat.model.Limits;
import io.fedcat.model.error.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One call of Flight, as the server passes it to a runner.
 *
 * @param method its full name in gRPC
 * @param headers the server's own, and those of {@link #PASSED_HEADERS} that the caller sent
 * @param messages all that the caller sent, unparsed
 */
public record Request(String method, Map<String, String> headers, List<byte[]> messages) {
    /** It bounds the text of a query, and its parameters. */
    public static final int MAX_BYTES = 4 << 20;

    /** The server sets it only for a statement, in a runner of that credential's own. */
    public static final String CREDENTIAL = "fedcat-credential";

    /** The server sets it to the catalog's retention. */
    public static final String RETENTION_MS = "fedcat-retention-ms";

    /** The namespace of the tables that a query names without one. */
    public static final String NAMESPACE = "fedcat-namespace";

    /** The server sets it if the call is to have only its {@link ThreadShare}. */
    public static final String CROWDED = "fedcat-crowded";

    /** The server sets it to what a prepared statement's handle is to carry, for a driver that sends no credential with that. */
    public static final String PASS = "fedcat-pass";

    public static final String USER_AGENT = "user-agent";

    /**
     * The header in which a Java client names the default time zone of its JVM. With UTC there, Arrow's JDBC driver gets times as such and not as
     * text; there is no gain to measure. It is off because the driver shifts times in any other zone, and does not say which it is
     * in. Turn it on for a JVM that runs in UTC. See journal/bugs/queries/jdbc-read-another-instant-outside-utc.md.
     */
    public static final String JVM_ZONE = "fedcat-jvm-zone";

    /** fedcat's own JDBC driver sends it. It binds each parameter as its type and text, and reads dates and times as text. */
    public static final String DRIVER = "fedcat-driver";

    // With the value "unchecked", a Java client's prepared statements get every date and time. It is off because JDBC
    // turns
    // a few of them into others. Turn it on for ADBC, or if times arrive as text and dates are read with getString.
    // See journal/bugs/queries/jdbc-read-another-day-or-time.md.
    public static final String READ_TIMES = "fedcat-read-times";

    /**
     * With the value "always", it lets a client change rows. It is off because drivers let an application turn autocommit off and roll
     * back, and tell the server of neither. Turn it on if the application never relies on a rollback.
     * See journal/bugs/queries/a-rollback-left-the-rows-deleted.md.
     */
    public static final String AUTOCOMMIT = "fedcat-autocommit";

    public static final List<String> PASSED_HEADERS =
            List.of(USER_AGENT, JVM_ZONE, DRIVER, READ_TIMES, AUTOCOMMIT, NAMESPACE, Statement.VERSION);

    /** @param bareMethod such as DoGet */
    public boolean is(String bareMethod) {
        return method.endsWith("/" + bareMethod);
    }

    /** The retained version that it asks for; null for the newest. */
    public @Nullable Long version() {
        String version = headers.get(Statement.VERSION);
        if (version != null && !version.matches("\\d{1,18}")) {
            throw ErrorCode.MALFORMED.exception("expected %s to be a version; found '%s'", Statement.VERSION, version);
        }
        return version == null ? null : Long.valueOf(version);
    }

    public Optional<String> namespace() {
        return Optional.ofNullable(headers.get(NAMESPACE))
                .filter(name -> !name.isEmpty())
                .map(name -> Limits.identifier("a namespace in " + NAMESPACE, name));
    }

    public Request with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(header, value);
        return new Request(method, more, messages);
    }

    @Override
    public String toString() {
        return "a call of " + method;
    }
}
