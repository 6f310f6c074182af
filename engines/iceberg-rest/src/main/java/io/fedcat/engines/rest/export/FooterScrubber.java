package io.fedcat.engines.rest.export;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.util.Futures;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.parquet.AttachedFileIO;
import io.fedcat.stores.parquet.FooterCheck;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * Checks the footers of one file store in turn, at a bounded rate, before they are shown to engines that check none. A small store is
 * checked whole each time. One thread at a time may call it.
 */
final class FooterScrubber {
    private static final int FOOTERS_PER_SECOND = 32;
    private static final double FRUGAL_FOOTERS_PER_SECOND = 1.0 / 30;

    /** @param fingerprint of the footer when it was first seen; null for one of fedcat's own files, whose name has its checksum */
    private record Watched(
            String location, long bytes, @Nullable Integer fingerprint) {}

    /** The files of one manifest, and how many of them have had their turn. */
    private static final class Turn {
        final Listing listing;

        @Nullable
        List<Watched> files;

        int checked;

        Turn(Listing listing, @Nullable List<Watched> files) {
            this.listing = listing;
            this.files = files;
        }
    }

    private final FileIO io;
    private final Layout layout;

    /** By their manifests' paths. The one that has been left alone for longest comes first. */
    private final Map<String, Turn> turns = new LinkedHashMap<>();

    private double allowance = FOOTERS_PER_SECOND;
    private long allowedAt = System.nanoTime();

    FooterScrubber(FileIO io, Layout layout) {
        this.io = io;
        this.layout = layout;
    }

    /**
     * @param attached opens the files if they are somebody else's. Each new one is then compared with its manifest at once.
     * @param isFrugal for a table whose every request is paid for, and which is loaded now and then. It is checked as fully after a long pause.
     * @throws MissingDataException from when a damaged footer is found, until the file is restored or no longer listed
     */
    void check(List<Listing> listings, @Nullable AttachedFileIO attached, boolean isFrugal) {
        turns.keySet().retainAll(listings.stream().map(FooterScrubber::pathOf).collect(Collectors.toSet()));
        for (Listing listing : listings) {
            turns.computeIfAbsent(
                    pathOf(listing),
                    path -> new Turn(listing, attached == null ? null : attachedIn(listing, attached)));
        }
        long now = System.nanoTime();
        double rate = isFrugal ? FRUGAL_FOOTERS_PER_SECOND : FOOTERS_PER_SECOND;
        allowance = Math.min(FOOTERS_PER_SECOND, allowance + (double) (now - allowedAt) * rate / 1e9);
        allowedAt = now;
        for (Turn turn : List.copyOf(turns.values())) {
            if (allowance >= 1) {
                goOn(turn, attached == null);
            }
        }
    }

    private void goOn(Turn turn, boolean own) {
        List<Watched> files = turn.files == null ? ownIn(turn.listing) : turn.files;
        turn.files = files;
        List<Watched> due = files.subList(turn.checked, Math.min(files.size(), turn.checked + (int) allowance));
        // If one fails, neither the turn nor the allowance changes, so the next call checks it again.
        Futures.map(FooterCheck.READERS, due, this::check);
        allowance -= due.size();
        turn.checked += due.size();
        if (turn.checked == files.size()) {
            // The names of a large table's own files are not worth their memory until their next turn.
            boolean keeps = !own || files.size() <= FOOTERS_PER_SECOND;
            turns.remove(pathOf(turn.listing));
            turns.put(pathOf(turn.listing), new Turn(turn.listing, keeps ? files : null));
        }
    }

    private Watched check(Watched file) {
        if (file.fingerprint() == null) {
            FooterCheck.requireSound(io.newInputFile(file.location(), file.bytes()));
        } else if (file.fingerprint() != FooterCheck.fingerprint(io.newInputFile(file.location()))) {
            throw FooterCheck.damaged(file.location());
        }
        return file;
    }

    private List<Watched> ownIn(Listing listing) {
        return listing.bareFiles(file -> new Watched(layout.resolve(file.location()), file.fileSizeInBytes(), null));
    }

    private List<Watched> attachedIn(Listing listing, AttachedFileIO attached) {
        return listing.wholeFiles().parallelStream()
                .map(file -> {
                    String location = layout.resolve(file.location());
                    int fingerprint = FooterCheck.fingerprint(io.newInputFile(location));
                    FooterCheck.compare(attached.newInputFile(location), file, attached.fields());
                    return new Watched(location, file.fileSizeInBytes(), fingerprint);
                })
                .toList();
    }

    private static String pathOf(Listing listing) {
        return listing.manifest().path();
    }
}
