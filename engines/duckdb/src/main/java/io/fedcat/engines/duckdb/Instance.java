package io.fedcat.engines.duckdb;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Objects;
import java.util.Properties;
import org.duckdb.DuckDBColumnType;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBFunctions;
import org.duckdb.DuckDBScalarFunctionBuilder;
import org.duckdb.DuckDBTableFunctionBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A running in-memory DuckDB, which serves one {@link Database} at a time. Between two of them it keeps its threads, the footers of the
 * files that it has read, and its {@link Reach}.
 */
final class Instance implements AutoCloseable {
    /** DuckDB keeps the footer of a file that is long gone, and a busy table replaces its newest files all the time. */
    private static final Duration MAX_AGE = Duration.ofMinutes(2);

    private final SqlOptions options;
    private final Path spills = SpillDirectory.forOneDatabase();
    private final SplitFunctions functions = new SplitFunctions();
    private final MaskFunction masks = new MaskFunction();
    private final long startedAt = System.nanoTime();
    private final DuckDBConnection root;
    private volatile @Nullable Reach reach;
    private volatile int threads = 1;
    private volatile long usedAt = startedAt;

    Instance(SqlOptions options) {
        this.options = options;
        try {
            root = DriverManager.getConnection("jdbc:duckdb:", settings(options, spills))
                    .unwrap(DuckDBConnection.class);
            try (Statement statement = root.createStatement();
                    DuckDBTableFunctionBuilder builder = DuckDBFunctions.tableFunction()) {
                statement.execute("SET GLOBAL TimeZone = 'UTC'; SET GLOBAL parquet_metadata_cache = true");
                builder.withName(SplitFunctions.NAME)
                        .withParameter(long.class)
                        .withProjectionPushdown()
                        .withFunction(functions)
                        .register(root);
            }
            try (DuckDBScalarFunctionBuilder builder = DuckDBFunctions.scalarFunction()) {
                builder.withName(MaskFunction.NAME)
                        .withParameters(DuckDBColumnType.INTEGER, DuckDBColumnType.UBIGINT, DuckDBColumnType.BIGINT)
                        .withReturnType(DuckDBColumnType.BOOLEAN)
                        .withVectorizedFunction(masks)
                        .register(root);
            }
            // The driver lists every function that was ever registered, which would be a leak.
            DuckDBDriver.clearFunctionsRegistry();
        } catch (SQLException e) {
            throw new QueryException("could not start DuckDB: " + e.getMessage(), e);
        }
    }

    private static Properties settings(SqlOptions options, Path spills) {
        Properties settings = new Properties();
        settings.setProperty("threads", "1");
        // Its files are local and have just been checked. Reading them on further threads takes a third more CPU.
        settings.setProperty("async_threads", "0");
        settings.setProperty("memory_limit", options.memoryMib() + "MiB");
        settings.setProperty("temp_directory", spills.toString());
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("autoload_known_extensions", "false");
        // These two keep memory from growing with the table.
        settings.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, "true");
        settings.setProperty("enable_external_file_cache", "false");
        return settings;
    }

    SqlOptions options() {
        return options;
    }

    /** It starts with one, which is the caller's own. */
    int threads() {
        return threads;
    }

    void useThreads(int count) {
        if (count != threads) {
            try (Statement statement = root.createStatement()) {
                statement.execute("SET threads = " + count);
                threads = count;
            } catch (SQLException e) {
                throw new QueryException("could not start DuckDB's threads: " + e.getMessage(), e);
            }
        }
    }

    SplitFunctions functions() {
        return functions;
    }

    MaskFunction masks() {
        return masks;
    }

    Connection root() {
        return root;
    }

    Connection connect() {
        try {
            return root.duplicate();
        } catch (SQLException e) {
            throw new QueryException("could not connect to DuckDB: " + e.getMessage(), e);
        }
    }

    /** Null until it is confined. */
    @Nullable
    Reach reach() {
        return reach;
    }

    void noteConfinedTo(Reach allowed) {
        reach = allowed;
    }

    /** One that has spilled has taken all its memory, which only shutting down is sure to free. */
    boolean isWorthKeeping() {
        return !isOld() && !Files.exists(spills);
    }

    void noteUsed() {
        usedAt = System.nanoTime();
    }

    boolean isUnusedFor(Duration time) {
        return System.nanoTime() - usedAt >= time.toNanos();
    }

    boolean isOld() {
        return System.nanoTime() - startedAt >= MAX_AGE.toNanos();
    }

    /** A cleaner of the temporary directory may have removed the place. */
    boolean canSpill() {
        return Files.isDirectory(Objects.requireNonNull(spills.getParent()));
    }

    @Override
    public void close() {
        try {
            root.close();
        } catch (SQLException e) {
            throw new QueryException("could not stop DuckDB: " + e.getMessage(), e);
        }
    }
}
