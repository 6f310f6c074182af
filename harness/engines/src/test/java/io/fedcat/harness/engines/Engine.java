package io.fedcat.harness.engines;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A query engine that is connected to the tests' catalog. To have another compared, add it to {@link Engines}.
 *
 * <p>Queries are in the SQL that all engines share. They name a table as {@code [namespace.name]}. Values come back as
 * text that {@link io.fedcat.data.row.Values#fit} can read.
 */
public interface Engine extends AutoCloseable {
    Pattern TABLE = Pattern.compile("\\[(\\w+\\.\\w+)]");

    List<List<@Nullable String>> query(String sql);

    List<List<@Nullable String>> queryAt(long version, String sql);

    /** Runs a query with no catalog, as the engine's own users would: its table is the Parquet files of a directory. */
    List<List<@Nullable String>> queryFiles(Path directory, String sql);

    /** This engine, with any settings that it needs to join on floats correctly. */
    default Engine forJoinsOnFloats() {
        return this;
    }

    /** The one value that a query gives. */
    default String one(String sql) {
        return requireNonNull(query(sql).get(0).get(0));
    }

    @Override
    default void close() {}
}
