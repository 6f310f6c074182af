package io.fedcat.harness.torture.history;

import java.util.Locale;

/**
 * One request and its reply. Times are microseconds since the run began, all on one monotonic clock.
 *
 * @param node empty for a call of the Java client, which picks its own nodes
 * @param status HTTP's, or {@link #NO_REPLY}
 */
public record Call(String client, String node, long sent, long received, int status) {
    public static final int NO_REPLY = 0;
    public static final int OK = 200;

    /** The client of the calls that flood a node with new connections. */
    public static final String CROWD = "crowd";

    public static Call ofJavaClient(String client, long sent, long received, boolean answered) {
        return new Call(client, "", sent, received, answered ? OK : NO_REPLY);
    }

    public boolean throughJavaClient() {
        return node.isEmpty();
    }

    /** A time of the run, for people. */
    public static String at(long micros) {
        return String.format(Locale.ROOT, "%.6f s", micros / 1e6);
    }

    @Override
    public String toString() {
        return "%s%s from %s to %s".formatted(client, node.isEmpty() ? "" : " on " + node, at(sent), at(received));
    }
}
