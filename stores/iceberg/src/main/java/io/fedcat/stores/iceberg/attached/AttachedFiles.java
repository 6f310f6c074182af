package io.fedcat.stores.iceberg.attached;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.Snapshot;
import io.fedcat.stores.FileAccess;
import io.fedcat.stores.attach.FileSums;
import io.fedcat.stores.attach.ManifestListPointer;
import io.fedcat.stores.attach.SumList;
import io.fedcat.stores.attach.SumReader;
import io.fedcat.stores.iceberg.metadata.ManifestCache;
import io.fedcat.stores.parquet.AttachedFile;
import io.fedcat.stores.parquet.AttachedFileIO;
import io.fedcat.stores.parquet.Copy;
import io.fedcat.stores.parquet.FileField;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/** Opens one store's files for its readers. It remembers how each attached one may be read, since a query asks as it plans. */
public final class AttachedFiles {
    private record Question(String path, long bytes, Snapshot snapshot, List<FileField> fields) {}

    private record Answer(FileAccess access, boolean suitsOtherDecoders, long heapBytes)
            implements ManifestCache.Sized {}

    private record Parsed(Snapshot snapshot, Optional<ManifestListPointer> pointer) {}

    private record ListIn(String file) {}

    private record ReadList(SumList list, long heapBytes) implements ManifestCache.Sized {}

    private final AtomicReference<@Nullable SumReader> reader = new AtomicReference<>();
    private final FileIO io;
    private final ManifestCache cache;

    /** A pointer may be long, and all files of a scan have the same. */
    private volatile Optional<Parsed> last = Optional.empty();

    public AttachedFiles(FileIO io, ManifestCache cache) {
        this.io = io;
        this.cache = cache;
    }

    /** What a reader of these columns must open their source's files with. */
    public FileIO ioFor(Projection columns) {
        Snapshot attached = columns.attached();
        return attached == null ? io : ioFor(attached, FileField.of(columns));
    }

    public AttachedFileIO ioFor(Snapshot attached, List<FileField> fields) {
        return new AttachedFileIO(
                summed(attached).map(FileIO.class::cast).orElse(io),
                pointerOf(attached).map(ManifestListPointer::ids).orElse(Map.of()),
                fields);
    }

    /** Whether a local copy of a file has these fields as the snapshot's sums say, if they say anything. */
    public boolean matchesSums(Path copy, DataFile file, Projection columns, List<FileField> fields) {
        return Optional.ofNullable(columns.attached())
                .flatMap(this::summed)
                .flatMap(files -> files.digestOf(file.path()))
                .map(digest -> digest.matches(copy, fields))
                .orElse(true);
    }

    private Optional<SummedFileIO> summed(Snapshot attached) {
        return pointerOf(attached)
                .flatMap(pointer -> Optional.ofNullable(pointer.sums())
                        .filter(sums -> !sums.isEmpty())
                        .map(sums -> new SummedFileIO(io, cache, attached.id(), pointer, sums, this::listOf)));
    }

    public void findSumsIn(SumReader offered) {
        reader.updateAndGet(known -> known == null || known.schemaId() < offered.schemaId() ? offered : known);
    }

    public SumList listOf(FileSums sums) {
        String file = sums.file();
        return file == null
                ? sums.list()
                : cache.get(new ListIn(file), ReadList.class, any -> true, none -> {
                            SumList list = Objects.requireNonNull(reader.get()).read(file);
                            return new ReadList(list, (long) SumList.ENTRY_BYTES * list.size());
                        })
                        .list();
    }

    /** The fields for which the snapshot's manifests have bounds that could hide rows. */
    public Set<Integer> unboundedIn(Snapshot attached) {
        return pointerOf(attached).map(ManifestListPointer::unbounded).orElse(Set.of());
    }

    /** @param beforeReading is run if the file has to be opened */
    public FileAccess access(DataFile file, Projection columns, Runnable beforeReading) {
        return answer(file, columns, beforeReading).access();
    }

    /** As {@link #access}, for {@link io.fedcat.stores.FileStore#suitsOtherDecoders}. */
    public boolean suitsOtherDecoders(DataFile file, Projection columns, Runnable beforeReading) {
        return answer(file, columns, beforeReading).suitsOtherDecoders();
    }

    private Answer answer(DataFile file, Projection columns, Runnable beforeReading) {
        Snapshot attached = columns.attached();
        if (attached == null) {
            return new Answer(FileAccess.DIRECT, true, 0);
        }
        Question question = new Question(file.path(), file.bytes(), attached, FileField.of(columns));
        Answer known = cache.find(question, Answer.class);
        if (known != null) {
            return known;
        }
        beforeReading.run();
        AttachedFileIO opener = ioFor(attached, question.fields());
        AttachedFile opened = opener.newInputFile(file.path(), file.bytes());
        Answer answer = new Answer(
                accessOf(opened, opener),
                opened.footer().suitsOtherDecoders(),
                512L + file.path().length() + 32L * question.fields().size());
        return cache.get(question, Answer.class, any -> true, none -> answer);
    }

    private static FileAccess accessOf(AttachedFile file, AttachedFileIO opener) {
        if (file.footer().needsConversion()) {
            return FileAccess.AS_ROWS;
        }
        return file.footer().differs()
                ? new FileAccess.Mended(
                        Copy.digestOf(opener.ids() + " " + opener.fields()).toString(), file.getLength())
                : FileAccess.DIRECT;
    }

    private Optional<ManifestListPointer> pointerOf(Snapshot attached) {
        Parsed parsed = last.filter(known -> known.snapshot().equals(attached))
                .orElseGet(() -> new Parsed(attached, ManifestListPointer.parse(attached.metadata())));
        last = Optional.of(parsed);
        return parsed.pointer();
    }
}
