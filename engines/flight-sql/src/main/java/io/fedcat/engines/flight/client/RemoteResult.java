package io.fedcat.engines.flight.client;

import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import io.fedcat.engines.flight.Statement;
import io.fedcat.engines.flight.arrow.ArrowTypes;
import io.fedcat.engines.flight.arrow.ArrowValues;
import io.fedcat.model.error.ErrorCode;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.arrow.flight.CallStatus;
import org.apache.arrow.flight.FlightRuntimeException;
import org.apache.arrow.flight.FlightStatusCode;
import org.apache.arrow.flight.FlightStream;
import org.apache.arrow.vector.types.pojo.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query that a server runs. One thread may read them, and any other may {@link #cancel}. Reading throws a
 * {@link io.fedcat.model.error.CatalogException} if the catalog refused, and otherwise a {@link SqlServerException}.
 */
public final class RemoteResult implements AutoCloseable {
    private final Failover.Query query;
    private int rowsInBatch;
    private int nextRow;

    RemoteResult(Failover.Query query) {
        this.query = query;
    }

    public List<ResultColumn> columns() {
        return ArrowTypes.columnsOf(schema());
    }

    /** The version of its cut. A query that names no table has none. */
    public Optional<Long> version() {
        return Optional.ofNullable(schema().getCustomMetadata().get(Statement.VERSION))
                .map(Long::valueOf);
    }

    /** The next row, or null after the last. */
    public @Nullable List<@Nullable Object> next() {
        try {
            FlightStream stream = query.answer();
            while (nextRow == rowsInBatch) {
                if (!SilenceWatch.await(query.server(), stream::next, query::cancel)) {
                    return null;
                }
                rowsInBatch = stream.getRoot().getRowCount();
                nextRow = 0;
            }
            return ArrowValues.row(stream.getRoot(), nextRow++);
        } catch (FlightRuntimeException e) {
            throw explain(query.server().url(), e);
        }
    }

    public void cancel() {
        query.cancel();
    }

    @Override
    public void close() {
        query.close();
    }

    private Schema schema() {
        try {
            FlightStream stream = query.answer();
            return SilenceWatch.await(query.server(), stream::getSchema, query::cancel);
        } catch (FlightRuntimeException e) {
            throw explain(query.server().url(), e);
        }
    }

    static RuntimeException explain(URI server, FlightRuntimeException failure) {
        CallStatus status = failure.status();
        String code = status.metadata() == null || !status.metadata().containsKey(Statement.ERROR_CODE)
                ? ""
                : status.metadata().get(Statement.ERROR_CODE);
        Optional<ErrorCode> refusal = Arrays.stream(ErrorCode.values())
                .filter(known -> known.name().equals(code))
                .findAny();
        if (refusal.isPresent()) {
            return refusal.get().exception("%s", status.description());
        }
        if (status.code() == FlightStatusCode.UNAVAILABLE) {
            return new SqlServerException(
                    "could not reach the SQL server at %s: %s. To run the query in this process, give --local"
                            .formatted(
                                    server,
                                    status.cause() == null
                                            ? status.description()
                                            : status.cause().getMessage()),
                    failure);
        }
        return new SqlServerException(status.description(), failure);
    }
}
