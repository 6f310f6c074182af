package io.fedcat.model;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.error.ErrorCode;

/**
 * Names a set of formats and commit rules. A catalog is at one level, which is replicated and only rises. Until it does, a
 * newer release writes the same bytes and makes the same decisions as the release that brought the level, so the two can
 * run side by side. CONTRIBUTING.md says how to add a level.
 */
public record FormatLevel(int number) implements Comparable<FormatLevel> {
    /** No catalog runs at this level, but its backups can be restored. */
    public static final FormatLevel LEVEL_8 = new FormatLevel(8);

    public static final FormatLevel LEVEL_11 = new FormatLevel(11);
    public static final FormatLevel LEVEL_12 = new FormatLevel(12);
    public static final FormatLevel LEVEL_13 = new FormatLevel(13);
    public static final FormatLevel LEVEL_14 = new FormatLevel(14);
    public static final FormatLevel LEVEL_15 = new FormatLevel(15);
    public static final FormatLevel LEVEL_16 = new FormatLevel(16);
    public static final FormatLevel LEVEL_17 = new FormatLevel(17);
    public static final FormatLevel LEVEL_18 = new FormatLevel(18);

    /** The oldest at which a catalog runs. Its release names no level, so whatever names none is at this one. */
    public static final FormatLevel OLDEST = LEVEL_11;

    /** A node refuses every request of a client that names an older one. Those keep too little record of what they do in the stores. */
    public static final FormatLevel OLDEST_CLIENT = LEVEL_17;

    /** The newest that this release supports. New and restored catalogs start there. */
    public static final FormatLevel NEWEST = LEVEL_18;

    /** Any number will do, since a peer or a client may support levels that this release does not know. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static FormatLevel of(long number) {
        if (number < 1 || number > Integer.MAX_VALUE) {
            throw ErrorCode.MALFORMED.exception("expected a format level, such as %s; found %d", NEWEST, number);
        }
        return new FormatLevel((int) number);
    }

    @JsonValue
    @Override
    public int number() {
        return number;
    }

    /** Whether this level has all that the other brought. */
    public boolean has(FormatLevel other) {
        return number >= other.number;
    }

    public FormatLevel max(FormatLevel other) {
        return has(other) ? this : other;
    }

    /** Whether this release can run a catalog at this level. */
    public boolean isSupported() {
        return has(OLDEST) && NEWEST.has(this);
    }

    /** Refuses what a catalog at this level cannot do yet. */
    public void require(FormatLevel needed, String what) {
        if (!has(needed)) {
            throw ErrorCode.LEVEL_TOO_LOW.exception(
                    "expected format level %s for %s; found the catalog at %s. Once every node is upgraded, run: fedcat cluster upgrade",
                    needed, what, this);
        }
    }

    /**
     * Refuses a client that supports only this level something that it would misread. The code is one that every client knows
     * and none retries: an unknown code would pass for a stranger's answer, and its message would be lost.
     */
    public void requireOfClient(FormatLevel needed, String what) {
        if (!has(needed)) {
            throw ErrorCode.UNKNOWN_ROUTE.exception(
                    "expected a client that supports format level %s, for %s; found one that supports %s. Upgrade this client",
                    needed, what, this);
        }
    }

    @Override
    public int compareTo(FormatLevel other) {
        return Integer.compare(number, other.number);
    }

    @Override
    public String toString() {
        return Integer.toString(number);
    }
}
