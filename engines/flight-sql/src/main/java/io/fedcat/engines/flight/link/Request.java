package io.fedcat.engines.flight.link;

import io.fedcat.engines.flight.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One call of Flight, as the server passes it to a runner.
 *
 * @param method its full name in gRPC
 * @param headers the caller's {@link #CREDENTIAL}, and those of {@link #PASSED_HEADERS} that it sent
 * @param messages all that the caller sent, unparsed
 */
public record Request(String method, Map<String, String> headers, List<byte[]> messages) {
    /** It bounds the text of a query, and its parameters. */
    public static final int MAX_BYTES = 4 << 20;

    public static final String CREDENTIAL = "fedcat-credential";
    /** The server sets it if the call is to have only its {@link ThreadShare}. */
    public static final String CROWDED = "fedcat-crowded";

    /** The server sets it to what a prepared statement's handle is to carry, for a driver that sends no credential with that. */
    public static final String PASS = "fedcat-pass";

    public static final String USER_AGENT = "user-agent";

    /**
     * The header in which a Java client names the default time zone of its JVM. With UTC there, JDBC gets times as such and not as
     * text; there is no gain to measure. It is off because the driver shifts times in any other zone, and does not say which it is
     * in. Turn it on for a JVM that runs in UTC. See journal/bugs/queries/jdbc-read-another-instant-outside-utc.md.
     */
    public static final String JVM_ZONE = "fedcat-jvm-zone";

    // With the value "millis", it lets JDBC's setTimestamp bind at all. It is off because the driver
    // drops microseconds unseen. Turn it on if the application's timestamps have none, or if they do not matter.
    // See journal/bugs/queries/jdbc-cut-a-bound-timestamp.md.
    public static final String BOUND_TIMESTAMPS = "fedcat-bound-timestamps";

    // With the value "midnight", it lets JDBC's setDate bind the days up to 1 January 1970. It is off because
    // the driver sends the next day for such a Date that has a time of day. Turn it on if all come from Date.valueOf.
    // See journal/bugs/queries/jdbc-bound-the-next-day.md.
    public static final String BOUND_DATES = "fedcat-bound-dates";

    // With the value "long", it lets JDBC's setLong bind numbers from 2^53 on to ?::bigint. It is off because the
    // driver
    // then cuts a bound 1.9 to 1, unseen. Turn it on if the application binds only a long there.
    // See journal/bugs/queries/jdbc-cut-a-fraction-bound-to-a-bigint.md.
    public static final String BOUND_BIGINTS = "fedcat-bound-bigints";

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

    public static final List<String> PASSED_HEADERS = List.of(
            USER_AGENT,
            JVM_ZONE,
            BOUND_TIMESTAMPS,
            BOUND_DATES,
            BOUND_BIGINTS,
            READ_TIMES,
            AUTOCOMMIT,
            Statement.VERSION);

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
