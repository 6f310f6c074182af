package io.fedcat.stores.core;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.file.DataFile;
import io.fedcat.stores.StoreThreads;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.OriginRuns;
import io.fedcat.stores.dead.SettledDeaths;
import io.fedcat.stores.dead.SettledDeaths.InFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks for some origins in files, many at once. An origin is in at most one, so it ends once all are found. It may be broken off, and go
 * on in the files of a later snapshot. One thread at a time may use it.
 */
final class OriginSearch {
    interface Origins {
        /** If they need not be read. */
        Optional<OriginRuns> atHand(DataFile file);

        OriginRuns of(DataFile file);
    }

    /** Reading a file's origins may take 64 MiB. */
    private static final int MOST_AT_ONCE =
            (int) Math.max(2, Math.min(32, Runtime.getRuntime().maxMemory() >> 26));

    /** Most deaths are of the newest rows. */
    private static final int FIRST_AT_ONCE = Math.min(8, MOST_AT_ONCE);

    private static final StoreThreads READERS = new StoreThreads("origins", MOST_AT_ONCE);

    private final Set<String> searched = new HashSet<>();
    private DeadSet wanted;
    private boolean hasEnded;

    OriginSearch(DeadSet wanted) {
        this.wanted = wanted;
    }

    /** Those that it has not found. */
    DeadSet wanted() {
        return wanted;
    }

    /** Whether the last call has found all, or has been through all its files. */
    boolean hasEnded() {
        return hasEnded;
    }

    /**
     * @param goesOn is asked between reads
     * @throws MissingDataException if an origin is not found, and may be in a file that is lost
     */
    List<InFile> in(Iterator<DataFile> files, Origins origins, BooleanSupplier goesOn) {
        List<InFile> found = new ArrayList<>();
        AtomicReference<@Nullable MissingDataException> lost = new AtomicReference<>();
        hasEnded = false;
        for (int most = FIRST_AT_ONCE; !wanted.isEmpty() && files.hasNext(); most = MOST_AT_ONCE) {
            List<DataFile> some = new ArrayList<>();
            while (some.size() < most && !wanted.isEmpty() && files.hasNext()) {
                DataFile file = files.next();
                if (!searched.contains(file.path()) && wanted.mayBeIn(file)) {
                    origins.atHand(file).ifPresentOrElse(runs -> look(file, runs, found), () -> some.add(file));
                }
            }
            if (wanted.isEmpty()) {
                break;
            }
            List<Optional<OriginRuns>> read = READERS.map(some, file -> {
                try {
                    return Optional.of(origins.of(file));
                } catch (MissingDataException e) {
                    lost.set(e);
                    return Optional.empty();
                }
            });
            for (int i = 0; i < some.size(); i++) {
                DataFile file = some.get(i);
                read.get(i).ifPresent(runs -> look(file, runs, found));
            }
            if (!wanted.isEmpty() && files.hasNext() && !goesOn.getAsBoolean()) {
                return found;
            }
        }
        MissingDataException failure = lost.get();
        if (failure != null && !wanted.isEmpty()) {
            throw failure;
        }
        hasEnded = true;
        return found;
    }

    /** As {@link #in}, for all of a snapshot's files that may have one. */
    SettledDeaths settle(SettledDeaths known, Iterator<DataFile> files, Origins origins, BooleanSupplier goesOn) {
        List<InFile> found = in(files, origins, goesOn);
        return known.with(found, hasEnded ? wanted : DeadSet.NONE);
    }

    private void look(DataFile file, OriginRuns runs, List<InFile> found) {
        runs.find(file, wanted).ifPresent(some -> {
            found.add(some);
            wanted = wanted.minus(some.origins());
        });
        searched.add(file.path());
    }
}
