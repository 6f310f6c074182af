package io.fedcat.stores.log;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.SourceSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The file that holds a log's random identity. A directory that is deleted and created again gets another.
 *
 * <p>Until the log's first hold, an empty file beside it says that there has been none. It is this way round so that no loss of files
 * can make a log look as if no table had ever needed it.
 */
record IdentityFile(Path directory) {
    private static final String NAME = "identity";
    private static final int MAX_BYTES = 1024;

    Path path() {
        return directory.resolve(NAME);
    }

    @Nullable
    String read() {
        try {
            String identity = new String(DiskFiles.read(path(), MAX_BYTES), StandardCharsets.UTF_8).strip();
            // Errors show an identity to the table's readers, so no other text may pass for one.
            if (!SourceSpec.MARKER.matcher(identity).matches()) {
                throw new StoreException("expected a UUID in %s; found something else".formatted(path()));
            }
            return identity;
        } catch (NoSuchFileException none) {
            return null;
        } catch (IOException e) {
            throw new StoreException("could not read the identity of the log in " + directory, e);
        }
    }

    /** See {@link io.fedcat.stores.hold.Board#place}. No tool can give a copy its original's time of change. A new owner alters it too. */
    long place() {
        return micros("unix:ctime");
    }

    private long micros(String attribute) {
        try {
            return ((FileTime) Files.getAttribute(path(), attribute, LinkOption.NOFOLLOW_LINKS))
                    .to(TimeUnit.MICROSECONDS);
        } catch (NoSuchFileException none) {
            return 0;
        } catch (IOException e) {
            throw new StoreException("could not read the identity of the log in " + directory, e);
        }
    }

    boolean hasHadAHold() {
        String identity = read();
        return identity != null && !DiskFiles.exists(neverHeld(identity));
    }

    /** It must come after the hold is posted. */
    void noteHold() {
        String identity = read();
        try {
            if (identity != null && DiskFiles.exists(neverHeld(identity))) {
                DiskFiles.deleteIfExists(neverHeld(identity));
                Disk.sync(directory);
            }
        } catch (IOException e) {
            throw new StoreException("could not note the first hold on the log in " + directory, e);
        }
    }

    private Path neverHeld(String identity) {
        return directory.resolve(identity + ".never-held");
    }

    /** Gives the log an identity, durably, unless it has one. */
    void create() {
        try {
            if (read() == null) {
                Disk.createDirectories(directory);
                String identity = UUID.randomUUID().toString();
                Path draft = DiskFiles.write(
                        directory.resolve(identity + ".draft"), identity.getBytes(StandardCharsets.UTF_8));
                try {
                    Disk.sync(draft);
                    DiskFiles.createIfAbsent(neverHeld(identity));
                    // Unlike a rename, a link cannot replace the identity that another process gave it meanwhile.
                    DiskFiles.createLink(path(), draft);
                } catch (FileAlreadyExistsException lostTheRace) {
                    // The other identity serves as well.
                    DiskFiles.deleteIfExists(neverHeld(identity));
                } finally {
                    DiskFiles.deleteIfExists(draft);
                }
            }
            // Whoever created it may have been stopped before it did this.
            Disk.sync(directory);
        } catch (IOException e) {
            throw new StoreException("could not give an identity to the log in " + directory, e);
        }
    }
}
