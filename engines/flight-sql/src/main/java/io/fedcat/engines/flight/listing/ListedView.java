package io.fedcat.engines.flight.listing;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import io.fedcat.client.FedcatClient;
import io.fedcat.engines.duckdb.Description;
import io.fedcat.engines.duckdb.InformationSchema;
import io.fedcat.engines.duckdb.QueryException;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import io.fedcat.engines.splits.TableNames;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one view of the {@link InformationSchema}, for one caller.
 *
 * @param tables those that the rows tell of
 */
public record ListedView(List<TableName> tables, List<List<@Nullable Object>> rows) {
    private static final int MOST_ROWS = 50_000;
    private static final ObjectWriter JSON = new ObjectMapper().writer().with(JsonWriteFeature.ESCAPE_NON_ASCII);

    public static ListedView of(InformationSchema view, FedcatClient catalog) {
        List<TableName> tables = within(TableNames.all(catalog));
        Stream<List<@Nullable Object>> rows = switch (view) {
            case SCHEMATA ->
                tables.stream().map(TableName::namespace).distinct().map(name -> Listings.row(Listings.CATALOG, name));
            case TABLES ->
                tables.stream()
                        .map(name -> Listings.row(Listings.CATALOG, name.namespace(), name.name(), "BASE TABLE"));
            case COLUMNS -> tables.stream().flatMap(name -> columnsOf(catalog, name));
        };
        return new ListedView(tables, within(rows));
    }

    public byte[] json() {
        try {
            return JSON.writeValueAsBytes(rows);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stream<List<@Nullable Object>> columnsOf(FedcatClient catalog, TableName table) {
        List<ResultColumn> columns =
                Description.columnsOf(Listings.columnsOf(catalog, table).orElse(List.of()));
        return IntStream.range(0, columns.size())
                .mapToObj(at -> Listings.row(
                        Listings.CATALOG,
                        table.namespace(),
                        table.name(),
                        columns.get(at).name(),
                        at + 1,
                        null,
                        "YES",
                        columns.get(at).type()));
    }

    private static <T> List<T> within(Stream<T> all) {
        List<T> some = all.limit(MOST_ROWS + 1).toList();
        if (some.size() > MOST_ROWS) {
            throw new QueryException(
                    "expected at most %s tables or columns in information_schema; found more. Use the driver's listings, SHOW TABLES or DESCRIBE"
                            .formatted(MOST_ROWS));
        }
        return some;
    }
}
