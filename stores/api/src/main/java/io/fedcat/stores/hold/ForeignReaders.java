package io.fedcat.stores.hold;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.retention.Retention;
import io.fedcat.stores.location.Tenancy;
import java.util.Collection;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * What one table remembers, in another of its stores, of the other catalogs' tables that hold its log. If the log goes back whole, as with
 * a volume's snapshot or a broker's disk, nothing else names them.
 */
public final class ForeignReaders {
    private final Readers readers;
    private final Tenancy tenancy;

    public ForeignReaders(Holds holds, Tenancy ofLog, Board elsewhere) {
        // A copy of a local log has its identity, and other readers. A topic may be reached through any hosts.
        String log = ofLog.identity()
                + (ofLog.location().isLocal() ? ofLog.location().resolved() : "");
        this.readers = holds.readersOn(
                elsewhere, Board.PLACES_PREFIX + "reader-" + Retention.Sharer.placeOf(log, ofLog.table()) + "-");
        this.tenancy = ofLog;
    }

    /** Remembers those that have a hold now. If the log has forgotten one, it withdraws the {@link TrimPermit}, and says why. */
    public Optional<String> check() {
        Optional<String> doubt = readers.doubt(tenancy.table(), tenancy.source());
        doubt.ifPresent(any -> new TrimPermit(readers.holds().board()).withdraw());
        try {
            readers.update(holder -> !holder.catalogId().equals(tenancy.catalogId()));
        } catch (StoreException perhapsFull) {
            // The log may be on the same disk, and must still be freed. The next round tries again.
        }
        return doubt;
    }

    /** Stops waiting for those that the log has forgotten, if {@code permit} gives it a new one. */
    public boolean giveUpIf(BooleanSupplier permit) {
        Collection<Holder> forgotten = readers.forgotten().values();
        boolean granted = permit.getAsBoolean();
        if (granted) {
            forgotten.forEach(readers::removeUnlessHolding);
        }
        return granted;
    }
}
