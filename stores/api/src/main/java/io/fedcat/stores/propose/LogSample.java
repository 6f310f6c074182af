package io.fedcat.stores.propose;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What some of a log's records hold.
 *
 * @param keyFields of those keys that have fields
 * @param records how many gave the fields
 * @param bad how many more could not be read
 * @param reason why the first of those could not
 * @param hasJson whether any that a producer wrote was JSON
 * @param deletesBySize whether the log has a limit on its bytes, so that nothing tells how long a record stays
 */
public record LogSample(
        int lanes,
        Map<String, Shape> valueFields,
        Map<String, Shape> keyFields,
        int records,
        int bad,
        @Nullable String reason,
        boolean hasJson,
        boolean deletesBySize) {}
