package io.fedcat.engines.duckdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.contract.Fixture;
import io.fedcat.stores.core.cache.Cover;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBTableFunctionBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SplitFunctionTest {
    /** DuckDB may also do the work on the thread that asks, so that one is made as bare as DuckDB's own. */
    @Test
    void librariesFindTheirResourcesOnAThreadWithoutAClassLoader(@TempDir Path dir) throws SQLException {
        List<Boolean> hadALoader = new CopyOnWriteArrayList<>();
        Supplier<Stream<Split>> noSplits = () -> Stream.of("the only listing").flatMap(listing -> {
            hadALoader.add(Thread.currentThread().getContextClassLoader() != null);
            return Stream.empty();
        });
        Table table = Fixture.of(SourceKind.FILES, dir.toString()).table();
        ClassLoader before = Thread.currentThread().getContextClassLoader();

        try (Stores stores = new Stores();
                Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
                DuckDBTableFunctionBuilder builder = DuckDBFunctions.tableFunction();
                Statement statement = duckDb.createStatement()) {
            ReadAhead readers = new ReadAhead(
                    new RecentRows(stores, table, new Cover(List.of(), List.of())), TableScan.of(table), rows -> {});
            builder.withName("splits")
                    .withProjectionPushdown()
                    .withFunction(new SplitFunction(readers, TableScan.of(table), noSplits, 0, failure -> {}))
                    .register(duckDb);
            Thread.currentThread().setContextClassLoader(null);
            statement.execute("FROM splits()");
        } finally {
            Thread.currentThread().setContextClassLoader(before);
        }

        assertThat(hadALoader).containsExactly(true);
    }
}
