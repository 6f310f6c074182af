package io.fedcat.cli.worker;

import io.fedcat.cli.support.ExitCode;
import io.fedcat.cli.support.RunEnd;
import io.fedcat.cli.support.RunStart;
import io.fedcat.cli.support.Text;
import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.TemporaryDirectories;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.StoreSettings;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.ingest.Batches;
import io.fedcat.workers.ingest.Forgetting;
import io.fedcat.workers.ingest.ResumableIngest;
import io.fedcat.workers.ingest.StoredInput;
import io.fedcat.workers.input.FileFormat;
import io.fedcat.workers.input.FileRows;
import io.fedcat.workers.input.FoundFile;
import io.fedcat.workers.input.InputFormat;
import io.fedcat.workers.input.InputPaths;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "ingest", description = "Add rows from JSON lines, CSV or Parquet. They are visible when it ends.")
public final class IngestCommand extends StoreCommand {
    record Ingested(String source, long rows) {}

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "FILE",
            description =
                    "Values go by column name, which CSV gives in its first line. It may be a directory of files. Default: standard input.")
    Path file = Path.of("-");

    @Option(
            names = "--format",
            paramLabel = "json|csv|parquet",
            description = "Default: as a file's name ends, and otherwise json, or parquet in a directory.")
    @Nullable
    FileFormat format;

    @Mixin
    CsvOptions csv = new CsvOptions();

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
                    "Only a run with this name repeats this one, and after a success it writes nothing. Default: a repeat is recognised by its first rows.")
    @Nullable
    String id;

    @Option(
            names = "--forget",
            paramLabel = "ID",
            description = "First give up this ingest's note. The rows that it wrote stay.")
    @Nullable
    String forget;

    @Option(
            names = "--json-into-topic",
            description =
                    "Write JSON even to a topic whose records are Avro or Protobuf. Its other consumers may fail on it.")
    boolean writesJsonAnyway;

    private final long startedAtNanos = RunStart.nanos();

    @Override
    StoreSettings storeSettings() {
        return personalStoreSettings();
    }

    @Override
    void run(WorkerContext context) throws IOException {
        Schema schema = now().schema();
        FileFormat otherwise = Files.isDirectory(file) ? FileFormat.PARQUET : FileFormat.JSON;
        Function<Path, FileFormat> formats =
                path -> format == null ? FileFormat.byName(path).orElse(otherwise) : format;
        if (isStored(file)) {
            List<FoundFile> files = InputPaths.filesOf(
                    List.of(file),
                    schema,
                    Integer.MAX_VALUE,
                    path -> FileRows.columnsOf(path, formats.apply(path), csv.of(schema)));
            StoredInput stored = new StoredInput(file.toRealPath(), () -> new FileRows(files, formats, csv.of(schema)));
            try (FileRows rows = stored.opener().open()) {
                ingest(context, stored, () -> rows);
            }
        } else if (formats.apply(file) != FileFormat.PARQUET) {
            try (InputStream input = FileFormat.decompressed(file, open(file))) {
                ingest(
                        context,
                        null,
                        () -> InputFormat.of(formats.apply(file))
                                .rows(input, csv.of(schema))
                                .iterator());
            }
        } else {
            // Parquet is read from its end, which a pipe cannot give.
            Path directory = TemporaryDirectories.create("ingest");
            try (FileRows rows = FileRows.ofParquet(seekable(file, directory.resolve("input")), schema)) {
                ingest(context, null, () -> rows);
            } finally {
                Disk.deleteTree(directory);
            }
        }
    }

    private void ingest(WorkerContext context, @Nullable StoredInput from, Supplier<Iterator<Map<String, ?>>> input) {
        Table now = now();
        // Its loads have notes too.
        if (forget != null
                && now.sources().stream().allMatch(only -> only.kind() == SourceKind.FILES)
                && !input.get().hasNext()) {
            new Forgetting(context, null).forget(forget);
            print(new Ingested("", 0), "Forgot '%s' of %s.".formatted(forget, now.name()));
            return;
        }
        String into = source == null ? firstWithLanes(now) : now.source(source).name();
        if (!writesJsonAnyway
                && now.source(into).kind() == SourceKind.LOG
                && context.stores().log(now, now.source(into)).isWrittenWithSchemas()) {
            throw ExitCode.FAILED.failure(
                    ("expected '%s' to hold plain JSON, which an ingest writes; found records that name a schema, whose consumers could not read it."
                                    + " Use INSERT or 'fedcat load', which write only to the file store, or add --json-into-topic")
                            .formatted(into));
        }
        ResumableIngest ingest =
                new ResumableIngest(context, into, new ResumableIngest.Options(id, forget, from), startedAtNanos);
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
        // The note is about to go, and a repeat would then double every row.
        if (!RunEnd.outlastSignals()) {
            return false;
        }
        if (ingest.hadFinished()) {
            note("the ingest '%s' had finished, so nothing was written. To write its rows once more, choose a new --id"
                    .formatted(id));
        } else if (ingest.rowsFound() > 0) {
            note("an earlier run had written %s, which were not written again"
                    .formatted(Text.count(ingest.rowsFound(), "row")));
        }
        print(
                new Ingested(into, ingest.rowsDone()),
                "Ingested %s into '%s' of %s.".formatted(Text.count(ingest.rowsDone(), "row"), into, now.name()));
        return !out().checkError();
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
