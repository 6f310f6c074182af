package io.fedcat.cli.worker;

import io.fedcat.model.schema.Schema;
import io.fedcat.workers.edit.DateOrder;
import io.fedcat.workers.input.CsvReading;
import io.fedcat.workers.input.CsvRecords;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that a load and an ingest share. */
final class CsvOptions {
    @Option(
            names = "--empty-rows",
            paramLabel = "skip|keep",
            description =
                    "Leave out a line of CSV that has no value, or take it for a row of nulls. Default: refuse it.")
    CsvRecords.EmptyRows emptyRows = CsvRecords.EmptyRows.REFUSE;

    @Option(
            names = "--date-order",
            paramLabel = "dmy|mdy",
            description =
                    "What comes first in a date of CSV such as 03/04/2026. Default: refuse one that has two meanings.")
    DateOrder dates = DateOrder.UNKNOWN;

    CsvReading of(Schema schema) {
        return new CsvReading(emptyRows, dates, schema, List.of());
    }
}
