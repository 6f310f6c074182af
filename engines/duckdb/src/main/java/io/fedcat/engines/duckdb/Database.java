package io.fedcat.engines.duckdb;

import io.fedcat.data.error.MissingDataException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.duckdb.DuckDBDriver;
import org.jspecify.annotations.Nullable;

/**
 * One query's use of a DuckDB. All that runs in it is one transaction, so {@code now()} stands still, and all that it defines is undone
 * when it is closed.
 */
final class Database implements AutoCloseable {
    private static final Pattern MISSING_FILE =
            Pattern.compile("No files found that match the pattern \"(.*)\"|Cannot open file \"(.*)\": No such file");
    private static final Pattern UNKNOWN_TABLE =
            Pattern.compile("^Catalog Error: Table with name \"?(.+?)\"? does not exist");
    /** A query that was run again for its error is quoted as its author wrote it, with the mark below moved to suit. */
    private static final Pattern REPEATED = Pattern.compile("(LINE 1: )EXPLAIN ANALYZE (.*\\n) {16}");

    private static final String LOST_MESSAGE = "Invalid result set";

    private final Instance instance;
    private final Connection connection;
    private final AtomicReference<@Nullable RuntimeException> scanFailure = new AtomicReference<>();
    private final Set<String> allowedFiles = new HashSet<>();
    private final Set<String> allowedDirectories = new HashSet<>();

    private final Queue<Runnable> afterClose = new ConcurrentLinkedQueue<>();

    /** Guarded by this object's lock, so that no interrupt reaches a connection that has been freed. */
    private boolean closed;

    private volatile boolean spoilt;

    Database(Instance instance) {
        this(instance, instance.connect());
        execute("BEGIN");
    }

    private Database(Instance instance, Connection connection) {
        this.instance = instance;
        this.connection = connection;
    }

    /** One that only parses, and so has nothing to undo. A connection and a transaction would take longer than that. */
    static Database forParsing(SqlOptions options) {
        Instance instance = Instances.any(options);
        return new Database(instance, instance.root());
    }

    /** One that may open any file, until it is confined. */
    static Database open(SqlOptions options) {
        return new Database(Instances.unconfined(options));
    }

    /** Keeps its DuckDB from any other query, since this one may leave something behind. */
    void spoil() {
        spoilt = true;
    }

