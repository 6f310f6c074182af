package io.fedcat.stores.iceberg;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.Edits;
import io.fedcat.stores.dead.SavedEdits;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * The files {@code edits/tTOKEN-RANDOM.RESTORE-EDITS-SET_ASIDE.crc32c-SUM.json}, each with the {@link Edits} of a cut.
 *
 * @param restoredAt that of the table
 */
record EditNotes(SupportsPrefixOperations io, Layout layout, long restoredAt, LongConsumer admit)
        implements SavedEdits {
    private static final Pattern NAME = Pattern.compile(
            "t(\\d{1,18})-\\p{XDigit}+\\.(\\d{1,18})-(\\d{1,18})-(\\d{1,18})\\.crc32c-\\p{XDigit}{8}\\.json");

    /** @param isEmpty as when its writer was killed. Its name counts all the same. */
    private record Note(String path, long token, long restoredAt, Counts counts, boolean isEmpty) {}

    @Override
    public void note(long token, Edits shown) {
        Counts counts = Counts.of(shown);
        List<Note> earlier = sinceRestore();
        if (earlier.stream().anyMatch(note -> !note.isEmpty && !counts.exceed(note.counts))) {
            return;
        }
        admit.accept(token);
        byte[] json = Json.write(shown);
        String path = layout.newEditNote(
                token, ".%s-%s-%s%s".formatted(restoredAt, counts.edits(), counts.setAside(), suffixOf(json)));
        try {
            try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
                out.write(json);
            }
            earlier.stream().filter(note -> !note.counts.exceed(counts)).forEach(note -> io.deleteFile(note.path));
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not write " + path, e);
        }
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
    void delete(LongPredicate token) {
        list().stream().filter(note -> token.test(note.token)).forEach(note -> io.deleteFile(note.path));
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
