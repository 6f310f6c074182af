package io.fedcat.demo.traffic;

import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.nio.file.Path;
import java.util.List;

/** The demo's table, which is that of {@code examples/shipment_events.yaml}, and the column that it gains. */
public final class Shipments {
    public static final TableName TABLE = TableName.parse("tidewater.shipment_events");
    public static final String LOG = "log";
    public static final String ROWS = "rows";
    public static final String FILES = "files";
    public static final int PARTITIONS = 256;

    public static final List<ColumnSpec> COLUMNS = List.of(
            new ColumnSpec("event_id", ColumnType.parse("long"), true),
            column("shipment_id", "long"),
            column("event_time", "timestamptz"),
            column("status", "string"),
            column("port", "string"),
            column("weight_kg", "double"));
    public static final ColumnSpec CARRIER = column("carrier", "string");

    private static final int ROW_LANES = 16;

    private Shipments() {}

    /** Creates the table, with its stores under a directory. */
    public static CreateTable create(Path stores) {
        return create(stores.resolve(LOG).toString(), stores.resolve(ROWS).toString(), stores);
    }

    /** Creates the table, with only its files under a directory. */
    public static CreateTable create(String log, String rows, Path stores) {
        return new CreateTable(
                TABLE,
                COLUMNS,
                List.of(
                        SourceSpec.log(LOG, log, PARTITIONS),
                        SourceSpec.rows(ROWS, rows, ROW_LANES),
                        SourceSpec.files(FILES, stores.resolve(FILES).toString())));
    }

    private static ColumnSpec column(String name, String type) {
        return new ColumnSpec(name, ColumnType.parse(type), false);
    }
}
