package io.fedcat.data.disk;

import io.fedcat.data.error.NoRoomException;
import io.fedcat.data.error.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Room that a local location keeps for its collector, which must write a little before it may delete anything. Writers set it aside
 * as a file once the disk is getting full, and the collector deletes that file when the disk is full.
 */
public record Reserve(Path location) {
    public static final int BYTES = 512 << 10;

    private static final String NAME = "fedcat-reserve";

    /** With this much free there is no reserve yet, since thousands of tables would each have several. */
    private static final long PLENTY = 1L << 30;

    /** Whether the disk of a path is getting full. */
    public static boolean isNeeded(Path path) {
        return Disk.freeBytes(path) < PLENTY;
    }

    /**
     * To be called before rows are written.
     *
     * @throws NoRoomException if they would take the room that a collector has just been given
     */
    public void setAside() {
        if (Disk.freeBytes(location) < 2L * BYTES) {
            throw new NoRoomException(
                    ("expected room on the disk of %s; found it full. Writes go on once rows have moved to another disk and a"
                                    + " collector has freed them, or once you have made room")
                            .formatted(location));
        }
        if (isMissing()) {
            try {
                Disk.createDirectories(location);
                write();
            } catch (IOException e) {
                throw new StoreException("could not write " + file(), e);
            }
        }
    }

    /**
     * For a collector that has ended its round. If it could free nothing yet, other programs must not take the room that a later round
     * needs.
     */
    public void replenish() {
        try {
            if (isMissing()) {
                write();
            }
        } catch (IOException e) {
            // As much as fitted has been set aside. A location that does not exist, or is read-only, needs none.
        }
    }

    public void releaseIfFull() {
        if (Disk.freeBytes(location) < BYTES) {
            release();
        }
    }

    public void release() {
        try {
            DiskFiles.deleteIfExists(file());
        } catch (IOException e) {
            // The location may be read-only, or no directory. If the room was needed, the write that needs it says so.
        }
    }

    private boolean isMissing() {
        return isNeeded(location) && Disk.size(file()) < BYTES;
    }

    private void write() throws IOException {
        // A file system that compresses would give zeros no room.
        byte[] noise = new byte[BYTES];
        ThreadLocalRandom.current().nextBytes(noise);
        DiskFiles.write(file(), noise);
    }

    private Path file() {
        return location.resolve(NAME);
    }
}
