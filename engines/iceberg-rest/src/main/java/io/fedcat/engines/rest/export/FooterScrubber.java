package io.fedcat.engines.rest.export;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.util.Futures;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.iceberg.metadata.Listing;
import io.fedcat.stores.parquet.AttachedFileIO;
import io.fedcat.stores.parquet.FooterCheck;
import io.fedcat.stores.parquet.FootersOnce;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;

/**
 * Checks the footers of one file store in turn, at a bounded rate, before they are shown to engines that check none. A small store is
 * checked whole each time. One thread at a time may call it.
 */
final class FooterScrubber {
    private static final int FOOTERS_PER_SECOND = 32;
    private static final double FRUGAL_FOOTERS_PER_SECOND = 1.0 / 30;

    /** The files of one manifest, and how many of them have had their turn. */
    private static final class Turn {
        final Listing listing;

        /** Of an attached file's footer when it was first seen, by its place in the manifest. fedcat's own have a checksum in their names. */
        final Map<Integer, Integer> fingerprints;

        @Nullable
        List<DataFile> files;

        int checked;

        Turn(Listing listing, Map<Integer, Integer> fingerprints, @Nullable List<DataFile> files) {
            this.listing = listing;
            this.fingerprints = fingerprints;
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
     * @param attached opens the files if they are somebody else's. Each is first compared with its manifest, and later with what it was then.
     * @param isSmall whether new attached files are all compared at once
     * @param isFrugal for a table whose every request is paid for, and which is loaded now and then. It is checked as fully after a long pause.
     * @throws MissingDataException from when a damaged footer is found, until the file is restored or no longer listed
     */
    void check(List<Listing> listings, @Nullable AttachedFileIO attached, boolean isSmall, boolean isFrugal) {
        turns.keySet().retainAll(listings.stream().map(FooterScrubber::pathOf).collect(Collectors.toSet()));
        for (Listing listing : listings) {
            if (!turns.containsKey(pathOf(listing))) {
                Turn turn = new Turn(listing, new ConcurrentHashMap<>(), null);
                if (attached != null && isSmall) {
                    check(turn, 0, filesOf(turn, attached).size(), attached);
                }
                turns.put(pathOf(listing), turn);
            }
        }
        long now = System.nanoTime();
        double rate = isFrugal ? FRUGAL_FOOTERS_PER_SECOND : FOOTERS_PER_SECOND;
        allowance = Math.min(FOOTERS_PER_SECOND, allowance + (double) (now - allowedAt) * rate / 1e9);
        allowedAt = now;
        for (Turn turn : List.copyOf(turns.values())) {
            if (allowance >= 1) {
                goOn(turn, attached);
            }
        }
    }

    private void goOn(Turn turn, @Nullable AttachedFileIO attached) {
        List<DataFile> files = filesOf(turn, attached);
        int end = Math.min(files.size(), turn.checked + (int) allowance);
        // If one fails, neither the turn nor the allowance changes, so the next call checks it again.
        check(turn, turn.checked, end, attached);
        allowance -= end - turn.checked;
        turn.checked = end;
        if (end == files.size()) {
            // The entries of a large manifest are not worth their memory until their next turn.
            turns.remove(pathOf(turn.listing));
            turns.put(
                    pathOf(turn.listing),
                    new Turn(turn.listing, turn.fingerprints, files.size() <= FOOTERS_PER_SECOND ? files : null));
        }
    }

    private static List<DataFile> filesOf(Turn turn, @Nullable AttachedFileIO attached) {
        if (turn.files == null) {
            turn.files =
                    attached == null ? turn.listing.bareFiles(DataFile::copyWithoutStats) : turn.listing.wholeFiles();
        }
        return turn.files;
    }

    private void check(Turn turn, int from, int to, @Nullable AttachedFileIO attached) {
        List<DataFile> files = filesOf(turn, attached);
        Futures.map(FooterCheck.READERS, IntStream.range(from, to).boxed().toList(), place -> {
            DataFile file = files.get(place);
            String location = layout.resolve(file.location());
            if (attached == null) {
                FooterCheck.requireSound(io.newInputFile(location, file.fileSizeInBytes()));
                return file;
            }
            int fingerprint = FooterCheck.fingerprint(new FootersOnce(io).newInputFile(location));
            if (!turn.fingerprints.containsKey(place)) {
                FooterCheck.compare(attached.newInputFile(location), file, attached.fields());
                turn.fingerprints.put(place, fingerprint);
            } else if (!Objects.equals(turn.fingerprints.get(place), fingerprint)) {
                throw FooterCheck.damaged(location);
            }
            return file;
        });
    }

    private static String pathOf(Listing listing) {
        return listing.manifest().path();
    }
}
