package io.fedcat.stores.iceberg;

import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.iceberg.parquet.AttachedFileIO;
import io.fedcat.stores.iceberg.parquet.FooterCheck;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * Checks the footers of one file store in turn, at a bounded rate, before they are shown to engines that check none. A small store is
 * checked whole each time. One thread at a time may call it.
 */
final class FooterScrubber {
    private static final int FOOTERS_PER_SECOND = 32;

    /** @param fingerprint of the footer when it was first seen; null for one of fedcat's own files, whose name has its checksum */
    private record Watched(
            String manifest, String location, @Nullable Integer fingerprint) {}

    private final FileIO io;
    private final Layout layout;
    private final Set<String> manifests = new HashSet<>();

    /** The file that has been left alone for longest comes first. */
    private final Deque<Watched> files = new ArrayDeque<>();

    private double allowance = FOOTERS_PER_SECOND;
    private long allowedAt = System.nanoTime();

    FooterScrubber(FileIO io, Layout layout) {
        this.io = io;
        this.layout = layout;
    }

    /**
     * @param attached opens the files if they are somebody else's. Each new one is then compared with its manifest at once.
     * @throws MissingDataException from when a damaged footer is found, until the file is restored or no longer listed
     */
    void check(List<Listing> listings, @Nullable AttachedFileIO attached) {
        if (manifests.retainAll(listings.stream().map(FooterScrubber::pathOf).collect(Collectors.toSet()))) {
            files.removeIf(file -> !manifests.contains(file.manifest()));
        }
        for (Listing listing : listings) {
            if (!manifests.contains(pathOf(listing))) {
                files.addAll(attached != null ? attachedIn(listing, attached) : ownIn(listing));
                manifests.add(pathOf(listing));
            }
        }
        long now = System.nanoTime();
        allowance = Math.min(FOOTERS_PER_SECOND, allowance + (double) (now - allowedAt) * FOOTERS_PER_SECOND / 1e9);
        allowedAt = now;
        List<Watched> due = files.stream().limit((long) allowance).toList();
        // If one fails, neither the queue nor the allowance changes, so the next call checks it again.
        due.parallelStream().forEach(this::check);
        due.forEach(checked -> files.addLast(files.removeFirst()));
        allowance -= due.size();
    }

    private void check(Watched file) {
        int found = FooterCheck.fingerprint(io.newInputFile(file.location()));
        if (file.fingerprint() != null && file.fingerprint() != found) {
            throw FooterCheck.damaged(file.location());
        }
    }

    private List<Watched> ownIn(Listing listing) {
        return listing.bareFiles(file -> new Watched(pathOf(listing), layout.resolve(file.location()), null));
    }

    private List<Watched> attachedIn(Listing listing, AttachedFileIO attached) {
        return listing.wholeFiles().parallelStream()
                .map(file -> {
                    String location = layout.resolve(file.location());
                    int fingerprint = FooterCheck.fingerprint(io.newInputFile(location));
                    FooterCheck.compare(attached.newInputFile(location), file, attached.fields());
                    return new Watched(pathOf(listing), location, fingerprint);
                })
                .toList();
    }

    private static String pathOf(Listing listing) {
        return listing.manifest().path();
    }
}
