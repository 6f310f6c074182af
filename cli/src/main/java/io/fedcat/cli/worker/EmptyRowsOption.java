package io.fedcat.cli.worker;

import io.fedcat.workers.input.CsvRecords;
import picocli.CommandLine.Option;

/** The option that a load and an ingest share. */
final class EmptyRowsOption {
    @Option(
            names = "--empty-rows",
            paramLabel = "skip|keep",
            description =
                    "Leave out a line of CSV that has no value, or take it for a row of nulls. Default: refuse it.")
    CsvRecords.EmptyRows chosen = CsvRecords.EmptyRows.REFUSE;
}
