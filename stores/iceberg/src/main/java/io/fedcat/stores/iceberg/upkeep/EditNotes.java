package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Edits;
import io.fedcat.stores.dead.IssuedOrigins;
import io.fedcat.stores.dead.SavedEdits;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.MetadataChecksum;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * The files {@code edits/tTOKEN-RANDOM.RESTORE-EDITS-SET_ASIDE.crc32c-SUM.json}, each with the {@link Edits} of a cut, and {@code edits/tRESTORE-RANDOM.began.crc32c-SUM.json} with the {@link IssuedOrigins} of a backup. The one with {@code .discarded} lists the data files that the last discard gave up.
 *
 * @param restoredAt that of the table
 */
public record EditNotes(SupportsPrefixOperations io, Layout layout, long restoredAt, LongConsumer admit)
        implements SavedEdits {
    private static final Pattern NAME = Pattern.compile(
            "t(\\d{1,18})-\\p{XDigit}+\\.(\\d{1,18})-(\\d{1,18})-(\\d{1,18})\\.crc32c-\\p{XDigit}{8}\\.json");

    private static final String BEGAN = ".began";
    private static final String DISCARDED = ".discarded";

    /** @param isEmpty as when its writer was killed. Its name counts all the same. */
    private record Note(String path, long token, long restoredAt, Counts counts, boolean isEmpty) {}

    @Override
    public void note(long token, Edits shown) {
        Counts counts = Counts.of(shown);
        List<Note> earlier = sinceRestore();
        if (sayAsMuch(earlier, counts)) {
            return;
        }
        admit.accept(token);
        try {
            write(
                    token,
                    ".%s-%s-%s".formatted(restoredAt, counts.edits(), counts.setAside()),
                    shown,
                    earlier.stream().filter(note -> !note.counts.exceed(counts)).toList());
        } catch (StoreException e) {
            // A quicker writer deletes the notes that its own replaces, also unfinished ones.
            if (!hasNoted(shown)) {
                throw e;
            }
        }
    }

    @Override
    public boolean hasNoted(Edits shown) {
        return sayAsMuch(sinceRestore(), Counts.of(shown));
    }

    private static boolean sayAsMuch(List<Note> notes, Counts counts) {
        return notes.stream().anyMatch(note -> !note.isEmpty && !counts.exceed(note.counts));
    }

    @Override
    public void noteBeginning(long restore, IssuedOrigins ofBackup) {
        write(restore, BEGAN, ofBackup, List.of());
    }

    @Override
    public Map<Long, IssuedOrigins> beginnings() {
        Map<Long, IssuedOrigins> all = new TreeMap<>();
        names().stream()
                .filter(name -> name.contains(BEGAN))
                .forEach(name -> read(layout.editNotes() + name, IssuedOrigins.class)
                        .ifPresent(issued -> all.put(FileToken.of(name).orElse(0), issued)));
        return all;
    }

    /** A restore may keep these files again before a collector has freed them. */
    void noteDiscarded(long token, Set<String> files) {
        List<String> earlier =
                names().stream().filter(name -> name.contains(DISCARDED)).toList();
        if (!files.isEmpty()) {
            write(token, DISCARDED, files, List.of());
        }
        earlier.forEach(name -> io.deleteFile(layout.editNotes() + name));
    }

    Set<String> discarded() {
        return names().stream()
                .filter(name -> name.contains(DISCARDED))
                .flatMap(name -> read(layout.editNotes() + name, String[].class).stream())
                .flatMap(Stream::of)
                .collect(Collectors.toSet());
    }

    @Override
    public Optional<Edits> lastOf(long restore) {
        return list().stream()
                .filter(note -> note.restoredAt == restore)
                .flatMap(note -> read(note.path, Edits.class).stream())
                .max(Comparator.comparingLong(Edits::count));
    }

    /** Deletes those of the catalogs before a restore. */
    void deleteBefore(long restore) {
        list().stream().filter(note -> note.restoredAt < restore).forEach(note -> io.deleteFile(note.path));
    }

    private void write(long token, String infix, Object value, List<Note> replaced) {
        byte[] json = Json.write(value);
        String path = layout.newEditNote(token, infix + suffixOf(json));
        try {
            try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
                out.write(json);
            }
            replaced.forEach(note -> io.deleteFile(note.path));
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not write " + path, e);
        }
    }

    /** It is empty for a damaged note. What that would have vouched for is then in doubt. */
    private <T> Optional<T> read(String path, Class<T> type) {
        try (InputStream in = io.newInputFile(path).newStream()) {
            byte[] json = new HeapBudget(path).readAll(in);
            return path.endsWith(suffixOf(json)) ? Optional.of(Json.readReply(json, type)) : Optional.empty();
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not read " + path, e);
        }
    }

    private Set<String> names() {
        return new DataFileCensus(io, layout).namesIn(layout.editNotes());
    }

    @Override
    public Counts counts() {
        return sinceRestore().stream()
                .map(Note::counts)
                .reduce(
                        new Counts(0, 0),
                        (one, other) -> new Counts(
                                Math.max(one.edits(), other.edits()), Math.max(one.setAside(), other.setAside())));
    }

    /** Deletes those of a source that has departed. */
    public void delete(LongPredicate token) {
        names().stream()
                .filter(name -> FileToken.of(name).stream().anyMatch(token))
                .forEach(name -> io.deleteFile(layout.editNotes() + name));
    }

    private List<Note> sinceRestore() {
        return list().stream().filter(note -> note.restoredAt == restoredAt).toList();
    }

    private List<Note> list() {
        List<Note> notes = new ArrayList<>();
        new DataFileCensus(io, layout).lengthsIn(layout.editNotes()).forEach((file, length) -> {
            Matcher name = NAME.matcher(file);
            if (name.matches()) {
                notes.add(new Note(
                        layout.editNotes() + file,
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)),
                        new Counts(Long.parseLong(name.group(3)), Long.parseLong(name.group(4))),
                        length == 0));
            }
        });
        return notes;
    }

    private static String suffixOf(byte[] json) {
        return ".crc32c-" + HexFormat.of().toHexDigits(MetadataChecksum.of(json)) + ".json";
    }
}
