package io.fedcat.stores.key;

import io.fedcat.data.row.Key;
import io.fedcat.data.row.Order;

/** A rare fact about a key, with an order. It is kept among the graves, under a key that is derived from its own. The numbers that are missing were used by earlier releases. */
public enum Mark {
    /** The table's last truncation, under the key {@link #TABLE}. */
    TRUNCATED(1),
    /** The key's latest row that was set aside. No older one can complete an update. */
    MISSED(2),
    /** What the transaction of the key's delete committed after, if that is above the delete. */
    DELETED_AFTER(3),
    /** An insert that gave the source a second row of the key, in one transaction. */
    DOUBLED(4),
    /** The delete that left it one of them. */
    UNDOUBLED(5),
    /** The key looks like JSON, and a tombstone had it as bare text. */
    BARE(6),
    /** The key looks like JSON, and its producer does not send it as bare text. */
    WRAPPED(7),
    /** The highest row that a tombstone without an order has taken from the key. */
    TAKEN(8),
    /** The values of a row that an insert displaced. They are part of the derived key. */
    DISPLACED(9),
    /** In place of an order, how many rows beyond two a transaction gave the key. */
    FURTHER_ROWS(10),
    /** Likewise, how many of those it deleted. */
    FURTHER_DELETES(11),
    /** The source has had two rows of one key, under the key {@link #TABLE}. */
    DEFERRABLE(12),
    /** By column and place, a long array that the delete of a change of key lacked. */
    LONG_IN_OLD_KEY(13),
    /** Likewise, a null in its insert. */
    NULL_IN_NEW_KEY(14),
    /** A statement inserted the key's row, so the source need not have it. */
    INSERTED(15),
    /** A statement has updated a snapshot's row, under the key {@link #TABLE}. */
    SNAPSHOT_EDITED(16),
    /** By a stopped lane, where its records with unknown keys end, under a key for its log. */
    UNREAD_BELOW(17),
    /** By such a lane, the timestamp of the key's last record that passed them. */
    PASSED_AT(18),
    /** The upper digits of a number that another mark holds. */
    UPPER_DIGITS(19),
    /** By its place among them, the origin of each row that a transaction has displaced and not yet deleted. */
    DISPLACED_FROM(21),
    /** By a stopped lane, it precedes its marks {@link #PASSED_AT}. While it is remembered, so are they. */
    FIRST_PASSED(22),
    /** By its origin, the values of a row in {@link #DISPLACED_FROM}. */
    DISPLACED_VALUES(23),
    /** Under the number of its origin, a dead row that the transaction may give back to its key. */
    HELD(24),
    /** Under a lane's number, its last transaction that has {@link #HELD} a row. */
    HOLDING(25),
    /** Likewise, the first whose holds still count. */
    HELD_FROM(26),
    /** As {@link #LONG_IN_OLD_KEY}, for an array that only a wide row stores apart. */
    SHORT_IN_OLD_KEY(28),
    /** A transaction's change of key has displaced a row, under the key {@link #TABLE}. */
    MOVED_ONTO_A_ROW(33),
    /** Under the key {@link #TABLE}, and with 1 in place of a lane, such a transaction may go on. Then no mark is forgotten. */
    UNFINISHED(34),
    /** Under a lane's number and a transaction, and in place of a lane, how many rows that has {@link #HELD} now. */
    HELD_COUNT(35),
    /** The lane of the last truncation, under the key {@link #TABLE}. */
    TRUNCATED_IN(36),
    /** By log and lane, the position below which an operator has let the records in doubt go. */
    ACCEPTED_BELOW(37),
    /** Under its time, a snapshot that had a null in a column with a default. */
    KEPT_A_NULL(38),
    /** The place in the source of the latest snapshot, under the key {@link #TABLE}. */
    SNAPSHOT_AT(39);

    public static final Key TABLE = new Key(0, 0);

    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    private final int number;

    Mark(int number) {
        this.number = number;
    }

    /** A fact about a number, which a reader of all marks can get back as the key's lower half. */
    public Key of(long about) {
        return of(new Key(0, about));
    }

    /** Whether {@link #of(long)} gave it. */
    public boolean has(Key marked) {
        return marked.high() == number * SPREAD;
    }

    public Key of(Key key) {
        return of(key, Order.NONE);
    }

    /** Files hold the result, so it must never change. */
    public Key of(Key key, Order transaction) {
        return new Key(key.high() + number * SPREAD, key.low() + transaction.first() * SPREAD);
    }
}
