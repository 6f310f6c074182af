package io.fedcat.server.election;

/**
 * For how many looks a leader may stay silent. It follows the pauses seen lately, so that a cluster which is merely
 * busy does not add elections to its troubles.
 */
final class SuspicionTimeout {
    static final int LOOKS_PER_ELECTION_TIMEOUT = 30;

    private static final int LEAST = 5;
    private static final int FAULT = 3 * LOOKS_PER_ELECTION_TIMEOUT;

    /** At the default election timeout, a pause counts half after three and a half seconds. */
    private static final double FADING = 0.998;

    private double longestPause;

    double looks() {
        return Math.max(LEAST, 2 * longestPause);
    }

    /** The part of {@link #looks} that is due to recent pauses. */
    double looksForPauses() {
        return looks() - LEAST;
    }

    /** Notes a pause that ended by itself. One of several election timeouts was a fault, and says nothing of the usual. */
    void paused(double looks) {
        if (looks <= FAULT) {
            longestPause = Math.max(longestPause, Math.min(looks, LOOKS_PER_ELECTION_TIMEOUT));
        }
    }

    /** An election hides how long the silence would have lasted, so each one doubles the tolerance for a while. */
    void electionHeld() {
        paused(looks());
    }

    void fade() {
        longestPause *= FADING;
    }
}
