package io.fedcat.stores.jdbc.sqlite;

import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.jdbc.sql.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** A directory with a SQLite database for each lane. */
public final class SqliteDatabase implements Database {
    private final Path home;
    private final Update setUp;
    private final Map<Integer, LaneDatabase> lanes = new ConcurrentHashMap<>();

    /** @param setUp creates a lane's tables */
    public SqliteDatabase(Path home, Update setUp) {
        this.home = home;
        this.setUp = setUp;
    }

    @Override
    public boolean exists(int lane) {
        return lane(lane).exists();
    }

    @Override
    public <T> T read(int lane, Query<T> query) {
        return lane(lane).read(query);
    }

    @Override
    public void write(int lane, Update update) {
        lane(lane).write(update);
    }

    @Override
    public long reclaim(int lane, LongSupplier deletion) {
        long before = lane(lane).bytes();
        long unusedRows = deletion.getAsLong();
        lane(lane).shrink();
        return Math.max(0, before - lane(lane).bytes());
    }

    @Override
    public long drop() {
        // The space of a file that is open would not come back.
        close();
        try {
            return Disk.deleteTree(home);
        } catch (IOException e) {
            throw new StoreException("could not delete " + home, e);
        }
    }

    @Override
    public void close() {
        lanes.values().forEach(LaneDatabase::close);
    }

    private LaneDatabase lane(int number) {
        return lanes.computeIfAbsent(number, unused -> new LaneDatabase(home.resolve("lane-" + number), setUp));
    }
}
