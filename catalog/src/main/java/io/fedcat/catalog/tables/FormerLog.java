package io.fedcat.catalog.tables;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import io.fedcat.model.table.VectorDelta;
import java.util.List;

/**
 * A log as it was when it was detached. If it is attached again, its records must read as they did before, and a truncation
 * must still be noticed.
 *
 * @param table with its columns of that time, and no source but this log
 * @param attachedAt the first position of each lane that the table took
 */
public record FormerLog(Table table, LaneVector attachedAt) {
    static FormerLog of(Table table, Source log, LaneVector attachedAt) {
        return new FormerLog(table.with(table.changedAt(), table.schema(), List.of(log.moving(null))), attachedAt);
    }

    public Source log() {
        return table.sources().get(0);
    }

    public FormerLog unkeyed() {
        Schema plain = new Schema(table.schema().id(), table.schema().columns());
        return new FormerLog(table.with(table.changedAt(), plain, table.sources()), attachedAt);
    }

    long estimatedBytes() {
        return TableState.of(table, 0).estimatedBytes() + (long) Long.BYTES * attachedAt.size();
    }

    /** What {@link #estimatedBytes} leaves out. Each former log has its own copy of the columns once it has been written and read. */
    long bytesOfDefinition() {
        return TableCharges.ofColumns(table.schema().columns()) + TableCharges.definitionOf(log());
    }

    void write(ByteWriter out) {
        TableDelta.write(TableName.write(out, table.name()), TableDelta.blank(table.name()), table);
        VectorDelta.write(out, LaneVector.EMPTY, attachedAt);
    }

    static FormerLog read(ByteReader in) {
        return new FormerLog(
                TableDelta.read(in, TableDelta.blank(TableName.read(in))), VectorDelta.read(in, LaneVector.EMPTY));
    }
}
