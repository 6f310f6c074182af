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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The first position of each lane that each table still needs, in a file for each table. A table that is created
 * again has a hold of its own, which the collector of the dropped one cannot move, however late it wakes.
 */
final class Holds {
    private static final String SUFFIX = ".json";

    private final Path directory;
    private final Pattern ofThisName;
    private final long tableId;
    private final Path own;
    private volatile boolean joined;

    Holds(Path directory, TableName table, long tableId) {
        this.directory = directory;
        this.ofThisName = Pattern.compile(Pattern.quote(table + "-") + "(\\d+)" + Pattern.quote(SUFFIX));
        this.tableId = tableId;
        this.own = directory.resolve(table + "-" + tableId + SUFFIX);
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
            if (isOfAnEarlierTableOfThisName(file)) {
                // A retention covers those too, so this table's hold now speaks for them. It must outlast theirs.
                Disk.sync(directory);
                Files.deleteIfExists(file);
            } else if (file.toString().endsWith(SUFFIX)) {
                LaneVector hold = read(file);
                for (int lane = 0; lane < unheld.length; lane++) {
                    unheld[lane] = Math.min(unheld[lane], lane < hold.size() ? hold.get(lane) : 0);
                }
            }
        }
        return LaneVector.of(unheld);
    }

    private boolean isOfAnEarlierTableOfThisName(Path file) {
        Matcher name = ofThisName.matcher(file.getFileName().toString());
        return name.matches() && Long.parseLong(name.group(1)) < tableId;
    }

    private static LaneVector read(Path file) throws IOException {
        byte[] json = Files.readAllBytes(file);
        return json.length == 0 ? LaneVector.EMPTY : Json.read(json, LaneVector.class);
    }
}
