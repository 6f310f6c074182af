package io.fedcat.engines.flight.listing;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Any;
import com.google.protobuf.Message;
import io.fedcat.engines.duckdb.ShowTables;
import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.Statuses;
import io.fedcat.engines.flight.arrow.ArrowResults;
import io.fedcat.engines.flight.arrow.ArrowTypes;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightEndpoint;
import org.apache.arrow.flight.FlightProducer.CallContext;
import org.apache.arrow.flight.FlightProducer.ServerStreamListener;
import org.apache.arrow.flight.Ticket;
import org.apache.arrow.flight.sql.BasicFlightSqlProducer;
import org.apache.arrow.flight.sql.SqlInfoBuilder;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetCrossReference;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetDbSchemas;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetExportedKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetImportedKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetPrimaryKeys;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetSqlInfo;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetTables;
import org.apache.arrow.flight.sql.impl.FlightSql.CommandGetXdbcTypeInfo;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlNullOrdering;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlSupportedCaseSensitivity;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlSupportedTransaction;
import org.apache.arrow.flight.sql.impl.FlightSql.TicketStatementQuery;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/** Flight SQL's calls about the server and its tables, with which tools fill their trees of schemas. */
final class MetadataProducer extends BasicFlightSqlProducer {
    private final BufferAllocator memory;
    private final SqlInfoBuilder facts;

    MetadataProducer(BufferAllocator memory, Duration timeout) {
        this.memory = memory;
        this.facts = new SqlInfoBuilder()
                .withFlightSqlServerName("fedcat")
                .withFlightSqlServerVersion(
                        requireNonNullElse(MetadataProducer.class.getPackage().getImplementationVersion(), "0"))
                .withFlightSqlServerArrowVersion("20.0.0")
                .withFlightSqlServerReadOnly(false)
                .withFlightSqlServerSql(true)
                .withFlightSqlServerSubstrait(false)
                .withFlightSqlServerCancel(true)
                .withFlightSqlServerTransaction(SqlSupportedTransaction.SQL_SUPPORTED_TRANSACTION_NONE)
                .withFlightSqlServerStatementTimeout((int) Math.min(Integer.MAX_VALUE, timeout.toMillis()))
                .withSqlTransactionsSupported(false)
                .withSqlBatchUpdatesSupported(false)
                .withSqlStoredProceduresSupported(false)
                .withSqlDdlCatalog(false)
                .withSqlDdlSchema(false)
                .withSqlDdlTable(false)
                .withSqlAllTablesAreSelectable(true)
                .withSqlSupportsColumnAliasing(true)
                .withSqlIdentifierQuoteChar("\"")
                .withSqlSearchStringEscape("\\")
                .withSqlExtraNameCharacters("")
                .withSqlSchemaTerm("namespace")
                .withSqlCatalogTerm("")
                .withSqlProcedureTerm("")
                .withSqlCatalogAtStart(true)
                .withSqlKeywords(new String[] {"PIVOT", "QUALIFY", "SUMMARIZE", "UNPIVOT"})
                .withSqlNullOrdering(SqlNullOrdering.SQL_NULLS_SORTED_AT_END)
                .withSqlIdentifierCase(SqlSupportedCaseSensitivity.SQL_CASE_SENSITIVITY_UNKNOWN)
                .withSqlQuotedIdentifierCase(SqlSupportedCaseSensitivity.SQL_CASE_SENSITIVITY_UNKNOWN);
    }

    /** The ticket of a listing is the request itself. An endpoint without a location means "on this connection". */
    @Override
    protected <T extends Message> List<FlightEndpoint> determineEndpoints(
            T request, FlightDescriptor descriptor, Schema schema) {
        return List.of(new FlightEndpoint(new Ticket(Any.pack(request).toByteArray())));
    }

    @Override
    public void getStreamSqlInfo(CommandGetSqlInfo request, CallContext call, ServerStreamListener client) {
        facts.send(request.getInfoList(), client);
    }

    @Override
    public void getStreamSchemas(CommandGetDbSchemas request, CallContext call, ServerStreamListener client) {
        Asker caller = Asker.of(call);
        list(Schemas.GET_SCHEMAS_SCHEMA, () -> Listings.schemas(caller, request), client);
    }

    @Override
    public void getStreamTables(CommandGetTables request, CallContext call, ServerStreamListener client) {
        Asker caller = Asker.of(call);
        Schema schema = request.getIncludeSchema() ? Schemas.GET_TABLES_SCHEMA : Schemas.GET_TABLES_SCHEMA_NO_SCHEMA;
        list(schema, () -> Listings.tables(caller, request), client);
    }

    @Override
    public void getStreamPrimaryKeys(CommandGetPrimaryKeys request, CallContext call, ServerStreamListener client) {
        Asker caller = Asker.of(call);
        list(Schemas.GET_PRIMARY_KEYS_SCHEMA, () -> Listings.primaryKeys(caller, request), client);
    }

    @Override
    public void getStreamTableTypes(CallContext call, ServerStreamListener client) {
        list(Schemas.GET_TABLE_TYPES_SCHEMA, () -> Stream.of(Listings.row(Listings.TABLE_TYPE)), client);
    }

    @Override
    public void getStreamCatalogs(CallContext call, ServerStreamListener client) {
        list(Schemas.GET_CATALOGS_SCHEMA, () -> Stream.of(Listings.row(Listings.CATALOG)), client);
    }

    @Override
    public void getStreamTypeInfo(CommandGetXdbcTypeInfo request, CallContext call, ServerStreamListener client) {
        list(Schemas.GET_TYPE_INFO_SCHEMA, Stream::empty, client);
    }

    @Override
    public void getStreamImportedKeys(CommandGetImportedKeys request, CallContext call, ServerStreamListener client) {
        list(Schemas.GET_IMPORTED_KEYS_SCHEMA, Stream::empty, client);
    }

    @Override
    public void getStreamExportedKeys(CommandGetExportedKeys request, CallContext call, ServerStreamListener client) {
        list(Schemas.GET_EXPORTED_KEYS_SCHEMA, Stream::empty, client);
    }

    @Override
    public void getStreamCrossReference(
            CommandGetCrossReference request, CallContext call, ServerStreamListener client) {
        list(Schemas.GET_CROSS_REFERENCE_SCHEMA, Stream::empty, client);
    }

    /** Only SHOW TABLES comes here. A runner has described it. */
    @Override
    public void getStreamStatement(TicketStatementQuery ticket, CallContext call, ServerStreamListener client) {
        Asker caller = Asker.of(call);
        Statement statement = Statement.of(ticket.getStatementHandle());
        if (!ShowTables.is(statement.sql())) {
            throw Statuses.of(CallStatus.INVALID_ARGUMENT, "expected one query in the ticket; found several");
        }
        Schema schema = ArrowTypes.schemaOf(ShowTables.COLUMNS);
        list(
                statement.prepared() ? caller.client().preparedColumns(schema) : schema,
                () -> caller.tables(null).map(name -> Listings.row(name.toString())),
                client);
    }

    private void list(Schema schema, Supplier<Stream<List<@Nullable Object>>> rows, ServerStreamListener client) {
        ArrowResults.answer(client, () -> {
            var remaining = rows.get().iterator();
            ArrowResults.send(memory, schema, () -> remaining.hasNext() ? remaining.next() : null, client);
        });
    }
}
