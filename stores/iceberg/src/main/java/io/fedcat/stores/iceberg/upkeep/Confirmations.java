package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.claim.FileToken;
import io.fedcat.stores.iceberg.io.EmptyFile;
import io.fedcat.stores.iceberg.io.Layout;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.StreamSupport;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * The empty files {@code confirmed/tTOKEN-ROWS}. Each says that a cut showed so many rows in this store, whose other copies may have
 * been freed since. A catalog that shows fewer has gone back to an older state.
 */
public record Confirmations(SupportsPrefixOperations io, Layout layout) {
    private static final Pattern NAME = Pattern.compile("t(\\d{1,18})-(\\d{1,18})");
    private static final Comparator<Note> RANK =
            Comparator.comparingLong(Note::token).thenComparingLong(Note::rows);

    private record Note(long token, long rows) {}

    /** Lists the notes, and gives their rows by the token of the last restore, below which no note counts. */
    public LongUnaryOperator rowsSince() {
        List<Note> notes = list();
        return fence -> highest(notes, fence).rows();
    }

    /** @param salvagedAt a note from before this token may be overtaken by a frozen worker's, so it cannot stand in for the new one */
    public void raise(long token, long rows, long fence, long salvagedAt) {
        List<Note> notes = list();
        Note highest = highest(notes, fence);
        Note next = new Note(token, rows);
        if ((rows != highest.rows() || highest.token() < salvagedAt) && RANK.compare(next, highest) > 0) {
            try {
                EmptyFile.create(io, layout.newConfirmation(token, rows));
            } catch (StoreException e) {
                // A quicker writer deletes the notes that its own outranks, also unfinished ones.
                if (RANK.compare(highest(list(), fence), next) <= 0) {
                    throw e;
                }
            }
            notes.stream().filter(note -> RANK.compare(note, next) < 0).forEach(this::delete);
        }
    }

    /** Deletes those of a source that has departed. */
    public void deleteUpTo(long lastToken) {
        list().stream().filter(note -> note.token() <= lastToken).forEach(this::delete);
    }

    private static Note highest(List<Note> notes, long fence) {
        return notes.stream().filter(note -> note.token() >= fence).max(RANK).orElse(new Note(0, 0));
    }

    private List<Note> list() {
        return StreamSupport.stream(io.listPrefix(layout.confirmations()).spliterator(), false)
                .map(file -> NAME.matcher(Layout.nameOf(file.location())))
                .filter(Matcher::matches)
                .map(name -> new Note(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
                .toList();
    }

    private void delete(Note note) {
        io.deleteFile(layout.confirmations() + FileToken.prefix(note.token()) + note.rows());
    }
}
