package io.fedcat.stores.core.cache;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.NumberColumn;
import io.fedcat.data.row.Projection;
import io.fedcat.model.retention.PinnedRows;
import io.fedcat.model.retention.PinnedRows.End;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Voucher;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Tells which named pin's cut may have been given a cached file. */
public final class PinnedFiles {
    private final CacheDirectory directory;
    private final Projection columns;
    private final PinnedRows pins;

    /** @param columns all of the table's columns, in the file store */
    public PinnedFiles(CacheDirectory directory, Projection columns, PinnedRows pins) {
        this.directory = directory;
        this.columns = columns;
        this.pins = pins;
    }

    PinnedRows pins() {
        return pins;
    }

    /** Whether a file that this version was found to hold need not be judged again. */
    boolean stillHolds(long version) {
        return pins.oldest().stream().anyMatch(pin -> pin.version() == version);
    }

    /**
     * The version of one such pin. A file that was made for a later version serves it too, if it has any of its rows.
     *
     * @param lastVersion no cut above it has the file. All pins up to it must be {@linkplain PinnedRows#areKnownUpTo known}.
     */
    Optional<Long> holderOf(String name, long bytes, long lastVersion) {
        List<PinnedRows.Version> early = pins.oldest().stream()
                .filter(pin -> pin.version() <= lastVersion)
                .toList();
        return first(early, pin -> directory.versionOf(name) <= pin.version())
                .or(() -> early.isEmpty() ? Optional.empty() : showingRowsOf(name, bytes, early))
                .map(PinnedRows.Version::version);
    }

    private Optional<PinnedRows.Version> showingRowsOf(String name, long bytes, List<PinnedRows.Version> early) {
        try {
            return directory
                    .withRows(name, bytes)
                    .flatMap(file -> directory
                            .signed(file, columns)
                            .map(signed -> first(early, pin -> showsAnyOf(pin, signed.voucher())))
                            .orElseGet(() -> showingPlacesOf(file, early)));
        } catch (StoreException cannotTell) {
            return first(early, any -> true);
        }
    }

    private static boolean showsAnyOf(PinnedRows.Version pin, Voucher voucher) {
        return pin.ends().stream()
                .filter(end ->
                        voucher.columns().stream().allMatch(own -> own.source().equals(end.source())))
                .anyMatch(end -> voucher.ranges().stream().anyMatch(range -> isBelow(end, range.lane(), range.from())));
    }

    /** A front's own file has no voucher, and so does not name its source. */
    private Optional<PinnedRows.Version> showingPlacesOf(DataFile file, List<PinnedRows.Version> early) {
        Map<Integer, Long> lowest = new HashMap<>();
        try (BatchReader places = directory.readPlaces(file)) {
            for (Batch batch = places.next(); batch != null; batch = places.next()) {
                NumberColumn lanes = (NumberColumn) batch.column(0);
                NumberColumn positions = (NumberColumn) batch.column(1);
                for (int row = 0; row < batch.size(); row++) {
                    lowest.merge((int) lanes.bits(row), positions.bits(row), Math::min);
                }
            }
        }
        return first(
                early,
                pin -> pin.ends().stream()
                        .anyMatch(end -> lowest.entrySet().stream()
                                .anyMatch(row -> isBelow(end, row.getKey(), row.getValue()))));
    }

    private static boolean isBelow(End end, int lane, long position) {
        return lane >= 0 && lane < end.end().size() && position < end.end().get(lane);
    }

    private static Optional<PinnedRows.Version> first(
            List<PinnedRows.Version> pins, Predicate<PinnedRows.Version> test) {
        return pins.stream().filter(test).findFirst();
    }
}
