package io.fedcat.workers.load;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Edit;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Author;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Table;
import io.fedcat.stores.NewFiles;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.edit.DateOrder;
import io.fedcat.workers.edit.EditTurn;
import io.fedcat.workers.edit.Editor;
import io.fedcat.workers.edit.StagedEdit;
import io.fedcat.workers.input.CsvReading;
import io.fedcat.workers.input.CsvRecords;
import io.fedcat.workers.input.FileFormat;
import io.fedcat.workers.input.FileRows;
import io.fedcat.workers.input.FoundFile;
import io.fedcat.workers.input.InputPaths;
import io.fedcat.workers.turn.SideBySide;
import io.fedcat.workers.turn.TableClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds the rows of Parquet and CSV files straight to a table's file store. Each commit is an edit that adds whole {@link Section}s, and
 * lists them in the {@link LoadHistory}. So a load can be killed, repeated or run twice at once, and no row is added twice. See
 * journal/decisions/backfills.md.
 */
public final class Load {
    private static final long HEAP_PER_THREAD = 256 << 20;

    /** In a small heap, what a thread holds is a share of it. */
    private static final int THREADS_IN_ANY_HEAP = 4;

    private static final int THREAD_COUNT = (int) Math.min(
            Runtime.getRuntime().availableProcessors(),
            Math.max(THREADS_IN_ANY_HEAP, Runtime.getRuntime().maxMemory() / HEAP_PER_THREAD));
    static final SideBySide THREADS = new SideBySide("fedcat-load", THREAD_COUNT);

    /** They bound the local disk that a load takes, and how long corrections and statements wait for its edit claim. */
    private static final int SECTIONS_PER_COMMIT = 8;

    private static final int MOST_TRIES = 5;
    private static final Set<ErrorCode> OVERTAKEN =
            EnumSet.of(ErrorCode.CLAIM_ENDED, ErrorCode.SCHEMA_CHANGED, ErrorCode.PROGRESS_CHANGED);

    public enum Format {
        CSV,
        PARQUET
    }

    /** What becomes of a new file that equals a loaded one. */
    public enum Copies {
        REFUSE,
        SKIP,
        LOAD
    }

    /**
     * @param format null to go by each file's name
     * @param again a name under which files count as new
     * @param ignoredColumns of the files, whose values are left out
     * @param sectionWeight decides the digests of larger files, so only a test may choose it
     */
    public record Options(
            @Nullable Format format,
            @Nullable String again,
            List<String> ignoredColumns,
            CsvRecords.EmptyRows emptyRows,
            DateOrder dates,
            Copies copies,
            long sectionWeight) {
        public Options(
                @Nullable Format format,
                @Nullable String again,
                List<String> ignoredColumns,
                CsvRecords.EmptyRows emptyRows,
                DateOrder dates,
                Copies copies) {
            this(format, again, ignoredColumns, emptyRows, dates, copies, Section.WEIGHT);
        }

        /** With these, whatever has two meanings is refused. */
        public Options(
                @Nullable Format format, @Nullable String again, List<String> ignoredColumns, long sectionWeight) {
            this(
                    format,
                    again,
                    ignoredColumns,
                    CsvRecords.EmptyRows.REFUSE,
                    DateOrder.UNKNOWN,
                    Copies.REFUSE,
                    sectionWeight);
        }

        CsvReading csvFor(Schema schema) {
            return new CsvReading(emptyRows, dates, schema, ignoredColumns);
        }

        FileFormat formatOf(Path file) {
            boolean isCsv =
                    format == null ? FileFormat.byName(file).equals(Optional.of(FileFormat.CSV)) : format == Format.CSV;
            return isCsv ? FileFormat.CSV : FileFormat.PARQUET;
        }
    }

    /**
     * @param rows that this run has added
     * @param files that it took them from
     * @param skippedFiles those that had been loaded before, wholly
     */
    public record Result(long rows, long files, long skippedFiles) {}

    private final WorkerContext context;
    private final TableClient catalog;
    private final Options options;
    private final Set<LoadedFile> used = new HashSet<>();
    private long rows;

    /** An instance is for one run. */
    public Load(WorkerContext context, Options options) {
        this.context = context;
        this.catalog = new TableClient(context);
        this.options = options;
    }

    /** @param progress is told, by any thread, what share of the work is done */
    public Result run(List<Path> paths, DoubleConsumer progress) throws IOException {
        return run(paths, List.of(), progress);
    }

