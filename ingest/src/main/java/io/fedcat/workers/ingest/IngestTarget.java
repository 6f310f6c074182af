package io.fedcat.workers.ingest;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.RowStore;
import io.fedcat.stores.Stores;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The source that an ingest writes to, as it was before the first batch. A note says which rows were written, and
 * this record lets a later run find out whether the table still has them.
 *
 * @param schemaId of the table
 * @param token of the claim under which the first batch was staged in a row store, or 0 in a log
 */
record IngestTarget(String source, long schemaId, long token) {
    /** Says why a run that writes to {@code now} cannot rely on the note. It is empty if the run can. */
    Optional<String> changeIn(Table table, Source now, Stores stores) {
        if (!now.name().equals(source)) {
            return Optional.of("it wrote to '%s', and this one writes to '%s'".formatted(source, now.name()));
        }
        // Attaching a source sets all of its fields.
        if (now.mapping().stream().allMatch(field -> field.since() > schemaId)) {
            return Optional.of("'%s' has since been attached or mapped anew".formatted(source));
        }
        if (now.kind() == SourceKind.ROWS) {
            RowStore store = stores.rows(table, now);
            if (IntStream.range(0, now.lanes().count()).anyMatch(lane -> store.lastRepair(lane) > token)) {
                return Optional.of("'%s' has since given up writes, in a salvage or a restore".formatted(source));
            }
        }
        return Optional.empty();
    }

    IngestTarget firstStagedUnder(long firstToken) {
        return new IngestTarget(source, schemaId, firstToken);
    }
}
