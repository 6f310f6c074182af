package io.fedcat.harness.bench.measure;

/**
 * Times of one sort.
 *
 * @param kind of a cut: warm, cold or one-shot. Of a commit: what it changes.
 * @param part of a cut or a publish lag: its table's group. Of a commit: its outcome.
 */
public record Series(Measure measure, String kind, String part) {
    public static final Series LATE = of(Measure.LATE);
    public static final Series REFUSED = of(Measure.REFUSED);
    public static final Series WATCHED = of(Measure.WATCHED_CUT);
    public static final Series READERS_CPU = of(Measure.READERS_CPU);
    public static final Series HANDOFF_LAG = of(Measure.HANDOFF_LAG);

    public static final Series ACKNOWLEDGED = of(Measure.ACKNOWLEDGED);
    public static final Series FROM_WARM_UP = of(Measure.FROM_WARM_UP);
    public static final Series CUT_REQUESTS = new Series(Measure.TRAFFIC, "cut", "sent");
    public static final Series WRITE_REQUESTS = new Series(Measure.TRAFFIC, "write", "sent");
    public static final Series OVERLOADED_CUTS = new Series(Measure.TRAFFIC, "cut", "overloaded");
    public static final Series OVERLOADED_WRITES = new Series(Measure.TRAFFIC, "write", "overloaded");
    public static final String SAVED = "saved";

    /** The waits of the corrections that were saved in an older correction's commit. */
    public static final Series CORRECTED_IN_BATCH = new Series(Measure.BACKGROUND, "correct_in_batch", SAVED);

    public enum Measure {
        /** From a cut's intended time until the client had it. */
        CUT,
        /** The same again, for the cuts of a table that faults are judged by. The kind is its number. */
        WATCHED_CUT,
        /** From a cut's intended time until it failed as overloaded, with a retry hint. It is a failed CUT too. */
        REFUSED,
        /** From a cut's intended time until its client was asked. Each cut that is offered has one. */
        LATE,
        /** The CPU time that one thread of readers took in a second. */
        READERS_CPU,
        /** For a workload's commit that was saved, from its first attempt. For a refusal, that attempt alone. */
        COMMIT,
        /** The same for folds, seals, top-ups and claims. */
        BACKGROUND,
        /** The whole wait of a commit that was never saved. The kind is COMMIT or BACKGROUND. */
        UNSAVED,
        /** The whole wait of a commit that began in the warm-up and lasted into the timed window. */
        FROM_WARM_UP,
        /** A workload's commit, counted in the second in which its receipt came. */
        ACKNOWLEDGED,
        /** Requests on the wire and their {@code overloaded} answers, which are only counted. */
        TRAFFIC,
        PUBLISH_LAG,
        HANDOFF_LAG,
        /** Something that is only counted. */
        EVENT
    }

    public static Series event(String kind) {
        return new Series(Measure.EVENT, kind, "");
    }

    public static Series unsaved(Measure commits) {
        return new Series(Measure.UNSAVED, commits.name(), "");
    }

    public static Series publishLag(int group) {
        return new Series(Measure.PUBLISH_LAG, "", Integer.toString(group));
    }

    private static Series of(Measure measure) {
        return new Series(measure, "", "");
    }
}