    void execute(String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        } catch (SQLException e) {
            throw explain(e);
        }
    }

    void useThreads(int count) {
        instance.useThreads(count);
    }

    /** Names files that a view reads, so that {@link #confine} leaves them within reach. */
    void allowFiles(String... paths) {
        Collections.addAll(allowedFiles, paths);
    }

    /** As {@link #allowFiles}, for a directory that has only files of one of the query's tables. */
    void allowDirectory(Path directory) {
        allowedDirectories.add(directory.toString());
    }

    /** What its views read. */
    Reach needs(Sandbox sandbox, Set<Long> tables) {
        return new Reach(sandbox, tables, allowedDirectories, allowedFiles);
    }

    /**
     * Denies DuckDB everything but this and its own temporary directory. Nothing can undo that.
     *
     * @return what it was confined to by an earlier query, if that does not cover this. It is then of no use.
     */
    Optional<Reach> confine(Reach needed) {
        Reach earlier = instance.reach();
        if (earlier != null) {
            return Optional.of(earlier).filter(reach -> !reach.covers(needed));
        }
        instance.noteConfinedTo(needed);
        afterClose(() -> Instances.keepASpare(instance.options()));
        allow("allowed_paths", "allowed_files", needed.files());
        allow("allowed_directories", "allowed_directories", needed.directories());
        execute("SET max_temp_directory_size = '%sMiB'; SET enable_external_access = false"
                .formatted(needed.sandbox().maxSpillMib()));
        return Optional.empty();
    }

    private void allow(String setting, String variable, Set<String> paths) {
        if (!paths.isEmpty()) {
            setVariable(variable, String.join("\0", paths));
            execute("SET %s = string_split(getvariable('%s'), chr(0))".formatted(setting, variable));
        }
    }

    void setVariable(String name, String value) {
        try (PreparedStatement statement = connection.prepareStatement("SET VARIABLE %s = ?".formatted(name))) {
            statement.setString(1, value);
            statement.execute();
        } catch (SQLException e) {
            throw explain(e);
        }
    }

    /** Runs a query that gives one string. */
    String text(String sql) {
        try (Statement statement = connection.createStatement();
                ResultSet result = statement.executeQuery(sql)) {
            result.next();
            return result.getString(1);
        } catch (SQLException e) {
            throw explain(e);
        }
    }

    /** Not through a prepared statement: DuckDB would plan that again anyway, and then scan for its rows on one thread. */
    ResultSet stream(String sql) throws SQLException {
        return connection.createStatement().executeQuery(sql);
    }

    PreparedStatement prepare(String sql) {
        try {
            return connection.prepareStatement(sql);
        } catch (SQLException e) {
            throw explain(e);
        }
    }

    void requireBinding(String sql) {
        try {
            prepare(sql).close();
        } catch (SQLException e) {
            throw explain(e);
        }
    }

    /** Returns the SQL that calls it. */
    String register(SplitFunction function) {
        return instance.functions().add(function);
    }

    /** See {@link MaskFunction#add}. */
    String mask(List<LiveCopies.Masked> ofFiles) {
        return instance.masks().add(ofFiles);
    }

    /** Makes what is running, or the next fetch of a streaming result, fail soon. Any thread may call this. */
    synchronized void interrupt() {
        if (!closed) {
            spoil();
            Interrupts.send(connection);
        }
    }

    /** Runs a task once DuckDB can no longer read any file. Any thread may call this. */
    void afterClose(Runnable task) {
        afterClose.add(task);
    }

    /** Keeps what a scan in Java threw, since DuckDB passes on only its text. */
    void noteScanFailure(RuntimeException failure) {
        scanFailure.compareAndSet(null, failure);
    }

    /** Whether nothing is known of this error but that it happened. The driver loses those that precede a stream's first row. */
    boolean hasLost(SQLException error) {
        return scanFailure.get() == null && String.valueOf(error.getMessage()).endsWith(LOST_MESSAGE);
    }

    /** Undoes all that was defined, and stops streaming, so that errors keep their messages. */
    void restartWithoutStreaming() {
        spoil();
        execute("ROLLBACK; SET %s = false; BEGIN".formatted(DuckDBDriver.JDBC_STREAM_RESULTS));
    }

    RuntimeException explain(SQLException error) {
        // Some errors leave the whole of DuckDB unusable.
        spoil();
        RuntimeException failure = scanFailure.get();
        if (failure != null) {
            return failure;
        }
        String message = REPEATED.matcher(String.valueOf(error.getMessage())).replaceFirst("$1$2");
        Matcher missing = MISSING_FILE.matcher(message);
        if (missing.find()) {
            return new MissingDataException(
                    "expected the file %s; found none".formatted(missing.group(missing.group(1) == null ? 2 : 1)));
        }
        if (hasLost(error)) {
            return new QueryException(
                    "DuckDB could not give the result, and did not say why. A row may be too large for the query's memory",
                    error);
        }
        Matcher table = UNKNOWN_TABLE.matcher(message);
        // DuckDB would go on to suggest one of its own tables.
        return new QueryException(
                table.find() ? "expected a table as namespace.name; found '%s'".formatted(table.group(1)) : message,
                error);
    }

    /** No scan runs once this returns. */
    @Override
    public void close() {
        synchronized (this) {
            if (closed) {
                return;
            }
            closed = true;
        }
        try {
            if (!connection.equals(instance.root())) {
                connection.close();
            }
        } catch (SQLException e) {
            throw explain(e);
        } finally {
            instance.functions().clear();
            instance.masks().clear();
            if (!spoilt && instance.isWorthKeeping()) {
                Instances.giveBack(instance);
            } else {
                Instances.shutDown(instance);
                Instances.keepASpare(instance.options());
            }
            Stream.generate(afterClose::poll).takeWhile(Objects::nonNull).forEach(Runnable::run);
        }
    }
}
