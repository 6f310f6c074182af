package io.fedcat.engines.flight;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Any;
import com.google.protobuf.ByteString;
import io.fedcat.engines.duckdb.Description;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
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
 * @param target the columns that a prepared UPDATE, DELETE or INSERT fills; null for a query.
 * @param id makes the ticket of each run differ, since a run is cancelled by its ticket
 * @param template the SQL as it was prepared, with its placeholders
 * @param sql the SQL to run
 * @param columns the columns that the client was told to expect; null if it was told none
 * @param parameters what was found when the template was prepared; null if it has no placeholder
 * @param timesAsText whether the client was told to expect times and timestamps as text
 * @param prepared whether the query was prepared, as all of JDBC's are
 */
@JsonPropertyOrder("target")
public record Statement(
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String target,
        String id,
        String template,
        String sql,
        @Nullable List<ResultColumn> columns,
        @Nullable Placeholders parameters,
        boolean timesAsText,
        boolean prepared) {
    /**
     * @param types the type that DuckDB inferred for each placeholder
     * @param shape the template's {@link Description#shape}, since its columns' names and types may depend on the values
     * @param typedText whether fedcat's JDBC driver binds them. An earlier release, which would take a type for a part of the text,
     *     refuses a handle that says so.
     */
    public record Placeholders(
            List<String> types,
            String shape,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean typedText) {}

    /** The header that asks for a retained version, and the key of a result's metadata that names the version that was read. */
    public static final String VERSION = "fedcat-version";

    /** The header with the tag of the catalog that the caller means. A server of another refuses the call. */
    public static final String CATALOG = "fedcat-catalog";

    /**
     * The action with which fedcat's own client runs an UPDATE, a DELETE or an INSERT. Its body is the SQL. Its result is the number of
     * rows and the version, of eight bytes each, since Flight SQL's reply has no place for a version.
     */
    public static final String EXECUTE = "fedcat-execute";

    /** The trailer that holds the catalog's error code, if the catalog refused. */
    public static final String ERROR_CODE = "fedcat-error";

    /** The trailer of a call that failed before it was let change any row. */
    public static final String NOT_BEGUN = "fedcat-not-begun";

    private static final ObjectMapper JSON = new ObjectMapper();

    public static Statement of(ByteString handle) {
        try {
            return JSON.readValue(handle.toByteArray(), Statement.class);
        } catch (IOException e) {
            throw forged();
        }
    }

    /** Whether a handle is that of an UPDATE, a DELETE or an INSERT. It parses nothing, so the gateway may ask. */
    public static boolean changesRows(ByteString handle) {
        return handle.startsWith(ByteString.copyFromUtf8("{\"target\":"));
    }

    /** A query that was not prepared. */
    public static Statement plain(String sql) {
        return new Statement(null, "", "", sql, null, null, false, false);
    }

    public static Statement prepared(String sql, Description description, @Nullable String target, boolean typedText) {
        List<String> types = description.parameterTypes();
        // With parameters, the columns are known only once the values are.
        return types.isEmpty()
                ? new Statement(target, "", sql, sql, description.columns(), null, false, true)
                : new Statement(
                        target,
                        "",
                        sql,
                        sql,
                        null,
                        new Placeholders(types, description.shape(), typedText),
                        false,
                        true);
    }

    /** @param filled the template with a constant for each placeholder */
    public Statement bound(String filled) {
        return new Statement(
                target, "", template, filled, parameters == null ? columns : null, parameters, false, true);
    }

    /** An UPDATE, a DELETE or an INSERT keeps its constants in the place of its SQL. */
    public Statement boundTo(List<String> constants) {
        return bound(JSON.valueToTree(constants).toString());
    }

    /** Those that it was {@link #boundTo}, if any. */
    public List<String> constants() {
        try {
            return sql.equals(template) ? List.of() : List.of(JSON.readValue(sql, String[].class));
        } catch (IOException e) {
            throw forged();
        }
    }

    private static RuntimeException forged() {
        return CallStatus.INVALID_ARGUMENT
                .withDescription("expected a ticket or a handle that this server made")
                .toRuntimeException();
    }

    /** A ticket for one run. */
    public Ticket ticket(@Nullable List<ResultColumn> announced, boolean asText) {
        Statement run = new Statement(
                null,
                UUID.randomUUID().toString(),
                parameters == null ? "" : template,
                sql,
                announced,
                parameters,
                asText,
                prepared);
        return new Ticket(Any.pack(TicketStatementQuery.newBuilder()
                        .setStatementHandle(run.handle())
                        .build())
                .toByteArray());
    }

    /** For a client, who may show the pass in the place of its credential. No line ends inside the JSON, whose reader stops at its end. */
    public ByteString handleWith(String pass) {
        return handle().concat(ByteString.copyFromUtf8("\n" + pass));
    }

    /** It parses nothing, so the gateway may ask. */
    public static String passIn(ByteString handle) {
        String text = handle.toString(StandardCharsets.ISO_8859_1);
        return text.substring(text.lastIndexOf('\n') + 1);
    }

    public ByteString handle() {
        try {
            return ByteString.copyFrom(JSON.writeValueAsBytes(this));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
