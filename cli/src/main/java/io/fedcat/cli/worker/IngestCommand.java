package io.fedcat.cli.worker;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.RunStart;
import io.fedcat.cli.support.Text;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.disk.TemporaryDirectories;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.ingest.Batches;
import io.fedcat.workers.ingest.ResumableIngest;
import io.fedcat.workers.input.InputFormat;
import io.fedcat.workers.input.ParquetInput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ingest", description = "Add rows from JSON lines, CSV or Parquet. They are visible when it ends.")
public final class IngestCommand extends StoreCommand {
    enum Format {
        JSON,
        CSV,
        PARQUET
    }

    record Ingested(String source, long rows) {}

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "FILE",
            description =
                    "Values go by column name, which CSV gives in its first line. Parquet may be a directory of files. Default: standard input.")
    Path file = Path.of("-");

    @Option(
            names = "--format",
            paramLabel = "json|csv|parquet",
            description = "Default: csv for *.csv, parquet for *.parquet and directories, and otherwise json.")
    @Nullable
    Format format;

    @Option(
            names = "--source",
            paramLabel = "NAME",
            description = "A log, or a row store, where rows can be corrected. Default: the table's first of either.")
    @Nullable
    String source;

    @Option(names = "--skip", paramLabel = "ROWS", description = "Leave out this many rows at the start of the input.")
    long skip;

    @Option(
            names = "--id",
            paramLabel = "NAME",
            description =
                    "Only a run with this name repeats this one. Default: a repeat is recognised by its first rows.")
    @Nullable
    String id;

    @Option(
            names = "--forget",
            paramLabel = "ID",
            description = "First give up this unfinished ingest. The rows that it wrote stay.")
    @Nullable
    String forget;

    private final long startedAtNanos = RunStart.nanos();

    @Override
    StoreSettings storeSettings() {
        return personalStoreSettings();
    }

    @Override
    void run(WorkerContext context) throws IOException {
        Format chosen = format == null ? formatByName() : format;
        if (chosen != Format.PARQUET) {
            try (InputStream input = open(file)) {
                ingest(
                        context,
                        () -> (chosen == Format.CSV ? InputFormat.CSV : InputFormat.JSON_LINES)
                                .rows(input)
                                .iterator());
            }
        } else if (Files.isRegularFile(file) || Files.isDirectory(file)) {
            ingestParquet(context, file);
        } else {
            // Parquet is read from its end, which a pipe cannot give.
            Path directory = TemporaryDirectories.create("ingest");
            try {
                ingestParquet(context, seekable(file, directory.resolve("input")));
            } finally {
                Disk.deleteTree(directory);
            }
        }
    }

    private void ingestParquet(WorkerContext context, Path path) throws IOException {
        try (ParquetInput rows = new ParquetInput(path)) {
            ingest(context, () -> rows);
        }
    }

    private void ingest(WorkerContext context, Supplier<Iterator<Map<String, ?>>> input) {
        Table now = now();
        String into = source == null ? firstWithLanes(now) : now.source(source).name();
        ResumableIngest ingest =
                new ResumableIngest(context, into, new ResumableIngest.Options(id, forget), startedAtNanos);
        try {
            Iterator<Map<String, ?>> rows = input.get();
            long skipped = 0;
            for (; skipped < skip && rows.hasNext(); skipped++) {
                rows.next();
            }
            ingest.run(
                    new Batches(rows),
                    skipped,
                    done -> note(Text.count(done, "row") + " so far"),
                    () -> report(ingest, into, now));
            ingest.warning().ifPresent(this::note);
        } catch (RuntimeException e) {
            if (ingest.changedTable()) {
                changed();
            }
            if (ingest.rowsDone() > 0) {
                note("the first %d rows were ingested, and stay".formatted(ingest.rowsDone()));
            }
            if (ingest.isResumable()) {
                note("the same command, run again, goes on from where this one stopped and doubles no row");
            }
            throw e;
        }
    }

    /** Returns whether the output was written. */
    private boolean report(ResumableIngest ingest, String into, Table now) {
        if (ingest.rowsFound() > 0) {
            note("an earlier run had written %s, which were not written again"
                    .formatted(Text.count(ingest.rowsFound(), "row")));
        }
        print(
                new Ingested(into, ingest.rowsDone()),
                "Ingested %s into '%s' of %s.".formatted(Text.count(ingest.rowsDone(), "row"), into, now.name()));
        return !out().checkError();
    }

    private Format formatByName() {
        String name = file.toString().toLowerCase(Locale.ROOT);
        if (name.endsWith(".parquet") || Files.isDirectory(file)) {
            return Format.PARQUET;
        }
        return name.endsWith(".csv") ? Format.CSV : Format.JSON;
    }

    private static String firstWithLanes(Table table) {
        return table.sources().stream()
                .filter(candidate -> candidate.kind() != SourceKind.FILES)
                .map(Source::name)
                .findFirst()
                .orElseThrow(() -> ExitCode.USAGE.failure(
                        "expected a log or a row store to ingest into; " + table.name() + " has neither"));
    }
}
