package io.fedcat.stores.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.codec.Json;
import io.fedcat.stores.hold.Board;
import io.fedcat.stores.location.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Tells a log from a copy, whose holds may be from before a table began to read it. It is a blank note among the holds, and a second one
 * that describes the first one's file by what no tool copies.
 *
 * @param onCopy is run before a copy gets a watermark of its own
 * @param onNone is run before a log gets its first
 */
record Watermark(DirectoryBoard board, Location location, Runnable onCopy, Runnable onNone) {
    private static final String BLANK = Board.PLACES_PREFIX + "watermark-blank-";
    private static final String DESCRIPTION = Board.PLACES_PREFIX + "watermark-file-";

    /** @param places digests of the paths by which the log has been reached */
    record Description(String changed, String created, String inode, List<String> places) {
        /** A new owner alters the time of change, and some file systems number their files anew at each mount. */
        boolean isOfSameFile(Description other) {
            return changed.equals(other.changed) || (created.equals(other.created) && inode.equals(other.inode));
        }
    }

    void check() {
        check(false, false);
    }

    /** For a copy that has all the readers of its original. That does not excuse one which was put back where it had been used. */
    void checkAsACopy() {
        check(false, true);
    }

    boolean isAbsent() {
        return read().isEmpty();
    }

    /** For a new reader. A tool that puts back only the files which differ must then copy the old watermark. */
    void checkAndRenew() {
        check(true, false);
    }

    private void check(boolean renews, boolean hasAllReaders) {
        List<String> here = Stream.of(location.path().toString(), location.resolved())
                .map(path -> UUID.nameUUIDFromBytes(path.getBytes(UTF_8)).toString())
                .toList();
        Set<String> places = new TreeSet<>();
        List<String> old = new ArrayList<>();
        boolean isDue = renews;
        for (Map.Entry<String, Description> mark : read().entrySet()) {
            Description noted = mark.getValue();
            Optional<Description> found = describe(mark.getKey(), here);
            if (found.filter(noted::isOfSameFile).isPresent()) {
                places.addAll(noted.places());
            } else if (found.isPresent()) {
                isDue = true;
                if (!hasAllReaders || !Collections.disjoint(noted.places(), here)) {
                    onCopy.run();
                }
            }
            old.addAll(List.of(DESCRIPTION + mark.getKey(), BLANK + mark.getKey()));
        }
        if (old.isEmpty()) {
            onNone.run();
        }
        if (places.addAll(here) || isDue) {
            String id = UUID.randomUUID().toString();
            board.post(BLANK + id, "{}".getBytes(UTF_8));
            describe(id, List.copyOf(places)).ifPresent(file -> board.post(DESCRIPTION + id, Json.write(file)));
            board.remove(old);
        }
    }

    /** By their ids. */
    private Map<String, Description> read() {
        Map<String, Description> marks = new TreeMap<>();
        board.read().forEach((name, json) -> {
            if (name.startsWith(DESCRIPTION)) {
                marks.put(name.substring(DESCRIPTION.length()), Json.read(json, Description.class));
            }
        });
        return marks;
    }

    /** Empty if another process has just renewed it. */
    private Optional<Description> describe(String id, List<String> places) {
        Path file = board.fileOf(BLANK + id);
        try {
            Map<String, Object> found =
                    Files.readAttributes(file, "unix:ctime,creationTime,ino", LinkOption.NOFOLLOW_LINKS);
            return Optional.of(new Description(
                    String.valueOf(found.get("ctime")),
                    String.valueOf(found.get("creationTime")),
                    String.valueOf(found.get("ino")),
                    places));
        } catch (NoSuchFileException gone) {
            return Optional.empty();
        } catch (IOException e) {
            throw new StoreException("could not read " + file, e);
        }
    }
}
