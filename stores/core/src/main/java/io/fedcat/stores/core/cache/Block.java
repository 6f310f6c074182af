package io.fedcat.stores.core.cache;

import io.fedcat.data.util.Sha256;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The neighbouring lanes of a log that one publisher holds. */
public record Block(String source, int first, int last) {
    private static final Pattern HEAD = Pattern.compile("(\\d{1,9})-(\\d{1,9})-\\p{XDigit}+-(.+)");
    private static final int DIGEST_BYTES = 16;

    /** The block whose {@linkplain #headOf head} has this name. */
    static Optional<Block> ofHead(String name) {
        Matcher parts = HEAD.matcher(name);
        return parts.matches()
                ? Optional.of(
                        new Block(parts.group(3), Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2))))
                : Optional.empty();
    }

    public IntStream lanes() {
        return IntStream.rangeClosed(first, last);
    }

    /** Whether the other is another division of some of the same lanes. */
    boolean isReplacedBy(Block other) {
        return !equals(other) && source.equals(other.source) && first <= other.last && other.first <= last;
    }

    /** Its log, if the table has that and all these lanes. */
    Optional<Source> in(Table table) {
        return table.find(source)
                .filter(log ->
                        log.kind() == SourceKind.LOG && last < log.lanes().count());
    }

    /**
     * The name of the {@link Head} for these bounds. A lane's revision marks the records at its end, so no cut leads to a head that was
     * written for other records, or for a publish that was never saved and whose positions the log has since given to others.
     */
    String headOf(LaneBounds bounds) {
        ByteWriter state = new ByteWriter().text(String.valueOf(bounds.identity()));
        lanes().forEach(lane -> state.number(bounds.end().get(lane)).number(bounds.revisionOf(lane)));
        return first + "-" + last + "-" + HexFormat.of().formatHex(Sha256.of(state.toArray()), 0, DIGEST_BYTES) + "-"
                + source;
    }
}
