package io.fedcat.catalog.tables;

import io.fedcat.model.change.Edit;
import io.fedcat.model.table.Author;

/** How far a table's edits have named their authors. It says which clients from before format level 14 would get the table wrong. */
public enum Authorship {
    NONE,
    /** An earlier editor of a keyed table could misjudge its rows and graves. */
    NAMED,
    /** Besides, an earlier {@code verify} would see gaps. */
    ROWS_BEYOND_LANE_0;

    Authorship after(Edit edit) {
        if (edit.author() == null || this == ROWS_BEYOND_LANE_0) {
            return this;
        }
        return edit.rows() > 0 && edit.author() != Author.STATEMENT ? ROWS_BEYOND_LANE_0 : NAMED;
    }
}
