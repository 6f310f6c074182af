package io.fedcat.workers.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.stores.ParquetFiles;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.stream.Stream;

/** The rows of a Parquet file, or of a directory of them in the order of their names. It has one file open at a time. */
public final class ParquetInput implements Iterator<Map<String, ?>>, AutoCloseable {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

    private final ParquetFiles parquet = ParquetFiles.load();
    private final Iterator<Path> files;
    private Stream<Map<String, Object>> open = Stream.empty();
    private Iterator<Map<String, Object>> rows = Collections.emptyIterator();

    /** @throws CatalogException if there is anything else but Parquet files, and those that writers hide */
    public ParquetInput(Path fileOrDirectory) throws IOException {
        List<Path> all = List.of(fileOrDirectory);
        if (Files.isDirectory(fileOrDirectory)) {
            try (Stream<Path> entries = Files.list(fileOrDirectory)) {
                all = entries.filter(entry -> !entry.getFileName().toString().matches("(?s)[._].*"))
                        .sorted()
                        .toList();
            }
        }
        for (Path file : all) {
            requireParquet(file);
        }
        this.files = all.iterator();
    }

    private static void requireParquet(Path file) throws IOException {
        if (Files.isDirectory(file)) {
            // A partition's name has the values of a column, and an export's directories are not all meant for the
            // table.
            throw ErrorCode.MALFORMED.exception(
                    "expected only Parquet files; found the directory %s. Name the one directory that has the files",
                    file);
        }
        try (InputStream in = Files.newInputStream(file)) {
            if (!Arrays.equals(in.readNBytes(MAGIC.length), MAGIC)) {
                throw ErrorCode.MALFORMED.exception(
                        "expected %s to be a Parquet file; it does not begin like one", file);
            }
        }
    }

    @Override
    public boolean hasNext() {
        try {
            while (!rows.hasNext() && files.hasNext()) {
                open.close();
                open = parquet.read(files.next());
                rows = open.iterator();
            }
            return rows.hasNext();
        } catch (StoreException e) {
            throw ErrorCode.MALFORMED.exception("%.1000s", e.getMessage());
        }
    }

    /** Leaves out the columns that say where an exported row was, which no table can have. */
    @Override
    public Map<String, ?> next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        Map<String, TypedValue> row = new HashMap<>();
        rows.next().forEach((name, value) -> {
            if (!ParquetFiles.PROVENANCE.contains(name)) {
                row.put(name, new TypedValue(value));
            }
        });
        return row;
    }

    @Override
    public void close() {
        open.close();
    }
}
