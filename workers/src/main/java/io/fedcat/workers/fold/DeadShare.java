package io.fedcat.workers.fold;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Projection;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.Stores;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.keyed.HeldRows;
import io.fedcat.workers.turn.Activity;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How much of a file must be dead before it is written again. */
public final class DeadShare {
    /** A row is then written about five times for each that dies, and a scan reads at most a quarter more than it shows. */
    public static final DeadShare A_FIFTH = new DeadShare(null);

    private final @Nullable DeadSet purged;

    private DeadShare(@Nullable DeadSet purged) {
        this.purged = purged;
    }

    /** One of these rows, for a purge. Later deaths do not count, or a busy table's files would be written again without end. */
    public static DeadShare anyOf(DeadSet purged) {
        return new DeadShare(purged);
    }

    boolean isOfAPurge() {
        return purged != null;
    }

    private long enoughOf(DataFile file) {
        return isOfAPurge() ? 1 : Math.max(1, (file.rows() + 4) / 5);
    }

    /** The first such files of the source's snapshot, up to about so many bytes. It passes over those with {@link HeldRows}. */
    List<DataFile> filesOf(Stores stores, Table table, Source source, long targetBytes) {
        DeadSet dead = purged != null ? purged : stores.deadRows().of(table);
        List<DataFile> chosen = new ArrayList<>();
        if (dead.isEmpty()) {
            return chosen;
        }
        DeadSet stillDead = dead.among(stores.deadRows().of(table));
        Set<String> worth =
                stores.deadRows().stored().all(table, source, Activity.ofThisThread()::step).files().values().stream()
                        .filter(some -> some.origins().among(stillDead).size() >= enoughOf(some.file()))
                        .map(some -> some.file().path())
                        .collect(Collectors.toSet());
        if (worth.isEmpty()) {
            return chosen;
        }
        Projection none = Projection.of(table, source, List.of());
        try (Stream<DataFile> listed = stores.files(table, source)
                .plan(new FileBounds(source.files().snapshot(), List.of()), none, none, dead::mayBeIn)) {
            long bytes = 0;
            DeadSet held = null;
            for (Iterator<DataFile> files = listed.iterator(); bytes < targetBytes && files.hasNext(); ) {
                DataFile file = files.next();
                if (worth.contains(file.path())) {
                    held = held == null ? HeldRows.of(stores, table) : held;
                    if (held.mostIn(file) == 0
                            || (isOfAPurge()
                                    && !held.hasAnyOf(
                                            stores.files(table, source).batches(file, none)))) {
                        chosen.add(file);
                        bytes += file.bytes();
                    }
                }
            }
        }
        return chosen;
    }
}
