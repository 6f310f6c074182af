package io.fedcat.cli.query;

import static java.util.Objects.requireNonNull;

import io.fedcat.cli.support.CatalogCommand;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.data.disk.Disk;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Row;
import io.fedcat.data.row.RowReader;
import io.fedcat.engines.duckdb.Description;
import io.fedcat.engines.duckdb.QueryResult.ResultColumn;
import io.fedcat.engines.flight.arrow.ParquetOutput;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.TableName;
import io.fedcat.scan.changes.ChangeCursor;
import io.fedcat.scan.changes.Changes;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "changes",
        description = "Print the rows that have entered a table since the last run with this cursor, each once.")
public final class ChangesCommand extends CatalogCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "TABLE")
    TableName table;

    @Parameters(
            index = "1",
            paramLabel = "CURSOR",
            description = "A file that says how far the job has read. Without it, every row is new.")
    Path cursor;

    @Option(
            names = "--next",
            paramLabel = "FILE",
            description = "Write the new cursor here, for the job to move into place once it has succeeded.")
    @Nullable
    Path next;

    @Option(
            names = "--advance",
            description =
                    "Move CURSOR as soon as the rows are written. A job that fails after that never gets them again.")
    boolean advance;

    // It lets a job that only appends follow a table that is edited; there is no gain to measure. It is off because
    // the job then keeps deleted rows. Turn it on if that is acceptable. See journal/decisions/true-exit-codes.md.
    @Option(
            names = "--ignore-deletes",
            description = "Go on although rows that an earlier run printed have been deleted or updated.")
    boolean ignoreDeletes;

    @Option(
            names = "--deletes",
            description =
                    "First print the rows that statements have deleted or updated, as they were. The last run's version must still be retained.")
    boolean deletes;

    // It lets a job follow a table whose row store is corrected all the time; there is no gain to measure. It is off
    // because the job
    // then keeps old values. Turn it on if that is acceptable. See journal/decisions/dead-origins.md.
    @Option(
            names = "--ignore-corrections",
            description = "Go on although corrections may have changed rows that an earlier run printed.")
    boolean ignoreCorrections;

    @Option(names = "--csv", description = "Print CSV.")
    boolean csv;

    @Option(names = "--parquet", paramLabel = "FILE", description = "Write the rows to this file.")
    @Nullable
    Path parquet;

    @Override
    public Integer call() throws IOException {
        if (Stream.of(json(), csv, parquet != null).filter(chosen -> chosen).count() > 1) {
            throw ExitCode.USAGE.failure("expected one of --json, --csv and --parquet; found more");
        }
        if (advance == (next != null)) {
            throw ExitCode.USAGE.failure(
                    "expected either --next FILE, which the job moves over CURSOR once it has succeeded, or --advance, which moves CURSOR"
                            + " whatever becomes of the rows; found " + (advance ? "both" : "neither"));
        }
        Path named = (next == null ? cursor : next).toAbsolutePath();
        Path target = Files.exists(named) ? named.toRealPath() : named;
        try (FileChannel lock = FileChannel.open(
                target.resolveSibling("." + target.getFileName() + ".lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE)) {
            if (lock.tryLock() == null) {
                err().println("fedcat: waiting for another run with the cursor " + named);
                err().flush();
                lock.lock();
            }
            printAndAdvance(target);
        }
        return 0;
    }

    private void printAndAdvance(Path target) throws IOException {
        ChangeCursor since = Files.notExists(cursor) ? null : Json.read(Files.readAllBytes(cursor), ChangeCursor.class);
        // First, so that a place which cannot be written costs no reading.
        Path draft = Files.createTempFile(requireNonNull(target.getParent()), ".cursor", ".tmp");
        try (Stores stores = new Stores(personalStoreSettings());
                Changes changes = new Changes(catalog(), stores, table, since)) {
            if (changes.mayLackCorrections() && !ignoreCorrections) {
                throw ExitCode.REFUSED.failure(
                        "a correction since the last run may have changed rows that it printed, and such a change cannot be listed."
                                + " Remove the cursor to start again from all rows, or add --ignore-corrections");
            }
            if (changes.hasDeletes() && !deletes && !ignoreDeletes) {
                throw ExitCode.REFUSED.failure(
                        "rows from before the last run have been deleted or updated since. Add --deletes to list them, or --ignore-deletes");
            }
            print(changes);
            if (out().checkError()) {
                throw ExitCode.FAILED.failure("the rows could not all be written, so the cursor stays as it was");
            }
            Files.write(draft, Json.write(changes.next()), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
            Disk.syncWithName(target);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private void print(Changes changes) throws IOException {
        List<ResultColumn> columns =
                new ArrayList<>(Description.columnsOf(changes.table().schema().columns()));
        if (deletes) {
            // No column can have this name.
            columns.add(0, new ResultColumn("change-type", "VARCHAR"));
        }
        try (RowReader deleted =
                        deletes ? changes.deleted() : BatchReader.empty().rows();
                RowReader added = changes.added()) {
            Supplier<@Nullable List<@Nullable Object>> rows = () -> {
                Row gone = deleted.next();
                return gone == null ? valuesOf("insert", added.next()) : valuesOf("delete", gone);
            };
            if (parquet == null) {
                (json() ? Format.JSON : csv ? Format.CSV : Format.TABLE).printAll(columns, rows, out());
            } else {
                ParquetOutput.write(parquet, columns, rows);
            }
        }
    }

    private @Nullable List<@Nullable Object> valuesOf(String change, @Nullable Row row) {
        if (row == null || !deletes) {
            return row == null ? null : row.values();
        }
        List<@Nullable Object> values = new ArrayList<>(row.values());
        values.add(0, change);
        return values;
    }
}
