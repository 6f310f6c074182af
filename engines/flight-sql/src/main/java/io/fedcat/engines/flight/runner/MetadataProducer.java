package io.fedcat.engines.flight.runner;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Any;
import com.google.protobuf.Message;
import java.time.Duration;
import java.util.List;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.FlightEndpoint;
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
import org.apache.arrow.vector.types.pojo.Schema;

/** Flight SQL's calls about the server and its tables, with which tools fill their trees of schemas. */
abstract class MetadataProducer extends BasicFlightSqlProducer {
    private final Queries queries;
    private final SqlInfoBuilder facts;

    MetadataProducer(Queries queries, Duration timeout) {
        this.queries = queries;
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
    protected final <T extends Message> List<FlightEndpoint> determineEndpoints(
            T request, FlightDescriptor descriptor, Schema schema) {
        return List.of(new FlightEndpoint(new Ticket(Any.pack(request).toByteArray())));
    }

    @Override
    public final void getStreamSqlInfo(CommandGetSqlInfo request, CallContext call, ServerStreamListener client) {
        facts.send(request.getInfoList(), client);
    }

    @Override
    public final void getStreamSchemas(CommandGetDbSchemas request, CallContext call, ServerStreamListener client) {
        Caller caller = Caller.of(call);
        queries.list(Schemas.GET_SCHEMAS_SCHEMA, () -> Listings.schemas(caller, request), client);
    }

    @Override
    public final void getStreamTables(CommandGetTables request, CallContext call, ServerStreamListener client) {
        Caller caller = Caller.of(call);
        Schema schema = request.getIncludeSchema() ? Schemas.GET_TABLES_SCHEMA : Schemas.GET_TABLES_SCHEMA_NO_SCHEMA;
        queries.list(schema, () -> Listings.tables(caller, request), client);
    }

    @Override
    public final void getStreamPrimaryKeys(
            CommandGetPrimaryKeys request, CallContext call, ServerStreamListener client) {
        Caller caller = Caller.of(call);
        queries.list(Schemas.GET_PRIMARY_KEYS_SCHEMA, () -> Listings.primaryKeys(caller, request), client);
    }

    @Override
    public final void getStreamTableTypes(CallContext call, ServerStreamListener client) {
        queries.list(Schemas.GET_TABLE_TYPES_SCHEMA, () -> List.of(Listings.row(Listings.TABLE_TYPE)), client);
    }

    @Override
    public final void getStreamCatalogs(CallContext call, ServerStreamListener client) {
        queries.list(Schemas.GET_CATALOGS_SCHEMA, () -> List.of(Listings.row(Listings.CATALOG)), client);
    }

    @Override
    public final void getStreamTypeInfo(CommandGetXdbcTypeInfo request, CallContext call, ServerStreamListener client) {
        queries.list(Schemas.GET_TYPE_INFO_SCHEMA, List::of, client);
    }

    @Override
    public final void getStreamImportedKeys(
            CommandGetImportedKeys request, CallContext call, ServerStreamListener client) {
        queries.list(Schemas.GET_IMPORTED_KEYS_SCHEMA, List::of, client);
    }

    @Override
    public final void getStreamExportedKeys(
            CommandGetExportedKeys request, CallContext call, ServerStreamListener client) {
        queries.list(Schemas.GET_EXPORTED_KEYS_SCHEMA, List::of, client);
    }

    @Override
    public final void getStreamCrossReference(
            CommandGetCrossReference request, CallContext call, ServerStreamListener client) {
        queries.list(Schemas.GET_CROSS_REFERENCE_SCHEMA, List::of, client);
    }
}
