package io.fedcat.workers;

/** When a log's records are decoded before they are published, and handed off from the cache without being read again. */
public enum Segmenting {
    /**
     * Records are published first, and whoever needs them decodes them. New events are visible a tenth of a second sooner, and a publisher
     * needs no file store. It is off because a busy table then costs several times as much. See journal/decisions/decode-before-publishing.md.
     */
    NEVER(Long.MAX_VALUE, Long.MAX_VALUE, Double.POSITIVE_INFINITY),
    /** A quiet table's files would cost more requests than they save work. */
    WHEN_BUSY(256, 65_536, 20_000),
    /** For tests, whose few records should go the way of a busy table's. */
    ALWAYS(1, 1, 0);

    private static final String PROPERTY = "fedcat.segments";

    private final long recordsInRound;
    private final long positionsInLog;
    private final double recordsASecond;

    Segmenting(long recordsInRound, long positionsInLog, double recordsASecond) {
        this.recordsASecond = recordsASecond;
        this.recordsInRound = recordsInRound;
        this.positionsInLog = positionsInLog;
    }

    public static Segmenting ofThisProcess() {
        String chosen = System.getProperty(PROPERTY, "when-busy");
        return switch (chosen) {
            case "never" -> NEVER;
            case "when-busy" -> WHEN_BUSY;
            case "always" -> ALWAYS;
            default ->
                throw new IllegalArgumentException(
                        "expected never, when-busy or always for %s; found '%s'".formatted(PROPERTY, chosen));
        };
    }

    /** Whether so many new records are worth a segment. */
    public boolean writes(long records) {
        return records >= recordsInRound;
    }

    /** Whether a log that grows by so many records a second is heavy, so that its publishers should share it. */
    public boolean shares(double rate) {
        return rate >= recordsASecond;
    }

    /** How many uncached positions are worth a pool's renderer a file. */
    public long leastRendered() {
        return this == ALWAYS ? 1 : 4096;
    }

    /** Whether a mover should look into the cache of a log that shows so many positions. */
    public boolean handsOff(long positions) {
        return positions >= positionsInLog;
    }

    /** Whether a correction of small files is to go the way of one of large files. In tests, every other does. */
    public boolean prefersPatch(long token) {
        return this == ALWAYS && token % 2 == 0;
    }
}
