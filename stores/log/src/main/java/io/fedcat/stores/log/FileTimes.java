package io.fedcat.stores.log;

import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;

/** Tells a copy of a log that has no {@link Watermark} from its original: a copy's files are younger than what they hold. */
record FileTimes(Path directory, Path identity) {
    /** A file server's clock may differ a little from a writer's. */
    private static final long SLACK_MS = 1000;

    boolean areThoseOfACopy(List<Path> lanes) {
        try {
            // Without times of creation the JDK gives those of modification, and a new owner then looks like a copy.
            Path log = directory.toRealPath();
            boolean knowsBirths = !time(log, "creationTime").equals(time(log, "lastModifiedTime"));
            long logBorn =
                    time(identity, knowsBirths ? "creationTime" : "unix:ctime").toMillis();
            List<Path> files = new ArrayList<>(List.of(identity));
            files.addAll(Disk.list(directory.resolve("holds")));
            for (Path lane : lanes) {
                List<Path> segments = Disk.list(lane).stream()
                        .filter(Segment::isSegment)
                        .sorted()
                        .toList();
                if (!segments.isEmpty()) {
                    files.addAll(List.of(segments.get(0), segments.get(segments.size() - 1)));
                }
            }
            for (Path file : files) {
                try {
                    if (isCopied(file, knowsBirths ? time(file, "creationTime").toMillis() : logBorn)
                            || isBornTrimmed(file, logBorn)) {
                        return true;
                    }
                } catch (NoSuchFileException replacedOrTrimmed) {
                    // The other files tell.
                }
            }
            return false;
        } catch (IOException e) {
            throw new StoreException("could not read the times of the files in " + directory, e);
        }
    }

    private static boolean isCopied(Path file, long born) throws IOException {
        return time(file, "lastModifiedTime").toMillis() < born - SLACK_MS
                || (Segment.isSegment(file) && firstWriteTo(file) < born - SLACK_MS);
    }

    /** A copy of a log whose records are all trimmed has no older frame. But no log is filled, moved and trimmed as it is created. */
    private static boolean isBornTrimmed(Path file, long logBorn) throws IOException {
        return Segment.isSegment(file)
                && Segment.firstOf(file) > 0
                && Math.abs(time(file, "creationTime").toMillis() - logBorn) < SLACK_MS
                && firstWriteTo(file) > logBorn + SLACK_MS;
    }

    private static long firstWriteTo(Path segment) throws IOException {
        try (FileChannel file = new Segment(segment).open()) {
            Frame first = new FrameScanner(file, 0, file.size(), new ScanBudget()).next();
            return first == null ? Long.MAX_VALUE : first.timeMs();
        }
    }

    private static FileTime time(Path file, String attribute) throws IOException {
        return (FileTime) Files.getAttribute(file, attribute, LinkOption.NOFOLLOW_LINKS);
    }
}
