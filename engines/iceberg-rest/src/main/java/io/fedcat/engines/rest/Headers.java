package io.fedcat.engines.rest;

import io.fedcat.engines.rest.export.Dialect;
import io.fedcat.engines.rest.export.PyIcebergFault;
import io.fedcat.engines.rest.plan.ScanRequest;
import io.fedcat.model.error.ErrorCode;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a request's headers say of its engine. */
final class Headers {
    private static final Pattern OLD_JAVA_CLIENT = Pattern.compile("Apache Iceberg (0|1\\.(\\d|10))\\.");
    private static final Pattern JAVA_CLIENT = Pattern.compile("Apache Iceberg \\d");
    private static final Pattern RECENT_PYICEBERG = Pattern.compile("PyIceberg/(0\\.\\d\\d|[1-9])");

    /** The newest of Iceberg's formats that the caller reads, where its library's release would mislead. */
    private static final String FORMAT_HEADER = "fedcat-format-version";

    private Headers() {}

    /** Polars loads tables through PyIceberg. Iceberg's Java client names its release, and Spark's reader is of the same one. */
    static Dialect dialectOf(HttpServerRequest request) {
        String agent = String.valueOf(request.getHeader(HttpHeaders.USER_AGENT));
        String client = String.valueOf(request.getHeader("X-Client-Version"));
        boolean isOldJava = OLD_JAVA_CLIENT.matcher(client).lookingAt();
        boolean isRecent =
                isRecentJava(client) || RECENT_PYICEBERG.matcher(agent).lookingAt();
        String format = request.getHeader(FORMAT_HEADER);
        if (format != null && !format.matches("[23]")) {
            throw ErrorCode.MALFORMED.exception(
                    "expected the header %s to be 2 or 3; found '%s'", FORMAT_HEADER, format);
        }
        boolean isPython = agent.contains("PyIceberg");
        Set<PyIcebergFault> allowed = Stream.of(PyIcebergFault.values())
                .filter(fault -> isPython && allows(request, fault.header()))
                .collect(Collectors.toUnmodifiableSet());
        return new Dialect(
                isPython, isOldJava, format == null ? isRecent : format.equals("3"), isPython, !isPython, allowed);
    }

    static boolean allows(HttpServerRequest request, String header) {
        return "allow".equalsIgnoreCase(request.getHeader(header));
    }

    // With the header, a load waits for no upload and the engine reads no manifest. It is off because only Spark 4.1
    // names the
    // snapshot that it scans, and because metadata tables then fail. Turn it on for that Spark, on tables that are busy
    // or have
    // many files. See journal/decisions/the-front-plans-the-scan.md.
    static boolean wantsPlans(HttpServerRequest request) {
        String planning = request.getHeader(ScanRequest.HEADER);
        String client = String.valueOf(request.getHeader("X-Client-Version"));
        if (planning != null && !(planning.equals("front") && isRecentJava(client))) {
            throw ErrorCode.MALFORMED.exception(
                    "expected the header %s only as 'front', and from Iceberg's Java library 1.11 or later; found '%.40s' from '%.80s'",
                    ScanRequest.HEADER, planning, client);
        }
        return planning != null;
    }

    private static boolean isRecentJava(String client) {
        return JAVA_CLIENT.matcher(client).lookingAt()
                && !OLD_JAVA_CLIENT.matcher(client).lookingAt();
    }
}
