package io.fedcat.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.sort.DataReader;
import com.fasterxml.sort.DataReaderFactory;
import com.fasterxml.sort.DataWriter;
import com.fasterxml.sort.DataWriterFactory;
import com.fasterxml.sort.IteratingSorter;
import com.fasterxml.sort.SortConfig;
import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.TemporaryDirectories;
import io.fedcat.data.row.Origin;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Any number of copies of rows in a temporary file. They are all added first, and then read once. */
final class Spill implements AutoCloseable {
    private static final long SORT_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 8);
    private static final List<RowCopy.Kind> KINDS = List.of(RowCopy.Kind.values());
    private static final int HEAP_PER_COPY = 300;
    private static final int HEAP_PER_VALUE = 120;

    private final Path directory;
    private final Path file;
    private final Writer out;
    private long count;

    Spill() throws IOException {
        this.directory = TemporaryDirectories.create("export");
        this.file = directory.resolve("copies");
        this.out = new Writer(Files.newOutputStream(file));
    }

    /** Its failure is no {@link io.fedcat.data.error.StoreException}, so that no store takes it for an unreadable file. */
    void add(RowCopy copy) {
        try {
            out.writeEntry(copy);
            count++;
        } catch (IOException e) {
            throw new UncheckedIOException("could not write to " + directory, e);
        }
    }

    long count() {
        return count;
    }

    /** In the order in which they were added. */
    DataReader<RowCopy> read() throws IOException {
        out.close();
        return new Reader(Files.newInputStream(file));
    }

    /** In {@link RowCopy#ORDER}. */
    void forEachSorted(Consumer<RowCopy> action) throws IOException {
        SortConfig config = new SortConfig()
                .withMaxMemoryUsage(SORT_BYTES)
                .withTempFileProvider(
                        () -> Files.createTempFile(directory, "run", "").toFile());
        DataReaderFactory<RowCopy> readers = new DataReaderFactory<>() {
            @Override
            public DataReader<RowCopy> constructReader(InputStream in) {
                return new Reader(in);
            }
        };
        DataWriterFactory<RowCopy> writers = new DataWriterFactory<>() {
            @Override
            public DataWriter<RowCopy> constructWriter(OutputStream to) {
                return new Writer(to);
            }
        };
        try (IteratingSorter<RowCopy> sorter = new IteratingSorter<>(config, readers, writers, RowCopy.ORDER)) {
            sorter.sort(read()).forEachRemaining(action);
        }
    }

    @Override
    public void close() throws IOException {
        try {
            out.close();
        } finally {
            Disk.deleteTree(directory);
        }
    }

    private static final class Writer extends DataWriter<RowCopy> {
        private final DataOutputStream out;

        Writer(OutputStream to) {
            this.out = new DataOutputStream(new BufferedOutputStream(to));
        }

        @Override
        public void writeEntry(RowCopy copy) throws IOException {
            out.write(KINDS.indexOf(copy.kind()));
            text(copy.group());
            out.writeLong(copy.tableId());
            text(copy.origin().source());
            out.writeInt(copy.origin().lane());
            out.writeLong(copy.origin().position());
            text(copy.place());
            out.writeLong(copy.token());
            out.writeLong(copy.restoredAt());
            out.writeInt(copy.values().size());
            for (Map.Entry<Integer, Optional<String>> value : copy.values().entrySet()) {
                out.writeInt(value.getKey());
                out.writeBoolean(value.getValue().isPresent());
                if (value.getValue().isPresent()) {
                    text(value.getValue().get());
                }
            }
        }

        private void text(String text) throws IOException {
            byte[] bytes = text.getBytes(UTF_8);
            out.writeInt(bytes.length);
            out.write(bytes);
        }

        @Override
        public void close() throws IOException {
            out.close();
        }
    }

    private static final class Reader extends DataReader<RowCopy> {
        private final DataInputStream in;
        private boolean ended;

        Reader(InputStream from) {
            this.in = new DataInputStream(new BufferedInputStream(from));
        }

        @Override
        public @Nullable RowCopy readNext() throws IOException {
            int kind = ended ? -1 : in.read();
            if (kind < 0) {
                close();
                return null;
            }
            return new RowCopy(
                    text(),
                    KINDS.get(kind),
                    in.readLong(),
                    new Origin(text(), in.readInt(), in.readLong()),
                    text(),
                    in.readLong(),
                    in.readLong(),
                    values());
        }

        private Map<Integer, Optional<String>> values() throws IOException {
            Map<Integer, Optional<String>> values = new HashMap<>();
            for (int left = in.readInt(); left > 0; left--) {
                values.put(in.readInt(), in.readBoolean() ? Optional.of(text()) : Optional.empty());
            }
            return values;
        }

        private String text() throws IOException {
            byte[] bytes = new byte[in.readInt()];
            in.readFully(bytes);
            return new String(bytes, UTF_8);
        }

        @Override
        public int estimateSizeInBytes(RowCopy copy) {
            long characters = (long) copy.group().length() + copy.place().length();
            for (Optional<String> value : copy.values().values()) {
                characters += value.map(String::length).orElse(0);
            }
            return (int) Math.min(
                    Integer.MAX_VALUE,
                    HEAP_PER_COPY + (long) HEAP_PER_VALUE * copy.values().size() + 2 * characters);
        }

        @Override
        public void close() throws IOException {
            ended = true;
            in.close();
        }
    }
}
