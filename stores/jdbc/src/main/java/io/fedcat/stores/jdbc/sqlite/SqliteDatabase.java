package io.fedcat.stores.jdbc.sqlite;

import static java.util.Objects.requireNonNull;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.Reserve;
import io.fedcat.data.error.StoreException;
import io.fedcat.stores.jdbc.sql.Database;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A directory with a SQLite database for each lane. */
public final class SqliteDatabase implements Database {
    private static final Pattern LANE = Pattern.compile("lane-(\\d{1,9})");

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
    public void requireRoom() {
        new Reserve(requireNonNull(home.getParent())).setAside();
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
    public String placeOf(int lane) {
        return "the directory " + directoryOf(lane);
    }

    @Override
    public List<Integer> lanes() {
        return laneDirectories().stream().filter(this::exists).toList();
    }

    @Override
    public long modifiedAtMs(int lane) {
        return lane(lane).modifiedAtMs();
    }

    @Override
    public long drop(IntFunction<Query<Boolean>> mayGo) {
        long bytes = laneDirectories().stream()
                .mapToLong(lane -> lane(lane).drop(mayGo.apply(lane)))
                .sum();
        deleteHomeIfEmpty();
        return bytes;
    }

    @Override
    public void dropNote() {
        lane(NOTE).drop(connection -> true);
        deleteHomeIfEmpty();
    }

    private void deleteHomeIfEmpty() {
        try {
            Disk.deleteIfEmpty(home);
        } catch (IOException e) {
            throw new StoreException("could not delete " + home, e);
        }
    }

    @Override
    public void close() {
        lanes.values().forEach(LaneDatabase::close);
    }

    private List<Integer> laneDirectories() {
        try {
            return Disk.list(home).stream()
                    .map(directory -> LANE.matcher(directory.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(name -> Integer.valueOf(name.group(1)))
                    .sorted()
                    .toList();
        } catch (IOException e) {
            throw new StoreException("could not list " + home, e);
        }
    }

    private LaneDatabase lane(int number) {
        return lanes.computeIfAbsent(number, unused -> new LaneDatabase(directoryOf(number), setUp));
    }

    private Path directoryOf(int lane) {
        return home.resolve(lane == NOTE ? "note" : "lane-" + lane);
    }
}
