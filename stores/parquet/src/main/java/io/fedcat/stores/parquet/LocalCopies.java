package io.fedcat.stores.parquet;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.TemporaryDirectories;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.location.Location;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * Takes one job's files between a {@link FileIO} and the local disk, which is all that the embedded DuckDB can reach. A
 * local file stays where it is, unless a tenant's link could be on its path or its footer is mended. A copy has holes where the job does not read, and goes with the job.
 */
public final class LocalCopies implements AutoCloseable {
    private static final int BUFFER_BYTES = 1 << 20;

    private final FileIO io;
    private final Map<String, MendedFooter> mended = new HashMap<>();
    private @Nullable Path directory;

    public LocalCopies(FileIO io) {
        this.io = io;
    }

    /** Adds the footer and these fields of a file to a copy that outlives any job. */
    public static void copy(InputFile original, List<FileField> fields, Path into) {
        try {
            if (original instanceof AttachedFile || !SparseCopy.tryFill(original, fields, into)) {
                try (CheckedFile file = CheckedFile.open(original)) {
                    copy(file, AttachedFile.isMended(original) ? file.spansOfOnly(fields) : file.spansOf(fields), into);
                }
            }
        } catch (IOException e) {
            throw new StoreException("could not copy %s to %s".formatted(original.location(), into), e);
        }
    }

    /** Whether a copy has these fields. A hole fails its checksum, and a file without fedcat's checksums is copied in order. */
    public static boolean isSound(Path copy, long bytes, List<FileField> fields) {
        try {
            if (copy.toFile().length() != bytes) {
                return false;
            }
            CheckedFile.check(org.apache.iceberg.Files.localInput(copy.toFile()), fields);
            return true;
        } catch (MissingDataException absentOrDamaged) {
            return false;
        }
    }

    /** A local path at which these fields of a file can be read. They have passed their checksums. */
    String withFields(String location, List<FileField> fields) {
        InputFile original = io.newInputFile(location);
        return local(original, fields, AttachedFile.isMended(original));
    }

    /** As {@link #withFields}, for a reader that is sure to read these fields and no other. */
    public String withOnly(InputFile original, List<FileField> fields) {
        return local(original, fields, true);
    }

    /** What a query selects these fields from, at a path that one of the methods above has returned. */
    String rowsAt(String path, List<FileField> fields) {
        MendedFooter footer = mended.get(path);
        return Sql.readParquet(path, fields, footer == null ? Map.of() : footer.shapes());
    }

    /** The footer at one of those paths, if DuckDB cannot decode the file. */
    Optional<MendedFooter> beyondDuckDb(String path) {
        return Optional.ofNullable(mended.get(path)).filter(MendedFooter::hasSplitBytes);
    }

    /** Checks a file that was read in place. A copy needs no second check, since it was made of checked bytes. */
    void checkAgain(String location, List<FileField> fields) {
        if (isUsedInPlace(location) && mended.isEmpty()) {
            CheckedFile.check(io.newInputFile(location), fields);
        }
    }

    private String local(InputFile original, List<FileField> fields, boolean only) {
        if (isUsedInPlace(original.location())
                && !AttachedFile.isMended(original)
                && SignedFileIO.verifierOf(original).isEmpty()) {
            CheckedFile.check(original, fields);
            return original.location();
        }
        try (CheckedFile file = CheckedFile.open(original)) {
            String path = copy(file, only ? file.spansOfOnly(fields) : file.spansOf(fields));
            if (original instanceof AttachedFile attached && attached.footer().differs()) {
                mended.put(path, attached.footer());
            }
            return path;
        }
    }

    /** Where to write a file that is meant for this location. */
    Path draftFor(String location) throws IOException {
        return isUsedInPlace(location) ? Path.of(location) : directory().resolve(location.replaceFirst(".*/", ""));
    }

    /** Makes a draft durable, under its own name, beside the location that it was meant for. Returns where it is. */
    String store(Path draft, String location) throws IOException {
        if (isUsedInPlace(location)) {
            Disk.syncWithName(draft);
            return draft.toString();
        }
        String stored = location.substring(0, location.lastIndexOf('/') + 1) + draft.getFileName();
        // No name is used twice, so it is not worth a request to see that this one is free.
        try (OutputStream upload = io.newOutputFile(stored).createOrOverwrite()) {
            Files.copy(draft, upload);
        } catch (RuntimeException e) {
            throw new StoreException("could not write " + stored, e);
        }
        return stored;
    }

    @Override
    public void close() {
        try {
            if (directory != null) {
                Disk.deleteTree(directory);
            }
        } catch (IOException e) {
            throw new StoreException("could not delete " + directory, e);
        }
    }

    private String copy(CheckedFile file, List<CheckedFile.Span> spans) {
        try {
            Path path = Files.createTempFile(directory(), null, ".parquet");
            copy(file, spans, path);
            return path.toString();
        } catch (IOException e) {
            throw new StoreException("could not make a local copy of a Parquet file", e);
        }
    }

    private static void copy(CheckedFile file, List<CheckedFile.Span> spans, Path into) throws IOException {
        byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, file.length())];
        try (RandomAccessFile copy = new RandomAccessFile(into.toFile(), "rw")) {
            for (CheckedFile.Span span : spans) {
                copy.seek(span.from());
                for (long at = span.from(); at < span.to(); at += buffer.length) {
                    int count = (int) Math.min(buffer.length, span.to() - at);
                    file.read(at, buffer, 0, count);
                    copy.write(buffer, 0, count);
                }
            }
        }
    }

    private Path directory() throws IOException {
        if (directory == null) {
            directory = TemporaryDirectories.create("parquet");
        }
        return directory;
    }

    static boolean isUsedInPlace(String location) {
        return new Location(location).mayBeOpenedByName();
    }
}
