package io.fedcat.stores.parquet.bounded;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * A FileIO for manifests and manifest lists, which opens a file only if decoding it fits a {@link HeapBudget}. It hands out the very
 * bytes that it has measured, since their owner could replace the file in between.
 *
 * @param keepsArrays whether the reader keeps each record's arrays, which in a manifest are the counts and ranges of the columns
 */
public record BoundedAvroIO(FileIO io, boolean keepsArrays) implements FileIO {
    /** For a reader that keeps little more of each record than its paths. */
    public static FileIO forStreaming(FileIO io) {
        return new BoundedAvroIO(io, false);
    }

    public static FileIO forKeeping(FileIO io) {
        return new BoundedAvroIO(io, true);
    }

    /** The entries of a file's header. Its records are not looked at. */
    public static Map<String, String> headerOf(InputFile file) throws IOException {
        HeapBudget budget = new HeapBudget(file.location());
        return new AvroFile(read(file, budget), budget).header();
    }

    @Override
    public InputFile newInputFile(String path) {
        return new Measured(io.newInputFile(path), keepsArrays);
    }

    @Override
    public InputFile newInputFile(String path, long length) {
        return new Measured(io.newInputFile(path, length), keepsArrays);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return io.newOutputFile(path);
    }

    @Override
    public void deleteFile(String path) {
        io.deleteFile(path);
    }

    @Override
    public Map<String, String> properties() {
        return io.properties();
    }

    private static byte[] read(InputFile file, HeapBudget budget) throws IOException {
        try (InputStream in = file.newStream()) {
            return budget.readAll(in);
        }
    }

    private record Measured(InputFile file, boolean keepsArrays) implements InputFile {
        @Override
        public SeekableInputStream newStream() {
            HeapBudget budget = new HeapBudget(location());
            try {
                byte[] bytes = read(file, budget);
                AvroFile avro = new AvroFile(bytes, budget);

                boolean hasFixed =
                        String.valueOf(avro.header().get("avro.schema")).contains("\"fixed\"");
                if (hasFixed && FixedAsBytes.haveLengthsIn(bytes, location(), keepsArrays)) {
                    return new InMemoryInputFile(location(), bytes).newStream();
                }
                avro.measure(keepsArrays, false);
                return new InMemoryInputFile(location(), hasFixed ? FixedAsBytes.in(bytes) : bytes).newStream();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public long getLength() {
            return file.getLength();
        }

        @Override
        public String location() {
            return file.location();
        }

        @Override
        public boolean exists() {
            return file.exists();
        }
    }
}
