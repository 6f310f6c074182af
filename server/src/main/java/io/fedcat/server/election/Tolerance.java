package io.fedcat.server.election;

/**
 * For how many looks a leader may stay silent. It follows the pauses seen lately, so that a cluster which is merely
 * busy does not add elections to its troubles.
 */
final class Tolerance {
    static final int LOOKS_PER_ELECTION_TIMEOUT = 30;

    private static final int LEAST = 5;

    /** At the default election timeout, a pause counts half after three and a half seconds. */
    private static final double FADING = 0.998;

    /** A silence that cost a needless election counts half after six minutes. */
    private static final double SLOW_FADING = 0.99998;

    /** Readers are served sooner by an election than by waiting out a longer silence. */
    private static final int LONGEST_WORTH_WAITING = 20;

    private static final double MARGIN = 1.5;

    private double longestPause;
    private double longestMisjudged;

    double looks() {
        return Math.max(Math.max(LEAST, 2 * longestPause), MARGIN * longestMisjudged);
    }

    /** Notes the whole silence of a leader that was replaced, and then turned out to be alive. */
    void misjudged(int looks) {
        if (looks <= LONGEST_WORTH_WAITING) {
            longestMisjudged = Math.max(longestMisjudged, looks);
        }
    }

    /** Notes a pause that ended by itself. One beyond the election timeout was a fault, and says nothing of the usual. */
    void paused(double looks) {
        if (looks <= LOOKS_PER_ELECTION_TIMEOUT) {
            longestPause = Math.max(longestPause, looks);
        }
    }

    /** Notes a silence of the leader that was waited out. One like a misjudged one keeps the memory of that fresh. */
    void outlasted(int looks) {
        paused(looks);
        if (looks >= LEAST && looks <= MARGIN * longestMisjudged) {
            misjudged(looks);
        }
    }

    /** An election hides how long the silence would have lasted, so each one doubles the tolerance for a while. */
    void electionHeld() {
        paused(looks());
    }

    void fade() {
        longestPause *= FADING;
        longestMisjudged *= SLOW_FADING;
    }
}
