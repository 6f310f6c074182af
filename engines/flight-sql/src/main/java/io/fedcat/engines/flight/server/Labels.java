package io.fedcat.engines.flight.server;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Chooses the label of each new runner. A wide one serves many tables and few callers, and a narrow one the reverse. So it takes the
 * widest that shuts out nobody who lately lacked a runner, and has the same grants for the call's tables. Callers with equal grants then share one runner,
 * tables with equal readers do too, and a namespace of one's own splits none but those that read it.
 */
final class Labels {
    private static final int MOST_REMEMBERED = 1024;

    /** What each principal that lacked a runner could read then. The latest comes last. */
    private final Map<String, Scopes> unserved = new LinkedHashMap<>();

    void noteUnserved(Need need) {
        if (need.owner().isEmpty()) {
            unserved.remove(need.principal());
            unserved.put(need.principal(), need.readable());
            if (unserved.size() > MOST_REMEMBERED) {
                unserved.remove(unserved.keySet().iterator().next());
            }
        }
    }

    /** The call fits it. */
    Label choose(Need need) {
        if (!need.owner().isEmpty()) {
            return new Label(Scopes.ALL, need.owner());
        }
        // Not the tables themselves, or a few grants of single tables would give each a runner.
        Scopes granted = need.readable().over(need.tables());
        Scopes common = need.readable();
        for (Scopes others : unserved.values()) {
            if (others.covers(granted) && !others.covers(common)) {
                common = common.and(others);
            }
        }
        return new Label(common, "");
    }
}
