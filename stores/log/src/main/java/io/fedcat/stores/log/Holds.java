package io.fedcat.stores.log;

import io.fedcat.model.codec.Json;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.disk.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.UUID;

/**
 * The first position of each lane that each table still needs, in a file for each table. They go by name, as a
 * retention does, so a table that is created again takes over the hold of the one that was dropped.
 */
final class Holds {
    private static final String SUFFIX = ".json";

    private final Path directory;
    private final Path own;
    private volatile boolean joined;

    Holds(Path directory, TableName table) {
        this.directory = directory;
        this.own = directory.resolve(table + SUFFIX);
    }

    /** Gives this table a hold on everything, as an empty file, unless it has one. */
    void join() throws IOException {
        if (!joined) {
            Disk.createDirectories(directory);
            Files.write(own, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            Disk.sync(directory);
            joined = true;
        }
    }

    /** Moves this table's hold, and returns for each lane the position below which no table has one. */
    LaneVector releaseBelow(LaneVector start) throws IOException {
        join();
        if (!start.equals(read(own))) {
            Path draft = Files.write(directory.resolve(UUID.randomUUID() + ".draft"), Json.write(start));
            Disk.sync(draft);
            Files.move(draft, own, StandardCopyOption.ATOMIC_MOVE);
        }
        long[] unheld = start.toArray();
        for (Path file : Disk.list(directory)) {
            if (file.toString().endsWith(SUFFIX)) {
                LaneVector hold = read(file);
                for (int lane = 0; lane < unheld.length; lane++) {
                    unheld[lane] = Math.min(unheld[lane], lane < hold.size() ? hold.get(lane) : 0);
                }
            }
        }
        return LaneVector.of(unheld);
    }

    private static LaneVector read(Path file) throws IOException {
        byte[] json = Files.readAllBytes(file);
        return json.length == 0 ? LaneVector.EMPTY : Json.read(json, LaneVector.class);
    }
}
