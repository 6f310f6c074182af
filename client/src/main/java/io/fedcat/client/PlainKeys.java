package io.fedcat.client;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.report.Clock;
import io.fedcat.model.table.Table;

/**
 * At format level 11 a log's key such as {@code json_text(note)} was a key like any other. Cuts name no level, so a client that
 * meets such a name asks the clock up to which version it would be one of those.
 */
final class PlainKeys {
    private long through;
    private boolean settled;

    boolean canTell(Table table) {
        return settled || table.schema().id() <= through || !table.hasFieldsBeyondPaths();
    }

    void learn(Clock clock) {
        settled = clock.level().has(FormatLevel.LEVEL_12);
        through = through(clock);
    }

    Table marked(Table table) {
        return table.withPlainKeysThrough(through);
    }

    static long through(Clock clock) {
        return clock.level().has(FormatLevel.LEVEL_12) ? clock.plainKeysThrough() : clock.version();
    }
}
