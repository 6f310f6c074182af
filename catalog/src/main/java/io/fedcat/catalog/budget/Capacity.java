package io.fedcat.catalog.budget;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;

/**
 * What a majority of the voters can hold. The parts of the heap add up to 48%, so that two catalogs fit while a voter loads
 * a snapshot. From format level 12 on, tables, claims and outcomes get more of a large heap, since a table is loaded as its bytes,
 * which take a quarter of its charge.
 *
 * @param roomBytes a voter's usable disk space, and the history that it retains
 * @param maxPinnedBytes the operator's own limit on the history that a pin may hold beyond the retention
 * @param maxTenantPinMs the operator's limit on how long those who may not read all tables can hold the horizon back
 */
public record Capacity(long roomBytes, long heapBytes, long maxPinnedBytes, long maxTenantPinMs) {
    /** More than any machine has, and yet safe to add and to multiply by a few. */
    public static final long NO_LIMIT = 1L << 56;

    /** In force until the first tick. */
    public static final Capacity UNLIMITED = new Capacity(NO_LIMIT, NO_LIMIT, NO_LIMIT, NO_LIMIT);

    /** This holds a million outcomes of saved commits. */
    private static final long MAX_OUTCOME_BYTES = 64 << 20;

    /** A heap counts as large by what it has beyond this. */
    private static final long SMALL_HEAP_BYTES = 4L << 30;

    /** With the rest, this holds a minute's outcomes at 150,000 commits a second. */
    private static final long MAX_FURTHER_OUTCOME_BYTES = 512 << 20;

    /** The other half of the room is for the log, the snapshots, and files that wait to be deleted. */
    public long historyBytes() {
        return roomBytes / 2;
    }

    /** So much history is nobody's fault. Pins are granted only within it. */
    public long plannedHistoryBytes() {
        return roomBytes / 4;
    }

    public long pinnedBytes() {
        return Math.min(plannedHistoryBytes(), maxPinnedBytes);
    }

    /** Working state that has outgrown its own part takes from this one. */
    public long definitionBytes(long workingInUse, FormatLevel level) {
        return tableBytes(level) - Math.max(0, workingInUse - heapBytes / 32);
    }

    /** Working state may also use what the definitions leave free. */
    public long workingBytes(long definitionsInUse, FormatLevel level) {
        return heapBytes / 32 + Math.max(0, tableBytes(level) - definitionsInUse);
    }

    /** A quarter of a small heap, and half of one of 12 GiB or more. */
    private long tableBytes(FormatLevel level) {
        return heapBytes / 4 + Math.min(heapBytes / 4, largeBytes(level) / 8 * 3);
    }

    private long largeBytes(FormatLevel level) {
        return level.has(FormatLevel.LEVEL_12) ? Math.max(0, heapBytes - SMALL_HEAP_BYTES) : 0;
    }

    /** A commit is built before it is charged, and its entry in the history takes a few times as much again. */
    public long definedBytesPerCommit() {
        return heapBytes / 8;
    }

    /** A request is in the heap several times on its way through the log, and again for each retry. */
    public long requestBytes() {
        return heapBytes / 32;
    }

    /** The newest history stays in the heap until there is enough to seal a segment. */
    public long unsealedHistoryBytes() {
        return heapBytes / 64;
    }

    public long pinBytes() {
        return heapBytes / 64;
    }

    public long claimBytes(FormatLevel level) {
        return (heapBytes + largeBytes(level)) / 16;
    }

    public long grantBytes() {
        return heapBytes / 32;
    }

    public long outcomeBytes(FormatLevel level) {
        return Math.min(MAX_OUTCOME_BYTES, heapBytes / 16)
                + Math.min(MAX_FURTHER_OUTCOME_BYTES, largeBytes(level) / 32);
    }

    public long pinOutcomeBytes() {
        return Math.min(MAX_OUTCOME_BYTES, heapBytes / 128);
    }

    public ByteWriter write(ByteWriter out) {
        return out.number(roomBytes).number(heapBytes).number(maxPinnedBytes).number(maxTenantPinMs);
    }

    public static Capacity read(ByteReader in) {
        return new Capacity(in.number(), in.number(), in.number(), in.number());
    }
}
