package io.fedcat.catalog.simulation;

import io.fedcat.model.change.Change;
import io.fedcat.model.table.Table;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A change that a writer has prepared, and may commit much later.
 *
 * @param verdict what must become of it, given the table as it is when it arrives
 * @param effect what to do to the truth and the stores if it is saved, given the table right after it
 */
record Work(String label, Change change, Function<Table, Verdict> verdict, Consumer<Table> effect) {
    enum Verdict {
        SAVED,
        REFUSED,
        /** The catalog may choose, and the rows will show whether it chose well. */
        EITHER;

        static Verdict of(boolean allowed, boolean entitled) {
            if (!allowed) {
                return REFUSED;
            }
            return entitled ? SAVED : EITHER;
        }
    }
}
