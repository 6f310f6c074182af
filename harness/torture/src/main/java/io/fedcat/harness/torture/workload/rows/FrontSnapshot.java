package io.fedcat.harness.torture.workload.rows;

import io.fedcat.harness.torture.history.Call;
import io.fedcat.harness.torture.history.Event.SnapshotLoaded;
import io.fedcat.harness.torture.workload.JavaClient;
import io.fedcat.harness.torture.workload.Tables;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Cut;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a front has said of a table.
 *
 * @param id the snapshot's, which is the version at which the table last changed
 * @param columns with their Iceberg field ids as their ids
 */
record FrontSnapshot(long id, String metadataFile, List<Column> columns) {
    SnapshotLoaded asEvent(Call call, Table real, @Nullable Long askedVersion) {
        return new SnapshotLoaded(call, real.name(), askedVersion, id, columns);
    }

    /** A cut whose only source is the snapshot, which is then read as somebody else's Iceberg table is. */
    JavaClient.Held asCut(Table real, long pinnedUntil) {
        List<Field> mapping = columns.stream()
                .map(column -> new Field(column.id(), Integer.toString(column.id()), id, true))
                .toList();
        Source files = real.source(Tables.FILES);
        Source attached =
                files.with(mapping, files.marks()).with(new FileBounds(new Snapshot(id, metadataFile, id), List.of()));
        return new JavaClient.Held(
                new Cut(id, 0, List.of(real.with(id, new Schema(id, columns), List.of(attached)))), pinnedUntil);
    }
}
