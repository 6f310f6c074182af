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

    /** Each takes about 500 bytes meanwhile. */
    private static final long MOST_BISECTED = Runtime.getRuntime().maxMemory() >> 12;

    private static final int MOST_GUESSED = 20_000;

    /** About as many files as it takes to find one origin by bisection. */
    private static final int GUESSES_EACH = 12;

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
        Pass pass = new Pass(origins, goesOn);
        hasEnded = pass.readSome(files, FIRST_AT_ONCE) && pass.readSome(files, MOST_AT_ONCE) && pass.readRest(files);
        MissingDataException lost = pass.lost;
        if (hasEnded && lost != null && !wanted.isEmpty()) {
            hasEnded = false;
            throw lost;
        }
        return pass.found;
    }

    /** As {@link #in}, for all of a snapshot's files that may have one. */
    SettledDeaths settle(SettledDeaths known, Iterator<DataFile> files, Origins origins, BooleanSupplier goesOn) {
        List<InFile> found = in(files, origins, goesOn);
        return known.with(found, hasEnded ? wanted : DeadSet.NONE);
    }

    private boolean isSuspect(DataFile file) {
        return !searched.contains(file.path()) && wanted.mayBeIn(file);
    }

    /** One call. Its steps return false if it is to be broken off. */
    private final class Pass {
        final List<InFile> found = new ArrayList<>();
        volatile @Nullable MissingDataException lost;
        private final Origins origins;
        private final BooleanSupplier goesOn;

        Pass(Origins origins, BooleanSupplier goesOn) {
            this.origins = origins;
            this.goesOn = goesOn;
        }

        boolean readSome(Iterator<DataFile> files, int most) {
            List<DataFile> some = new ArrayList<>();
            while (some.size() < most && !wanted.isEmpty() && files.hasNext()) {
                DataFile file = files.next();
                if (isSuspect(file)) {
                    origins.atHand(file).ifPresentOrElse(runs -> look(file, runs), () -> some.add(file));
                }
            }
            if (!wanted.isEmpty()) {
                read(some);
            }
            return wanted.isEmpty() || !files.hasNext() || goesOn.getAsBoolean();
        }

        boolean readRest(Iterator<DataFile> files) {
            List<DataFile> suspects = new ArrayList<>();
            while (suspects.size() < MOST_BISECTED && !wanted.isEmpty() && files.hasNext()) {
                Optional.of(files.next()).filter(OriginSearch.this::isSuspect).ifPresent(suspects::add);
            }
            boolean isWorthGuessing = suspects.size() > MOST_AT_ONCE
                    && wanted.size() <= Math.min(MOST_GUESSED, suspects.size() / GUESSES_EACH);
            return (!isWorthGuessing || bisect(new Bisection(suspects, wanted)))
                    && readAll(suspects.iterator())
                    && readAll(files);
        }

        private boolean bisect(Bisection guesses) {
            for (long left = 2 * GUESSES_EACH * wanted.size() + 8L * MOST_AT_ONCE; left > 0; ) {
                List<Integer> places = guesses.next(MOST_AT_ONCE, wanted);
                if (places.isEmpty()) {
                    break;
                }
                List<Optional<OriginRuns>> read =
                        read(places.stream().map(guesses::at).toList());
                for (int i = 0; i < places.size(); i++) {
                    int place = places.get(i);
                    read.get(i).ifPresent(runs -> guesses.learn(place, runs));
                }
                left -= places.size();
                if (!wanted.isEmpty() && !goesOn.getAsBoolean()) {
                    return false;
                }
            }
            return true;
        }

        private boolean readAll(Iterator<DataFile> files) {
            while (!wanted.isEmpty() && files.hasNext()) {
                if (!readSome(files, MOST_AT_ONCE)) {
                    return false;
                }
            }
            return true;
        }

        private List<Optional<OriginRuns>> read(List<DataFile> files) {
            List<Optional<OriginRuns>> read = READERS.map(files, file -> {
                try {
                    return Optional.of(origins.of(file));
                } catch (MissingDataException e) {
                    lost = e;
                    return Optional.empty();
                }
            });
            for (int i = 0; i < files.size(); i++) {
                DataFile file = files.get(i);
                read.get(i).ifPresent(runs -> look(file, runs));
            }
            return read;
        }

        private void look(DataFile file, OriginRuns runs) {
            runs.find(file, wanted).ifPresent(some -> {
                found.add(some);
                wanted = wanted.minus(some.origins());
            });
            searched.add(file.path());
        }
    }
}
