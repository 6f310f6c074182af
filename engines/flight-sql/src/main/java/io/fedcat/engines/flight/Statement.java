package io.fedcat.engines.flight;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.UUID;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.impl.FlightSql.TicketStatementQuery;
import org.jspecify.annotations.Nullable;

/**
 * What a ticket or the handle of a prepared statement holds. The client keeps it, so the server remembers nothing between calls,
 * and any server of a catalog can take the next call. A forged one gains nothing: its SQL is checked like any other.
 *
 * @param id names one run of it, for cancelling
 * @param template the SQL as it was prepared, with its placeholders
 * @param sql the SQL to run
 * @param columns the columns that the client was told to expect; null if it was told none
 */
public record Statement(
        String id, String template, String sql, @Nullable List<ResultColumn> columns) {
    /** The header that asks for a retained version, and the key of a result's metadata that names the version that was read. */
    public static final String VERSION = "fedcat-version";

    /** The trailer that holds the catalog's error code, if the catalog refused. */
    public static final String ERROR_CODE = "fedcat-error";

    private static final ObjectMapper JSON = new ObjectMapper();

    public static Statement of(ByteString handle) {
        try {
            return JSON.readValue(handle.toByteArray(), Statement.class);
        } catch (IOException e) {
            throw CallStatus.INVALID_ARGUMENT
                    .withDescription("expected a ticket or a handle that this server made")
                    .toRuntimeException();
        }
    }

    /** A ticket for one run of a query. */
    public static Ticket ticket(String sql, @Nullable List<ResultColumn> columns) {
        Statement run = new Statement(UUID.randomUUID().toString(), "", sql, columns);
        return new Ticket(Any.pack(TicketStatementQuery.newBuilder()
                        .setStatementHandle(run.handle())
                        .build())
                .toByteArray());
    }

    public ByteString handle() {
        try {
            return ByteString.copyFrom(JSON.writeValueAsBytes(this));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
