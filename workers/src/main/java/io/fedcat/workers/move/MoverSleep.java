package io.fedcat.workers.move;

import io.fedcat.model.table.Table;
import io.fedcat.workers.Sleep;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** When a pool's mover is next needed. */
final class MoverSleep {
    private static final Duration WITHOUT_ROWS = Duration.ofDays(14);

    /** A cut does not say how old its rows are, nor how soon their log deletes them. */
    private static final Duration MOST_AFTER_A_TAKEOVER = Duration.ofSeconds(30);

    private MoverSleep() {}

    /** From a cut alone. */
    static Sleep first(Table table, Route route) {
        return Schedule.shown(table, route.from()) == 0
                ? untilRowsCome(route)
                : Sleep.about(Collections.min(List.of(route.every().dividedBy(20), MOST_AFTER_A_TAKEOVER)));
    }

    /** @param untilDue by the age of the rows that the cut shows */
    static Sleep after(Table table, Route route, Duration untilDue) {
        String from = route.from();
        long shown = Schedule.shown(table, from);
        if (shown == 0) {
            return untilRowsCome(route);
        }
        return shown < Schedule.MANY_ROWS && Schedule.isSlow(route)
                ? Sleep.upTo(untilDue).orWhen(now -> Schedule.shown(now, from) >= Schedule.MANY_ROWS)
                : Sleep.upTo(Collections.min(List.of(untilDue, Schedule.BUSY_INTERVAL)));
    }

    private static Sleep untilRowsCome(Route route) {
        String from = route.from();
        return Sleep.about(WITHOUT_ROWS).orWhen(table -> Schedule.shown(table, from) > 0);
    }
}
