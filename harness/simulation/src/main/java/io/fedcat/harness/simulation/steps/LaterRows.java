package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.Cells;
import io.fedcat.harness.simulation.model.Column;
import io.fedcat.harness.simulation.model.NewRows;
import io.fedcat.harness.simulation.model.Sighting;
import io.fedcat.harness.simulation.model.State;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.harness.simulation.world.Job;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.SourceKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.duckdb.DuckDBDriver;
import org.duckdb.DuckDBStruct;
import org.jspecify.annotations.Nullable;

/** The rows that restores have taken from the table. Until a discard, each must come back by itself or be in every export. */
final class LaterRows {
    /**
     * @param status which write of the row it was
     * @param since the first version of the restore that took it
     * @param onlyInLog the location of the log that it had not left by then, if any
     */
    private record Owed(
            long id, String status, long since, @Nullable String onlyInLog) {}

    private final List<Owed> owed = new ArrayList<>();
    private int storesGoneBack;

    /**
     * Is called just after a restore.
     *
     * @param leavesLog whether the backup is from before the log was attached. Nothing leads the restored table to such a log.
     */
    void owe(World world, State lost, List<Long> inLog, String log, boolean leavesLog) {
        forgiveIfAStoreWentBack(world);
        owed.removeIf(row -> lost.statuses().contains(row.status));
        long since = world.observer().version();
        lost.rows()
                .forEach((id, row) -> owed.add(new Owed(
                        id, String.valueOf(row.get(Column.STATUS.serial())), since, inLog.contains(id) ? log : null)));
        owed.removeIf(row -> leavesLog && log.equals(row.onlyInLog));
    }

    void exportAndPerhapsDiscard(World world) {
        // A writer that is still trying would double a row that is ingested from the export.
        Ending.letAllEnd(world);
        world.operate("publisher @ --once").require("catching up");
        Path dir = world.dir().resolve("export-" + world.model().nextNumber());
        world.operate("backup export @ " + dir).require("the export");
        world.trace().count("exports");
        List<Map<String, Object>> exported = read(dir);
        exported.forEach(row -> world.model()
                .requireOnceGiven(idOf(row), row, world.model().now().columns()));
        requireAllOwed(world, exported);
        List<Map<String, Object>> missing = read(dir.resolve("missing"));
        Set<Long> ids = new HashSet<>(world.model().now().rows().keySet());
        missing.stream().filter(row -> !ids.add(idOf(row))).findFirst().ifPresent(row -> {
            throw new Violation("ingesting the missing rows would double " + row);
        });
        if (world.dice().oneIn(2) && !world.isKeyed()) {
            ingest(world, dir.resolve("missing"), missing);
        }
        if (world.dice().oneIn(2)) {
            world.operateAfterCrash("backup discard @ --yes --give-up " + exported.size());
            world.trace().count("discards");
            owed.clear();
            world.observer().look();
        }
    }

    /** Any row of a table that has lost a dead file may be dead, so none is missing. */
    static void exportInDoubt(World world) {
        Path dir = world.dir().resolve("export-" + world.model().nextNumber());
        Job.Exit exit = world.operate("backup export @ " + dir);
        List<String> unreadable = exit.err()
                .lines()
                .filter(line -> line.contains(" cannot be read: "))
                .toList();
        if (exit.succeeded()
                || unreadable.isEmpty()
                || !unreadable.stream()
                        .allMatch(line -> line.matches(".*\\.(dead|graves) cannot be read: it is lost.*"))) {
            throw new Violation(
                    "the export should report the lost dead files, and nothing else; it said: " + exit.err());
        }
        read(dir)
                .forEach(row -> world.model()
                        .requireOnceGiven(idOf(row), row, world.model().now().columns()));
        if (!read(dir.resolve("missing")).isEmpty()) {
            throw new Violation("a row that may have been deleted was exported as missing");
        }
    }

    private void forgiveIfAStoreWentBack(World world) {
        if (storesGoneBack != world.damage().storesGoneBack()) {
            storesGoneBack = world.damage().storesGoneBack();
            owed.clear();
        }
    }

    private void requireAllOwed(World world, List<Map<String, Object>> exported) {
        forgiveIfAStoreWentBack(world);
        owed.removeIf(row -> world.model().now().statuses().contains(row.status));
        for (Owed row : owed) {
            world.trace().count("later rows sought");
            if (exported.stream()
                    .noneMatch(found -> idOf(found) == row.id && row.status.equals(found.get(Column.STATUS.name())))) {
                throw new Violation(
                        "row %s had the status %s before the restore at %s, and is in neither the table nor the export"
                                .formatted(row.id, row.status, row.since));
            }
        }
    }

    /** It may be refused, for a column that the table has lost. */
    private static void ingest(World world, Path dir, List<Map<String, Object>> missing) {
        List<Cells> rows = new ArrayList<>();
        for (Map<String, Object> row : missing) {
            Map<Column, @Nullable Object> values = new LinkedHashMap<>();
            world.model().now().columns().forEach(column -> values.put(column, row.get(column.name())));
            rows.add(new Cells(idOf(row), values));
        }
        if (rows.isEmpty()) {
            return;
        }
        NewRows write = world.model().expect(NewRows.again(rows));
        Job.Exit exit = world.complete("operator", job -> {
            write.isWrittenBy(job.process());
            return job.command("ingest @ %s --source %s".formatted(dir, world.source(SourceKind.ROWS)));
        });
        if (exit.succeeded()) {
            world.trace().count("exports ingested");
            write.requireShown(world.model().now());
        }
    }

    static long idOf(Map<String, Object> row) {
        if (row.get(Column.KEY) instanceof Long id) {
            return id;
        }
        throw new Violation("the export has a row without a key: " + row);
    }

    static List<Map<String, Object>> read(Path dir) {
        List<Map<String, Object>> rows = new ArrayList<>();
        if (!Files.exists(dir)) {
            return rows;
        }
        try (Stream<Path> entries = Files.walk(dir);
                Connection database = new DuckDBDriver().connect("jdbc:duckdb:", new Properties());
                PreparedStatement select = database.prepareStatement("FROM read_parquet(?)")) {
            for (Path file : entries.filter(Files::isRegularFile).sorted().toList()) {
                select.setString(1, file.toString());
                try (ResultSet result = select.executeQuery()) {
                    while (result.next()) {
                        rows.add(valuesOf(result));
                    }
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (SQLException e) {
            throw new Violation("the export cannot be read", e);
        }
        return rows;
    }

    private static Map<String, Object> valuesOf(ResultSet result) throws SQLException {
        Map<String, Object> row = new TreeMap<>();
        for (int i = 1; i <= result.getMetaData().getColumnCount(); i++) {
            Object value = result.getObject(i);
            if (value != null) {
                row.put(
                        result.getMetaData().getColumnName(i),
                        Sighting.widest(value instanceof Array list ? structsOf(list) : value));
            }
        }
        return row;
    }

    private static List<@Nullable Object> structsOf(Array list) throws SQLException {
        List<@Nullable Object> structs = new ArrayList<>();
        for (Object element : (Object[]) list.getArray()) {
            structs.add(element == null ? null : ((DuckDBStruct) element).getMap());
        }
        return structs;
    }
}
