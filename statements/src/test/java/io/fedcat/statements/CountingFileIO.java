package io.fedcat.statements;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** An object store in the heap, which notes each request for a file or a listing. Opening a file counts as one. */
public final class CountingFileIO implements SupportsPrefixOperations {
    private static final long serialVersionUID = 1;

    static final Map<String, byte[]> FILES = new ConcurrentSkipListMap<>();

    private static final Queue<String> REQUESTS = new ConcurrentLinkedQueue<>();

    /** The paths and prefixes that some work asks for. */
    static List<String> requestsOf(Runnable work) {
        REQUESTS.clear();
        work.run();
        return List.copyOf(REQUESTS);
    }

    static Stream<String> paths() {
        return FILES.keySet().stream();
    }

    @Override
    public InputFile newInputFile(String path) {
        return new Input(path, -1);
    }

    @Override
    public InputFile newInputFile(String path, long length) {
        return new Input(path, length);
    }

    @Override
    public OutputFile newOutputFile(String path) {
        return new InMemoryOutputFile(path) {
            @Override
            public PositionOutputStream createOrOverwrite() {
                PositionOutputStream bytes = super.createOrOverwrite();
                return new PositionOutputStream() {
                    @Override
                    public long getPos() throws IOException {
                        return bytes.getPos();
                    }

                    @Override
                    public void write(int one) throws IOException {
                        bytes.write(one);
                    }

                    @Override
                    public void write(byte[] some, int offset, int count) throws IOException {
                        bytes.write(some, offset, count);
                    }

                    @Override
                    public void close() {
                        FILES.put(path, toByteArray());
                    }
                };
            }
        };
    }

    @Override
    public void deleteFile(String path) {
        FILES.remove(path);
    }

    @Override
    public List<FileInfo> listPrefix(String prefix) {
        REQUESTS.add(prefix);
        return FILES.entrySet().stream()
                .filter(file -> file.getKey().startsWith(prefix))
                .map(file -> new FileInfo(file.getKey(), file.getValue().length, System.currentTimeMillis()))
                .toList();
    }

    @Override
    public void deletePrefix(String prefix) {
        FILES.keySet().removeIf(path -> path.startsWith(prefix));
    }

    @Override
    public Map<String, String> properties() {
        return Map.of();
    }

    private record Input(String location, long length) implements InputFile {
        @Override
        public long getLength() {
            return length < 0 ? request().length : length;
        }

        @Override
        public SeekableInputStream newStream() {
            return new InMemoryInputFile(location, request()).newStream();
        }

        @Override
        public boolean exists() {
            REQUESTS.add(location);
            return FILES.containsKey(location);
        }

        private byte[] request() {
            REQUESTS.add(location);
            byte[] bytes = FILES.get(location);
            if (bytes == null) {
                throw new NotFoundException("Location does not exist: %s", location);
            }
            return bytes;
        }
    }
}
