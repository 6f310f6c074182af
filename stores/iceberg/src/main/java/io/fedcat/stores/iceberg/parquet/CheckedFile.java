package io.fedcat.stores.iceberg.parquet;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.fedcat.stores.FileBytes;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.iceberg.parquet.Checksums.Part;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.IOUtil;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;
import org.jspecify.annotations.Nullable;

/** Reads a Parquet file a whole part at a time, and hands out no byte of a part that fails its {@link Checksums checksum}. */
public final class CheckedFile implements FileBytes {
    /** A query that selects one large file waits for its check, so each stretch of this length is checked by a thread of its own. */
    private static final long STRETCH_BYTES = 8 << 20;

    private final String path;
    private final long length;
    private final SeekableInputStream in;
    /** By where they start. A file without checksums has none. */
    private final NavigableMap<Long, Part> parts = new TreeMap<>();

    private @Nullable Part loaded;
    private byte[] buffer = new byte[0];

    record Span(long from, long to) {}

    private CheckedFile(InputFile file) {
        this.path = file.location();
        this.length = file.getLength();
        this.in = file.newStream();
    }

    public static CheckedFile open(InputFile input) {
        CheckedFile file = withoutParts(input);
        try {
            Checksums.tailOf(file.path, file.length).ifPresent(file::learnParts);
            return file;
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    private static CheckedFile withoutParts(InputFile input) {
        try {
            return new CheckedFile(input);
        } catch (NotFoundException e) {
            throw new MissingDataException("expected the file %s; found none".formatted(input.location()), e);
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new MissingDataException("could not open " + input.location(), e);
        }
    }

    /** Reads the footer and these fields, for a reader that will open the file by itself. */
    public static void check(InputFile input, List<FileField> fields) {
        Set<Integer> wanted = fields.stream().map(FileField::id).collect(toSet());
        try (CheckedFile file = open(input)) {
            // The tail comes last, and was checked on opening.
            file.parts.pollLastEntry();
            List<List<Part>> stretches = List.copyOf(file.parts.values().stream()
                    .filter(part -> part.mattersTo(wanted))
                    .collect(Collectors.groupingBy(part -> part.start() / STRETCH_BYTES))
                    .values());
            if (stretches.size() == 1) {
                stretches.get(0).forEach(file::load);
                return;
            }
            stretches.parallelStream().forEach(stretch -> {
                try (CheckedFile own = withoutParts(input)) {
                    stretch.forEach(own::load);
                }
            });
        }
    }

    /** Where those of the file's bytes are that a reader of these fields needs, in order. */
    List<Span> spansOf(List<FileField> fields) {
        Set<Integer> wanted = fields.stream().map(FileField::id).collect(toSet());
        return parts.isEmpty()
                ? List.of(new Span(0, length))
                : parts.values().stream()
                        .filter(part -> part.mattersTo(wanted))
                        .map(part -> new Span(part.start(), part.start() + part.length()))
                        .toList();
    }

    @Override
    public long length() {
        return length;
    }

    @Override
    public void read(long position, byte[] into, int offset, int count) {
        Objects.checkFromIndexSize(position, count, length);
        if (parts.isEmpty()) {
            readUnchecked(position, into, offset, count);
            return;
        }
        int done = 0;
        while (done < count) {
            Part part = requireNonNull(parts.floorEntry(position + done)).getValue();
            load(part);
            int skipped = (int) (position + done - part.start());
            int step = Math.min(count - done, part.length() - skipped);
            System.arraycopy(buffer, skipped, into, offset + done, step);
            done += step;
        }
    }

    @Override
    public void close() {
        try {
            in.close();
        } catch (IOException e) {
            throw new MissingDataException("could not close " + path, e);
        }
    }

    private void learnParts(Part tail) {
        load(tail);
        Checksums.partsIn(buffer).forEach(part -> parts.put(part.start(), part));
        parts.put(tail.start(), tail);
    }

    private void load(Part part) {
        if (part.equals(loaded)) {
            return;
        }
        loaded = null;
        if (buffer.length < part.length()) {
            buffer = new byte[part.length()];
        }
        readUnchecked(part.start(), buffer, 0, part.length());
        if (Checksums.of(buffer, part.length()) != part.checksum()) {
            throw new MissingDataException(
                    "expected %s to match its checksums; found it damaged. Restore it from a copy".formatted(path));
        }
        loaded = part;
    }

    private void readUnchecked(long position, byte[] into, int offset, int count) {
        try {
            in.seek(position);
            IOUtil.readFully(in, into, offset, count);
        } catch (IOException | RuntimeException e) {
            throw new MissingDataException("could not read " + path, e);
        }
    }
}
