package io.fedcat.recovery;

import static io.fedcat.client.Blocking.await;

import io.fedcat.model.report.Clock;
import io.fedcat.model.table.Table;
import io.fedcat.workers.WorkerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** What keeps an export from saying that a row is missing, because an earlier release did not record it. See journal/decisions/inherited-tables.md. */
final class UnknownPast {
    private UnknownPast() {}

    /** The reasons, for people. */
    static List<String> of(WorkerContext context, KeptData data) {
        List<String> doubts = new ArrayList<>();
        data.table().ifPresent(table -> {
            Clock clock = await(context.client().clock());
            if (new EarlierDiscards(data.stores(), table).mayHideRows(clock.isInherited(table))) {
                doubts.add(
                        "an earlier discard may not have noted the rows that it gave up, so the table may have them again");
            }
            if (!data.lostWithoutPlates().isEmpty()) {
                doubts.add(
                        "the lost tables with the ids %s left no name plates, so a value may be under another column's name"
                                .formatted(data.lostWithoutPlates()));
            }
            Set<Long> nameless = namelessBeside(table, clock, data);
            if (!nameless.isEmpty()) {
                doubts.add(
                        "the lost tables with the ids %s left files at its location, and no name. If one was this table, export again with --lost-id ID"
                                .formatted(nameless));
            }
        });
        return doubts;
    }

    /** Only a table that was created after a restore can stand in for a lost one. */
    private static Set<Long> namelessBeside(Table table, Clock clock, KeptData data) {
        Set<Long> ids = new TreeSet<>();
        if (clock.inheritedThrough() > 0 && table.restoredAt() == 0 && data.restoredAt() > 0) {
            table.editStore()
                    .ifPresent(files -> ids.addAll(data.stores()
                            .files(table, files)
                            .namelessTables(id -> id < data.restoredAt() && id <= clock.inheritedThrough())));
        }
        ids.removeAll(data.lostNamesakes());
        if (!ids.isEmpty()) {
            data.allTables().forEach(living -> ids.remove(living.id()));
        }
        return ids;
    }
}
