package io.fedcat.harness.queries.tidewater;

import io.fedcat.data.row.Origin;
import io.fedcat.model.Limits;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The table's past: 3,000 files a day, each with one row of every lane. Its keys rise with time. File 0 is the oldest.
 *
 * @param attached so many of the oldest files are somebody else's Iceberg table
 * @param dead so many rows of the others are deleted
 */
record History(int files, int attached, int dead, Instant ends) {
    static final History NONE = new History(0, 0, 0, Instant.EPOCH);
    static final int ROWS = Timetable.PARTITIONS;

    private static final Duration FILE_TIME = Duration.ofDays(1).dividedBy(3000);

    /** The events that each row stands for, in a real file of six million. */
    private static final long STEP = 23_437;

    /** The lanes' speeds differ by so much either way, so that they drift apart as real ones do. */
    private static final double DRIFT = 0.01;

    /** Rows cannot be deleted from attached files. So with dead rows, up to a tenth of the files, the newest, stay the table's own. */
    static History of(int files, int dead, boolean attached) {
        int own = attached ? Math.min(dead, (files + 9) / 10) : files;
        Limits.between("--dead-rows", dead, 0, (long) own * (ROWS - 1));
        Instant ends =
                Instant.now().minus(Ledger.MOST_DAYS_LATE + 1, ChronoUnit.DAYS).truncatedTo(ChronoUnit.SECONDS);
        return new History(files, files - own, dead, ends);
    }

    int own() {
        return files - attached;
    }

    long liveRows() {
        return (long) files * ROWS - dead;
    }

    Instant startOf(int file) {
        return ends.minus(FILE_TIME.multipliedBy(files - file));
    }

    Event event(int file, int row) {
        return new Event(
                ((long) file * ROWS + row) * STEP,
                row,
                startOf(file).plus(FILE_TIME.dividedBy(ROWS).multipliedBy(row)));
    }

    Origin origin(int file, int row) {
        return new Origin("past", row, (long) (file * (double) STEP * (1 - DRIFT + 2 * DRIFT * row / (ROWS - 1))));
    }

    /** The dead rows are spread evenly over the own files. */
    int fileOfDeath(int death) {
        return attached + (int) ((long) death * own() / dead);
    }

    /** It is never a file's last row. */
    int rowOfDeath(int death) {
        return death % (ROWS - 1);
    }

    /** The events of some files that are not dead. */
    List<Event> survivors(int fromFile, int toFile) {
        Set<Event> gone = IntStream.range(0, dead)
                .mapToObj(death -> event(fileOfDeath(death), rowOfDeath(death)))
                .collect(Collectors.toSet());
        return IntStream.range(fromFile, toFile)
                .boxed()
                .flatMap(file -> IntStream.range(0, ROWS).mapToObj(row -> event(file, row)))
                .filter(event -> !gone.contains(event))
                .toList();
    }

    String describe() {
        return files == 0
                ? ""
                : " History: %s files, of which %s are attached, and %s dead rows.".formatted(files, attached, dead);
    }
}
