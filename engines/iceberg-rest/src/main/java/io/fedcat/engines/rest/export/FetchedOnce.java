package io.fedcat.engines.rest.export;

import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;

/** A FileIO for one short job that looks at a few small files again and again. Each of those costs it one request. */
final class FetchedOnce implements FileIO {
    static final int MOST_FILES = 16;
    static final int MOST_BYTES = 256 << 10;

    private final FileIO io;
    private final Map<String, InputFile> fetched = new ConcurrentHashMap<>();

    FetchedOnce(FileIO io) {
        this.io = io;
    }

    @Override
    public InputFile newInputFile(String path) {
        return fetched.size() < MOST_FILES || fetched.containsKey(path)
                ? fetched.computeIfAbsent(path, this::fetch)
                : io.newInputFile(path);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return io.newOutputFile(path);
    }

    @Override
    public void deleteFile(String path) {
        io.deleteFile(path);
    }

    private InputFile fetch(String path) {
        InputFile stored = io.newInputFile(path);
        try (InputStream in = stored.newStream()) {
            byte[] content = in.readNBytes(MOST_BYTES + 1);
            return content.length <= MOST_BYTES ? new InMemoryInputFile(stored.location(), content) : stored;
        } catch (IOException | RuntimeException forItsReaderToMeetAndExplain) {
            return stored;
        }
    }
}