    /** @param fromPipes further files, which are copies of what pipes gave */
    public Result run(List<Path> paths, List<Path> fromPipes, DoubleConsumer progress) throws IOException {
        catalog.level().require(FormatLevel.LEVEL_12, "loading files");
        List<Section> input =
                sectionsOf(paths, fromPipes, loadable(catalog.table()).schema());
        Limits.atMost("files, or parts of large ones, in one load", input.size(), LoadHistory.REMEMBERED);
        double total = Math.max(1, weightOf(input));
        for (int tries = 1; ; tries++) {
            Table table = loadable(catalog.table());
            List<Section> left =
                    LoadHistory.read(context, input, table.schema(), options).left();
            if (left.isEmpty()) {
                return new Result(
                        rows,
                        used.size(),
                        input.stream().filter(Section::isLast).count() - used.size());
            }
            List<Section> next = firstCommitOf(left);
            AtomicLong done = new AtomicLong(weightOf(input) - weightOf(left));
            try (Staging staging = new Staging(context.stores(), table)) {
                List<DataFile> staged = staging.stage(
                        next.stream()
                                .flatMap(section -> section.pieces().stream())
                                .toList(),
                        weight -> progress.accept((double) done.addAndGet(weight) / total));
                next.forEach(section -> section.file().requireUnchanged());
                Optional<Problem> refusal = commit(staging, staged, next, input);
                if (refusal.isEmpty()) {
                    rows += staged.stream().mapToLong(DataFile::rows).sum();
                    next.forEach(section -> used.add(section.file()));
                    tries = 0;
                } else if (tries == MOST_TRIES
                        || !OVERTAKEN.contains(refusal.get().code())) {
                    throw new CatalogException(refusal.get());
                }
            }
        }
    }

    /** How many rows this run is known to have added. It is valid after a failure too. */
    public long rowsDone() {
        return rows;
    }

    private static Table loadable(Table table) {
        Editor.homeOf(table);
        if (table.keyed()) {
            throw ErrorCode.WRONG_SOURCE_KIND.exception(
                    "expected a table that is not keyed, since a load compares no keys; found %s. Use 'fedcat ingest', or load first and then run 'fedcat table upsert'",
                    table.name());
        }
        return table;
    }

    private List<Section> sectionsOf(List<Path> paths, List<Path> fromPipes, Schema schema) throws IOException {
        List<FoundFile> files = new ArrayList<>(
                InputPaths.filesOf(paths, schema, LoadHistory.REMEMBERED, file -> columnsTakenFrom(file, schema)));
        fromPipes.forEach(copy -> files.add(FoundFile.withoutDirectories(copy)));
        if (files.isEmpty()) {
            throw ErrorCode.MALFORMED.exception("expected files in %s; found none", paths.get(0));
        }
        ParquetFiles parquet = ParquetFiles.load();
        List<List<Section>> byFile = THREADS.map(files.size(), number -> {
            Path path = files.get(number).path();
            String place = fromPipes.contains(path)
                    ? LoadedFile.PIPE
                    : path.toAbsolutePath().normalize().toString();
            LoadedFile file = new LoadedFile(files.get(number), place, options, schema, parquet);
            file.requireColumnsOf(schema);
            return Section.of(file, options.sectionWeight());
        });
        return byFile.stream().flatMap(List::stream).toList();
    }

    private Set<String> columnsTakenFrom(Path file, Schema schema) {
        Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        names.addAll(FileRows.columnsOf(file, options.formatOf(file), options.csvFor(schema)));
        options.ignoredColumns().forEach(names::remove);
        return names;
    }

    private List<Section> firstCommitOf(List<Section> left) {
        int count = 0;
        for (long weight = 0; count < left.size() && weight < SECTIONS_PER_COMMIT * options.sectionWeight(); count++) {
            weight += left.get(count).weight();
        }
        return left.subList(0, count);
    }

    private static long weightOf(List<Section> sections) {
        return sections.stream().mapToLong(Section::weight).sum();
    }

    private Optional<Problem> commit(
            Staging staging, List<DataFile> staged, List<Section> sections, List<Section> input) {
        try (EditTurn turn = EditTurn.await(context, catalog.table())) {
            StagedEdit files = turn.begin().by(Author.LOAD);
            Table table = loadable(files.table());
            if (!staging.fits(table)) {
                return Optional.of(new Problem(
                        ErrorCode.SCHEMA_CHANGED,
                        "expected %s to keep its columns; found that they keep changing".formatted(table.name())));
            }
            LoadHistory history = LoadHistory.read(context, input, table.schema(), options);
            if (!firstCommitOf(history.left()).equals(sections)) {
                return Optional.of(new Problem(
                        ErrorCode.PROGRESS_CHANGED,
                        "expected to be the only load of these files; found another, which goes on"));
            }
            Edit edit = files.adding(store -> staged.isEmpty()
                    ? Optional.empty()
                    : Optional.of(copy(
                            staged,
                            store.newFiles(turn.token(), Projection.all(table, Editor.homeOf(table)), staging.layout()),
                            files.originOf(0))));
            List<Change> changes = new ArrayList<>(staged.isEmpty() ? List.of() : List.of(edit));
            changes.addAll(history.adding(sections));
            String what = "a load of " + edit.rows() + " rows";

            return turn.commit(changes, edit.rows(), what);
        }
    }

    private static Manifest copy(List<DataFile> staged, NewFiles into, Origin first) {
        long[] positions = new long[staged.size()];
        Arrays.setAll(
                positions,
                file -> file == 0
                        ? 0
                        : positions[file - 1] + staged.get(file - 1).rows());
        return into.manifestOf(
                THREADS.map(staged.size(), file -> into.copyNumbered(staged.get(file), first.plus(positions[file]))));
    }
}
