package io.fedcat.harness.torture.faults;

import java.util.Optional;
import java.util.function.Function;

/**
 * One kind of fault.
 *
 * @param deal gives nothing if the episode has no room for it
 */
record Fault(String kind, Reach reach, Function<Episode, Optional<Episode.Blow>> deal) {
    enum Reach {
        /** By itself it leaves a sound majority, which must go on serving. */
        MINORITY,
        /** It may stop all service until it is healed. */
        ANY,
        /** It is a story of its own, which other faults would spoil. */
        ALONE
    }
}
