package io.fedcat.harness.queries.analysts;

import io.fedcat.model.table.TableName;
import java.util.stream.LongStream;

/** A table of one lane, whose rows follow from their ids. A cut shows the first so many, so each answer can be checked. */
final class EventTable {
    static final int STATUSES = 5;

    /** Amounts repeat after so many rows, and are below it. */
    static final int PERIOD = 1000;

    final TableName name;
    final int number;
    final long firstRows;

    /** How many rows have been given to Kafka. No answer may show more. */
    volatile long sent;

    /** How many rows a cut has shown. No later query may show fewer. */
    volatile long published;

    EventTable(String name, int number, long firstRows) {
        this.name = TableName.parse(name);
        this.number = number;
        this.firstRows = firstRows;
    }

    String topic() {
        return name.toString().replace('.', '-');
    }

    long amountOf(long id) {
        return (id * 7919 + number * 31L) % PERIOD;
    }

    static String statusOf(long id) {
        return "s" + id % STATUSES;
    }

    /** Of the first so many rows. A whole period has each amount once. */
    long sumOfAmounts(long rows) {
        long whole = rows / PERIOD * (PERIOD * (PERIOD - 1L) / 2);
        return whole + LongStream.range(0, rows % PERIOD).map(this::amountOf).sum();
    }

    /** The same rows, as a query for plain DuckDB. */
    String asQuery() {
        return "SELECT range AS id, 's' || range %% %s AS status, (range * 7919 + %s) %% %s AS amount FROM range(%s)"
                .formatted(STATUSES, number * 31L, PERIOD, firstRows);
    }
}
