package io.fedcat.model.change;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.fedcat.model.Limits;
import io.fedcat.model.claim.FileToken;
import java.util.List;

/** Where a hand-off's rows were copied to. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Destination.ToFiles.class, name = "files"),
    @JsonSubTypes.Type(value = Destination.ToRows.class, name = "rows"),
    @JsonSubTypes.Type(value = Destination.Nowhere.class, name = "nowhere")
})
public sealed interface Destination {
    /** Adds a manifest to a file store. Its name must carry the hand-off's token; see {@link FileToken}. */
    record ToFiles(String source, String manifest, long rows) implements Destination {
        public ToFiles {
            Limits.identifier("a source name", source);
            Limits.text("a manifest", manifest);
            Limits.notNegative("a row count", rows);
        }
    }

    /** Extends lanes of a row store as a {@link Publish} would, under a write claim with this {@code token}. */
    record ToRows(String source, long token, List<LaneRange> ranges) implements Destination {
        public ToRows {
            Limits.identifier("a source name", source);
            ranges = Limits.some("ranges", ranges, Limits.LANES_PER_SOURCE);
        }
    }

    /** The ranges held no rows: a gap in a log, or rows that were all deleted. */
    record Nowhere() implements Destination {}
}
