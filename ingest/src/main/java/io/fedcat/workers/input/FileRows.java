package io.fedcat.workers.input;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Schema;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.workers.edit.SpacedRow;
import io.fedcat.workers.edit.TypedValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of some files in turn, with the values that their directories give. It has one file open at a time. */
public final class FileRows implements Iterator<Map<String, ?>>, AutoCloseable {
    private final Iterator<FoundFile> files;
    private final Function<Path, FileFormat> formats;
    private final CsvReading reading;
    private final Schema schema;
    private Path path = Path.of("");
    private Stream<Map<String, ?>> open = Stream.empty();
    private Iterator<Map<String, ?>> rows = Collections.emptyIterator();

    /** @throws CatalogException if one that is to be Parquet is none */
    public FileRows(List<FoundFile> files, Function<Path, FileFormat> formats, CsvReading reading) throws IOException {
        for (FoundFile file : files) {
            if (formats.apply(file.path()) == FileFormat.PARQUET && !FileFormat.beginsLikeParquet(file.path())) {
                throw ErrorCode.MALFORMED.exception(
                        "expected %s to be a Parquet file; it does not begin like one", file.path());
            }
        }
        this.files = files.iterator();
        this.formats = formats;
        this.reading = reading;
        this.schema = reading.schema();
    }

    /** Of a file or a directory that has only Parquet. */
    public static FileRows ofParquet(Path path, Schema schema) throws IOException {
        return new FileRows(
                InputPaths.filesOf(
                        List.of(path),
                        schema,
                        Integer.MAX_VALUE,
                        file -> columnsOf(file, FileFormat.PARQUET, CsvReading.strict(schema))),
                file -> FileFormat.PARQUET,
                CsvReading.strict(schema));
    }

    /** The names, in any case, that all of a file's rows have. A file that cannot be read has none, and fails in its turn. */
    public static Set<String> columnsOf(Path file, FileFormat format, CsvReading reading) {
        try {
            if (format == FileFormat.PARQUET) {
                return inAnyCase(ParquetFiles.load().open(file).names());
            }
            try (Stream<Map<String, ?>> all = text(
                    file,
                    format,
                    new CsvReading(CsvRecords.EmptyRows.KEEP, reading.dates(), reading.schema(), reading.ignored()))) {
                return all.limit(format == FileFormat.CSV ? 1 : Long.MAX_VALUE)
                        .map(row -> inAnyCase(row.keySet()))
                        .reduce((some, others) ->
                                inAnyCase(some.stream().filter(others::contains).toList()))
                        .orElse(Set.of());
            }
        } catch (IOException
                | UncheckedIOException
                | StoreException
                | CatalogException
                | IllegalArgumentException unreadable) {
            return Set.of();
        }
    }

    private static Set<String> inAnyCase(Collection<String> names) {
        Set<String> set = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        set.addAll(names);
        return set;
    }

    @Override
    public boolean hasNext() {
        try {
            while (!rows.hasNext() && files.hasNext()) {
                open.close();
                FoundFile file = files.next();
                path = file.path();
                open = read(file);
                rows = open.iterator();
            }
            return rows.hasNext();
        } catch (CatalogException e) {
            throw e.code().exception("%s: %s", path, e.problem().message());
        } catch (IOException | UncheckedIOException | StoreException | IllegalArgumentException e) {
            throw ErrorCode.MALFORMED.exception(
                    "%s: %.1000s",
                    path, e instanceof FileSystemException || e.getMessage() == null ? e : e.getMessage());
        }
    }

    @Override
    public Map<String, ?> next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        return rows.next();
    }

    @Override
    public void close() {
        open.close();
    }

    private Stream<Map<String, ?>> read(FoundFile file) throws IOException {
        Map<String, String> given = new HashMap<>();
        file.columnsGiven(schema)
                .forEach(
                        column -> given.put(column.name(), file.valueFor(column).orElseThrow()));
        FileFormat format = formats.apply(file.path());
        Stream<Map<String, ?>> own;
        if (format == FileFormat.PARQUET) {
            ParquetFiles parquet = ParquetFiles.load();
            ParquetFiles.Groups groups = parquet.open(file.path());
            // Its rows leave their nulls out.
            given.keySet().removeIf(name -> groups.names().stream().anyMatch(name::equalsIgnoreCase));
            own = typed(
                    groups.hasRareEncoding() ? FittedGroups.rowsOf(groups, schema) : parquet.read(file.path()),
                    groups,
                    given.keySet());
        } else {
            own = text(file.path(), format, reading);
        }
        return given.isEmpty()
                ? own
                : own.map(row -> {
                    Map<String, @Nullable Object> whole = SpacedRow.newRow(row instanceof SpacedRow);
                    whole.putAll(row);
                    given.forEach((name, value) -> {
                        if (row.keySet().stream().noneMatch(name::equalsIgnoreCase)) {
                            whole.put(name, value);
                        }
                    });
                    return whole;
                });
    }

    private static Stream<Map<String, ?>> text(Path file, FileFormat format, CsvReading reading) throws IOException {
        InputStream stored = Files.newInputStream(file);
        try {
            return InputFormat.of(format)
                    .rows(FileFormat.decompressed(file, stored), reading)
                    .onClose(() -> {
                        try {
                            stored.close();
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    });
        } catch (IOException | RuntimeException e) {
            stored.close();
            throw e;
        }
    }

    /** Leaves out the columns that say where an exported row was, which no table can have. */
    private Stream<Map<String, ?>> typed(
            Stream<Map<String, Object>> stored, ParquetFiles.Groups groups, Set<String> ofDirectories) {
        WriterNotes notes = WriterNotes.of(groups);
        Optional<WriterNotes.Index> index = schema.columns().stream()
                .filter(column -> !ofDirectories.contains(column.name()))
                .flatMap(column -> notes.indexFor(column).stream())
                .filter(found -> groups.names().stream().noneMatch(found.name()::equalsIgnoreCase))
                .findAny();
        AtomicLong number = new AtomicLong();
        return stored.map(values -> {
            Map<String, TypedValue> row = new HashMap<>();
            values.forEach((name, value) -> {
                if (!ParquetFiles.PROVENANCE.contains(name)) {
                    notes.requireSure(value);
                    row.put(name, new TypedValue(value));
                }
            });
            index.ifPresent(found -> row.put(found.name(), found.at(number.getAndIncrement())));
            return row;
        });
    }
}
