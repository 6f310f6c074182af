package io.fedcat.workers.publish;

import io.fedcat.data.error.RecordFailure;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.AddFields;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.LogTail;
import io.fedcat.stores.propose.FieldWatch;
import io.fedcat.stores.propose.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Keeps a log with {@code new_fields: add} from publishing a record before each field that its schema declares has a column. */
final class NewFieldScreen {
    private NewFieldScreen() {}

    /** Nothing may be published until this change is saved. */
    static final class ColumnsNeeded extends StoreException {
        final transient AddFields change;

        private ColumnsNeeded(AddFields change) {
            super("expected columns for the new fields of '%s'; found none yet".formatted(change.source()));
            this.change = change;
        }
    }

    /**
     * The tail without the lanes in which a record's schema cannot be had, or that the {@link FloatScreen} stops.
     *
     * @param stopped is told why
     * @throws ColumnsNeeded if another lane has a new field
     */
    static LogTail apply(LogStore store, LogTail tail, Table table, Source log, Consumer<StoreException> stopped) {
        LogTail screened = tail;
        if (log.addsFields() && store.hasSchemas() && !tail.grown().isEmpty()) {
            FieldWatch watch = new FieldWatch(table, log, false);
            screened = passing(tail, watch.columns(), watch::read, stopped);
            List<AddFields.Added> columns = Proposal.ofNewFields(table, watch.addable());
            if (!columns.isEmpty()) {
                throw new ColumnsNeeded(
                        new AddFields(table.name(), table.schema().id(), log.name(), columns));
            }
        }
        return FloatScreen.isNeeded(store, table) && !screened.grown().isEmpty()
                ? passing(screened, FloatScreen.columns(table, log), FloatScreen::read, stopped)
                : screened;
    }

    static boolean isNeeded(LogStore store, Table table, Source log) {
        return (log.addsFields() && store.hasSchemas()) || FloatScreen.isNeeded(store, table);
    }

    private static LogTail passing(
            LogTail tail, Projection columns, Consumer<BatchReader> screen, Consumer<StoreException> stopped) {
        Function<LaneRange, BatchReader> read = tail.reader(columns);
        List<LaneRange> passed = new ArrayList<>();
        for (LaneRange range : tail.grown()) {
            try {
                if (range.length() > 0) {
                    screen.accept(read.apply(range));
                }
                passed.add(range);
            } catch (StoreException e) {
                if (!(e instanceof RecordFailure)) {
                    throw e;
                }
                stopped.accept(e);
            }
        }
        return new LogTail(tail.identity(), passed, tail.left(), tail.readers());
    }
}
