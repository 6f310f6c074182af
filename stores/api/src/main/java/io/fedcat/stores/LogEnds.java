package io.fedcat.stores;

import io.fedcat.model.table.LaneVector;
import org.jspecify.annotations.Nullable;

/**
 * How far a log may be published, with what a publish records so that the log can be checked later. See
 * {@link io.fedcat.model.table.LaneBounds}.
 *
 * @param identity null for a log that nobody has joined yet
 * @param end for each lane, the position below which its records are durable. A log that has gained lanes gives them too.
 * @param revision for each lane, what the table should record with that end
 */
public record LogEnds(@Nullable String identity, LaneVector end, LaneVector revision) {}
