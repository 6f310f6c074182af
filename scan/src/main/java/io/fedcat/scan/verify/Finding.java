package io.fedcat.scan.verify;

import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import java.util.Locale;

/**
 * Something that is, or may be, wrong with a cut.
 *
 * @param rows how many rows it concerns, as far as is known
 * @param detail which ones, for people
 */
public record Finding(Kind kind, long rows, String detail) {
    public enum Kind {
        /** Rows were published and are in no source, and deletions cannot account for all such rows. */
        GAP,
        /** Rows are in the cut more than once. */
        DUPLICATE,
        /** Rows of an attached table have the same keys as rows of another source. */
        OVERLAP,
        /** A store lies inside an Iceberg table, whose maintenance would delete it. Or one of a dead file's two copies is damaged. */
        ENDANGERED,
        /** A file or a range is gone, is damaged, or has other rows than its manifest says. */
        MISSING,
        /** A part could not be checked, most often since its store is out of reach. That proves no loss. */
        UNCHECKED,
        /** A row does not fit the schema. */
        MISFIT,
        /** Rows were published and are in no source, but corrections may have deleted them. It is not a fault by itself. */
        DELETED,
        /** Positions have no row, and a log that leaves some without a record has trimmed them. Its hand-offs did not count those. */
        SKIPPED,
        /** Positions have no row, and the counts neither show a loss nor rule it out. */
        UNCERTAIN;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** The kind of a failure to read. */
    public static Kind kindOf(StoreException failure) {
        return OutOfReachException.mayExplain(failure) ? Kind.UNCHECKED : Kind.MISSING;
    }

    public boolean isFault() {
        return kind != Kind.DELETED && kind != Kind.SKIPPED && kind != Kind.UNCERTAIN;
    }
}
