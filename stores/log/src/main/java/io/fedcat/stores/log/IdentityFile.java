package io.fedcat.stores.log;

import io.fedcat.stores.disk.Disk;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The file that holds a log's random identity. A directory that is deleted and created again gets another. */
record IdentityFile(Path directory) {
    private static final String NAME = "identity";

    @Nullable
    String read() {
        try {
            return Files.readString(directory.resolve(NAME)).strip();
        } catch (NoSuchFileException none) {
            return null;
        } catch (IOException e) {
            throw new StoreException("could not read the identity of the log in " + directory, e);
        }
    }

    /** Gives the log an identity, durably, unless it has one. */
    void create() {
        try {
            if (read() == null) {
                Disk.createDirectories(directory);
                String identity = UUID.randomUUID().toString();
                Path draft = Files.writeString(directory.resolve(identity + ".draft"), identity);
                try {
                    Disk.sync(draft);
                    // Unlike a rename, a link cannot replace the identity that another process gave it meanwhile.
                    Files.createLink(directory.resolve(NAME), draft);
                } catch (FileAlreadyExistsException lostTheRace) {
                    // The other identity serves as well.
                } finally {
                    Files.delete(draft);
                }
            }
            // Whoever created it may have been stopped before it did this.
            Disk.sync(directory);
        } catch (IOException e) {
            throw new StoreException("could not give an identity to the log in " + directory, e);
        }
    }
}
