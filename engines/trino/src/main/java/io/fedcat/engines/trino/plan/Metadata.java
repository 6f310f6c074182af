package io.fedcat.engines.trino.plan;

import static java.util.stream.Collectors.toMap;

import io.fedcat.engines.trino.handles.ColumnRef;
import io.fedcat.engines.trino.handles.ScanHandle;
import io.fedcat.engines.trino.handles.TrinoTypes;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnHandle;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTableHandle;
import io.trino.spi.connector.ConnectorTableMetadata;
import io.trino.spi.connector.ConnectorTableVersion;
import io.trino.spi.connector.Constraint;
import io.trino.spi.connector.ConstraintApplicationResult;
import io.trino.spi.connector.RelationColumnsMetadata;
import io.trino.spi.connector.RelationCommentMetadata;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.Type;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Answers Trino's planner. Trino itself refuses whatever would write, since none of that is overridden here. */
public record Metadata(Names names, Queries queries) implements ConnectorMetadata {
    @Override
    public void beginQuery(ConnectorSession session) {
        queries.begin(session);
    }

    @Override
    public void cleanupQuery(ConnectorSession session) {
        queries.end(session);
    }

    @Override
    public @Nullable ConnectorTableHandle getTableHandle(
            ConnectorSession session,
            SchemaTableName name,
            Optional<ConnectorTableVersion> since,
            Optional<ConnectorTableVersion> asOf) {
        OptionalLong version =
                asOf.map(given -> OptionalLong.of(numberOf(given))).orElse(OptionalLong.empty());
        return names.find(name, table -> queries.of(session).plan(table, version))
                .orElse(null);
    }

    @Override
    public ConnectorTableMetadata getTableMetadata(ConnectorSession session, ConnectorTableHandle handle) {
        Table table = tableOf(handle);
        return new ConnectorTableMetadata(Names.of(table.name()), describe(table));
    }

    @Override
    public Map<String, ColumnHandle> getColumnHandles(ConnectorSession session, ConnectorTableHandle handle) {
        return tableOf(handle).schema().columns().stream()
                .collect(toMap(column -> column.name().toLowerCase(Locale.ROOT), ColumnRef::of));
    }

    @Override
    public ColumnMetadata getColumnMetadata(
            ConnectorSession session, ConnectorTableHandle handle, ColumnHandle column) {
        return describe(((ColumnRef) column).in(tableOf(handle)));
    }

    @Override
    public Optional<ConstraintApplicationResult<ConnectorTableHandle>> applyFilter(
            ConnectorSession session, ConnectorTableHandle handle, Constraint constraint) {
        ScanHandle before = (ScanHandle) handle;
        ScanHandle after = before.where(constraint.getSummary());
        return after.wanted().equals(before.wanted())
                ? Optional.empty()
                : Optional.of(new ConstraintApplicationResult<>(
                        after, constraint.getSummary(), constraint.getExpression(), false));
    }

    /** A namespace exists while it has a table. */
    @Override
    public List<String> listSchemaNames(ConnectorSession session) {
        return names.schemas();
    }

    @Override
    public List<SchemaTableName> listTables(ConnectorSession session, Optional<String> schema) {
        return List.copyOf(names.list(schema).keySet());
    }

    @Override
    public Iterator<RelationColumnsMetadata> streamRelationColumns(
            ConnectorSession session, Optional<String> schema, UnaryOperator<Set<SchemaTableName>> allowed) {
        Map<SchemaTableName, TableName> tables = names.list(schema);
        return allowed.apply(tables.keySet()).stream()
                .map(tables::get)
                .flatMap(name -> names.describe(name).stream())
                .map(table -> RelationColumnsMetadata.forTable(Names.of(table.name()), describe(table)))
                .iterator();
    }

    /** Tables have no comments. To learn that, Trino would add every table to the query's cut. */
    @Override
    public Iterator<RelationCommentMetadata> streamRelationComments(
            ConnectorSession session, Optional<String> schema, UnaryOperator<Set<SchemaTableName>> allowed) {
        return allowed.apply(names.list(schema).keySet()).stream()
                .map(name -> RelationCommentMetadata.forRelation(name, Optional.empty()))
                .iterator();
    }

    private static long numberOf(ConnectorTableVersion given) {
        Type type = given.getVersionType();
        if (!type.equals(IntegerType.INTEGER) && !type.equals(BigintType.BIGINT)) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "expected FOR VERSION AS OF and a number; found a %s. Versions have no times or names"
                            .formatted(type));
        }
        return (Long) given.getVersion();
    }

    private static Table tableOf(ConnectorTableHandle handle) {
        return ((ScanHandle) handle).table();
    }

    private static List<ColumnMetadata> describe(Table table) {
        return table.schema().columns().stream().map(Metadata::describe).toList();
    }

    private static ColumnMetadata describe(Column column) {
        return new ColumnMetadata(column.name(), TrinoTypes.of(column.type()));
    }
}
