package io.fedcat.harness.queries.tidewater;

import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** The options that say what is written to the table. */
final class Traffic {
    enum Route {
        files,
        rows
    }

    enum Corrected {
        newest,
        scattered,
        skewed
    }

    enum Format {
        json,
        avro
    }

    @Option(names = "--events", paramLabel = "N", description = "Events a second.")
    int events = 400_000;

    @Option(
            names = "--route",
            description =
                    "Where events go from the log: to files, or through the row store. One of: ${COMPLETION-CANDIDATES}.")
    Route route = Route.files;

    @Option(
            names = "--inserts",
            paramLabel = "N",
            description = "Rows a second into the row store, on the route to files.")
    int insertsBesideEvents = 10_000;

    @Option(names = "--corrections", paramLabel = "N", description = "Corrections a second, each by a row's key.")
    int corrections = 100;

    @Option(
            names = "--correct",
            description =
                    "Which rows of the row store: the newest, any but the oldest, or mostly a few stretches of those. One of: ${COMPLETION-CANDIDATES}.")
    Corrected corrected = Corrected.newest;

    @Option(names = "--format", description = "Of the records. One of: ${COMPLETION-CANDIDATES}.")
    Format format = Format.json;

    @Option(names = "--extra-columns", paramLabel = "N", description = "Text columns besides the usual eight.")
    int extraColumns;

    @Option(names = "--hot-partitions", paramLabel = "N", description = "So many partitions get half of all events.")
    int hotPartitions;

    @Option(names = "--bursts", description = "Send three times the rate for two seconds in ten, and else half of it.")
    boolean bursts;

    @Option(
            names = "--bad-percent",
            paramLabel = "P",
            description = "So many of a hundred events, 99 at most, are cut short, and the table sets them aside.")
    double badPercent;

    @Option(
            names = "--late-percent",
            paramLabel = "P",
            description = "So many of a hundred events have a time from one to seven days ago.")
    double latePercent;

    @Option(
            names = "--seed",
            paramLabel = "S",
            description = "Chooses the values and the skew. It is random unless given.")
    long seed = ThreadLocalRandom.current().nextInt(1_000_000);

    /** Rows a second that are inserted into the row store. */
    int inserts() {
        return route == Route.files ? insertsBesideEvents : 0;
    }
}
