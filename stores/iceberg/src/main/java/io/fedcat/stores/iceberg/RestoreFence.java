package io.fedcat.stores.iceberg;

import io.fedcat.model.claim.FileToken;
import io.fedcat.stores.error.FencedException;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.StreamSupport;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * An empty file that a restored catalog leaves in a table's directory. A restored catalog has the id of the one that was
 * backed up, and each would take the other's files for orphans. The file's name carries a token above all of the old one's.
 */
record RestoreFence(SupportsPrefixOperations io, Layout layout) {
    void raise(long token) {
        if (above(token - 1).isEmpty()) {
            String path = layout.newFence(token);
            try {
                io.newOutputFile(path).create().close();
            } catch (IOException e) {
                throw new StoreException("could not write " + path, e);
            }
        }
    }

    /** Fails if a catalog that gave out this token has been succeeded by a restored one. */
    void admit(long token) {
        above(token).ifPresent(fence -> {
            throw new FencedException(
                    ("a catalog that was restored from a backup of this one has taken over %s. Stop one of the"
                                    + " two. If this one is to go on, stop the other's workers, run fedcat verify, and delete %s")
                            .formatted(layout.home(), fence));
        });
    }

    /** The path of a fence that shuts out this token or version. */
    Optional<String> above(long number) {
        return StreamSupport.stream(io.listPrefix(layout.fences()).spliterator(), false)
                .map(FileInfo::location)
                .filter(path -> FileToken.of(path).orElse(0) > number)
                .findFirst();
    }
}
