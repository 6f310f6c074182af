package io.fedcat.workers.move;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.MovingFile;
import io.fedcat.stores.propose.FieldWatch;
import io.fedcat.stores.propose.PassingLook;
import io.fedcat.workers.WorkerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Keeps a hand-off from taking a record out of its log before the catalog has a note of each field of it that no column reads. */
final class LeavingFields {
    private final WorkerContext context;
    private final Table table;
    private final Source source;
    private final Runnable onProgress;
    private final @Nullable PassingLook look;
    private final Set<String> found = new TreeSet<>();

    /** Of cached files whose writers did not look. */
    private final List<LaneRange> unseen = new ArrayList<>();

    LeavingFields(WorkerContext context, Table table, Source source, Runnable onProgress) {
        this.context = context;
        this.table = table;
        this.source = source;
        this.onProgress = onProgress;
        this.look = PassingLook.at(table, source);
    }

    /** For the records that the mover decodes itself. */
    @Nullable
    PassingLook look() {
        return look;
    }

    void add(List<MovingFile> copied) {
        copied.forEach(file -> file.unreadFields().ifPresentOrElse(found::addAll, () -> unseen.addAll(file.ranges())));
    }

    void note(List<LaneRange> leaving) {
        if (look == null) {
            return;
        }
        look.unread().ifPresentOrElse(found::addAll, () -> unseen.addAll(leaving));
        if (!unseen.isEmpty()) {
            readUnseen();
        }
        if (!found.isEmpty()) {
            NotedFields.update(context, table, source, found);
        }
    }

    private void readUnseen() {
        FieldWatch watch = new FieldWatch(table, source, true);
        for (LaneRange range : unseen) {
            LaneRange marked =
                    LaneRange.shownBy(source, range.lane()).onFrom(range.from()).upTo(range.to());
            try {
                watch.read(context.stores().log(table, source).batches(marked, watch.columns()));
            } catch (MissingDataException alreadyGone) {
                // The cached rows are then the only copy, and must still be saved.
            }
            onProgress.run();
        }
        found.addAll(watch.unread());
    }
}
