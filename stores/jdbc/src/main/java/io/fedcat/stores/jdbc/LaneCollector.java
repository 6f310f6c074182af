package io.fedcat.stores.jdbc;

import io.fedcat.data.error.NoRoomException;
import io.fedcat.stores.jdbc.sql.Database;
import io.fedcat.stores.jdbc.sql.Dialect;
import io.fedcat.stores.location.Tenancy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** Frees the versions of a lane that no pinned cut shows. */
record LaneCollector(Tenancy tenancy, Dialect dialect, Database database) {
    /** How many versions of rows to delete at a time on a full disk. */
    private static final long FIRST_SLICE = 64;

    private static final long LARGEST_SLICE = 1 << 16;

    /** A deletion needs room in the database's log until it has been committed, so a full disk takes only small ones. */
    long collectEvenIfFull(int lane, Versions.Kept kept) {
        try {
            return database.reclaim(lane, () -> collect(lane, kept));
        } catch (NoRoomException tooLarge) {
            return database.reclaim(lane, () -> 0)
                    + collectInSlices(lane, kept)
                    + database.reclaim(lane, () -> collect(lane, kept));
        }
    }

    private long collectInSlices(int lane, Versions.Kept kept) {
        long freed = 0;
        AtomicBoolean more = new AtomicBoolean(true);
        for (long slice = FIRST_SLICE; more.get(); ) {
            long most = slice;
            try {
                freed += database.reclaim(lane, () -> {
                    database.write(
                            lane,
                            connection -> more.set(versions(lane, connection).collectSlice(kept, most)));
                    return most;
                });
                slice = Math.min(2 * slice, LARGEST_SLICE);
            } catch (NoRoomException e) {
                if (slice == 1) {
                    throw e;
                }
                more.set(true);
                slice /= 2;
            }
        }
        return freed;
    }

    private long collect(int lane, Versions.Kept kept) {
        AtomicLong deleted = new AtomicLong();
        Database.Query<Boolean> hasGarbage = connection -> {
            LaneState state = new LaneState(new Transaction(connection, dialect), lane);
            return state.restored() >= tenancy.restoredAt()
                    && new Versions(new Transaction(connection, dialect), state).hasGarbage(kept);
        };
        if (database.read(lane, hasGarbage)) {
            database.write(
                    lane, connection -> deleted.set(versions(lane, connection).collect(kept)));
        }
        return deleted.get();
    }

    private Versions versions(int lane, Connection connection) throws SQLException {
        return Versions.of(new Transaction(connection, dialect), lane);
    }
}
