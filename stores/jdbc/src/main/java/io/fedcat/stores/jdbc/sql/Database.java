package io.fedcat.stores.jdbc.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

/**
 * Where one table's lanes are kept. Each lane has SQL tables of its own under the same few names, so the writers of
 * different lanes never wait for each other. A frozen process holds up a lane for seconds at most.
 */
public interface Database extends AutoCloseable {
    /** Stands in place of a lane for the note that an earlier release left in a detached store. It is not among the {@link #lanes}. */
    int NOTE = -1;

    /** A transaction that reads. It may be run more than once. */
    interface Query<T> {
        T apply(Connection connection) throws SQLException;
    }

    /** A transaction that writes. It may be run again after it has committed, which must then change nothing. */
    interface Update {
        void apply(Connection connection) throws SQLException;
    }

    boolean exists(int lane);

    /**
     * Sees the lane as it was at one moment.
     *
     * @throws io.fedcat.data.error.MissingDataException if it does not exist
     */
    <T> T read(int lane, Query<T> query);

    /** To be called before rows are written, in a database that must keep some room for its collector. */
    default void requireRoom() {}

    /** Has the lane to itself, and creates it if need be. */
    void write(int lane, Update update);

    /**
     * Lets some rows be deleted, and returns about how many bytes that freed.
     *
     * @param deletion returns how many rows it deleted
     */
    long reclaim(int lane, LongSupplier deletion);

    /** Where a lane is kept, for people. */
    String placeOf(int lane);

    /** The lanes that exist. */
    List<Integer> lanes();

    /**
     * When the lane's files were last written, by the file system's clock. It is 0 in a database that has a clock of its own.
     * See {@link Dialect#clockMs}.
     */
    default long modifiedAtMs(int lane) {
        return 0;
    }

    /**
     * Deletes each lane that passes a test, and returns their size. No write comes between a lane's test and its deletion.
     *
     * @param mayGo gives the test for a lane
     */
    long drop(IntFunction<Query<Boolean>> mayGo);

    /** Deletes the {@link #NOTE}, which {@link #drop} spares. */
    void dropNote();

    @Override
    void close();
}
