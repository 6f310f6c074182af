package io.fedcat.stores;

import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.table.LaneVector;
import java.util.List;

/**
 * A log on a server, as it can be attached.
 *
 * @param identity by which the table will recognize it
 * @param start the first position that each of its lanes still has
 * @param warnings how the server itself could lose records that a table needs
 */
public record ExistingLog(String identity, LaneVector start, List<String> warnings) {
    public ExistingLog {
        warnings = List.copyOf(warnings);
    }

    /** The source with all the log's lanes, from their first records on, unless it says where to start. */
    public SourceSpec complete(SourceSpec source) {
        return (source.start().size() > 0 ? source : source.withLanesAt(start)).identifiedAs(identity);
    }
}
