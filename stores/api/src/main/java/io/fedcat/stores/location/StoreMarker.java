package io.fedcat.stores.location;

import io.fedcat.data.disk.Disk;
import io.fedcat.data.disk.DiskFiles;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.table.SourceKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * An empty file or schema, {@code fedcat-store-UUID}, by which a row or file store's first writer tells it from an empty mount point.
 * All sources at a location share it, and nothing deletes it.
 */
public record StoreMarker(String uuid) {
    public static final String PREFIX = "fedcat-store-";

    public StoreMarker {
        SourceSpec.requireIdentity(SourceKind.FILES, uuid);
    }

    /** One of the markers that have these names, or else a new one, which {@code create} must make durable. */
    public static StoreMarker findOrCreate(Stream<String> names, Consumer<StoreMarker> create) {
        return names.filter(name -> name.startsWith(PREFIX))
                .map(name -> name.substring(PREFIX.length()))
                .filter(SourceSpec.MARKER.asMatchPredicate())
                .min(Comparator.naturalOrder())
                .map(StoreMarker::new)
                .orElseGet(() -> {
                    StoreMarker marker = new StoreMarker(UUID.randomUUID().toString());
                    create.accept(marker);
                    return marker;
                });
    }

    /** The marker in a directory of the local disk. Both are created if need be. */
    public static StoreMarker leaveIn(Path directory) {
        try {
            Disk.createDirectories(directory);
            StoreMarker marker = findOrCreate(
                    Disk.list(directory).stream()
                            .map(entry -> entry.getFileName().toString()),
                    absent -> absent.createIn(directory));
            // Whoever created it may have been stopped before it did this.
            Disk.syncWithName(directory.resolve(marker.name()));
            return marker;
        } catch (IOException | UncheckedIOException e) {
            throw new StoreException("could not leave a marker in " + directory, e);
        }
    }

    public String name() {
        return PREFIX + uuid;
    }

    public void requireIn(Path directory) {
        if (!DiskFiles.exists(directory.resolve(name()))) {
            throw missing(directory.toString(), "the empty file " + directory.resolve(name()));
        }
    }

    /** @param toCreate what an operator who is sure of the place must create there */
    public MissingDataException missing(String place, String toCreate) {
        return new MissingDataException(
                ("expected %s to have the marker that was left there when the source was defined; found none, so nothing is"
                                + " written there. Check that the volume is mounted, and that the location is right."
                                + " If this is the right place, create %s")
                        .formatted(place, toCreate));
    }

    private void createIn(Path directory) {
        try {
            DiskFiles.createIfAbsent(directory.resolve(name()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
