package io.fedcat.server.query;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Table;

/** The JSON of a cut of one table: the table's object, with the cut's two numbers in front of its fields. */
public record FlatCut(
        long version, long pinnedForMs, @JsonUnwrapped Table table) {
    public static FlatCut of(Cut cut) {
        return new FlatCut(cut.version(), cut.pinnedForMs(), cut.table());
    }
}
