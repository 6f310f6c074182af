package io.fedcat.engines.flight.server;

import io.fedcat.engines.flight.link.Link;
import io.fedcat.engines.flight.link.Request;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest quick queries of one credential. A new runner's first query takes seconds, to load classes and open stores. So it repeats
 * these, with nobody waiting for the rows, while the credential's other runners take the calls.
 */
record Rehearsal(List<Request> queries) {
    static final Rehearsal NONE = new Rehearsal(List.of());

    private static final int MAX_QUERIES = 4;
    private static final int MAX_BYTES = 16 << 10;
    private static final Duration QUICK = Duration.ofMillis(500);

    /** They may have become slow since. */
    private static final Duration MAX_TIME = Duration.ofSeconds(20);

    /** With a call that has succeeded, if that was a quick query. */
    Rehearsal after(Request request, Duration took) {
        boolean suits = request.method().endsWith("/" + Gateway.DO_GET)
                && request.messages().get(0).length <= MAX_BYTES
                && took.compareTo(QUICK) < 0;
        return suits
                ? new Rehearsal(Stream.concat(Stream.of(request), queries.stream())
                        .limit(MAX_QUERIES)
                        .toList())
                : this;
    }

    /** Returns whether the runner can be used afterwards. */
    boolean playIn(Runner runner) {
        try {
            Link link = runner.takeLink();
            runner.killIn(link, MAX_TIME);
            for (Request query : queries) {
                link.write(query);
                for (int length = link.readLength(); length != Link.NO_MORE; length = link.readLength()) {
                    switch (length) {
                        case Link.VERSION -> link.readVersion();
                        case Link.ASKS_TO_BE_ALONE -> link.write(Link.Signal.ALONE);
                        default -> link.skipMessage(length);
                    }
                }
                if (!link.readEnding().isOk()) {
                    return false;
                }
            }
            runner.reprieve(link);
            runner.giveBack(link);
            return true;
        } catch (IOException runnerIsGone) {
            return false;
        }
    }
}
