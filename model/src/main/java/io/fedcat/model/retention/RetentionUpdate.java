package io.fedcat.model.retention;

import io.fedcat.model.codec.Omittable;
import org.jspecify.annotations.Nullable;

/**
 * What the versions of a table from {@code since} to the newest use. A collector must not act on it alone, because older
 * versions may be pinned too. {@link IncrementalRetention} adds it to the updates before it.
 *
 * @param since the first version that is covered. It is the horizon if the update is complete by itself.
 * @param recent a retention whose {@code stores} cover only those versions
 * @param pinned an earlier release gives none
 */
public record RetentionUpdate(
        long since, Retention recent, @Omittable @Nullable PinnedRows pinned) {
    /** Whether the update covers every version from the horizon on. */
    public boolean reachesHorizon() {
        return since <= recent.horizon();
    }
}
