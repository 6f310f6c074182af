package io.fedcat.server.simulation;

import io.fedcat.model.cluster.Member;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.GenerationStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes to a simulated disk, and reports each write as the real stores do. */
final class Storage {
    /** Every state that the disk has been in, the present one last. */
    private final List<Disk> disks;

    private final DiskState state;

    Storage(List<Disk> disks, DiskState state) {
        this.disks = disks;
        this.state = state;
        reportEntriesAfter(0);
        state.termStored(now().term());
    }

    static GenerationStore generationsOn(List<Disk> disks) {
        return new GenerationStore(
                disks.get(disks.size() - 1).generations(),
                generations -> disks.add(disks.get(disks.size() - 1).with(generations)),
                Runnable::run);
    }

    Disk now() {
        return disks.get(disks.size() - 1);
    }

    void store(long term, @Nullable Member vote) {
        disks.add(now().with(term, vote));
        state.termStored(term);
    }

    /** Drops the entries that conflict with this log, and tells whether there were any. */
    boolean truncateFor(Log log) {
        int shared = log.sharedWith(now().log());
        if (shared == now().log().size()) {
            return false;
        }
        state.logEndsAt(log.upTo(shared).end());
        disks.add(now().with(log.upTo(shared)));
        return true;
    }

    void store(Log log) {
        truncateFor(log);
        int shared = now().log().size();
        if (shared < log.size()) {
            disks.add(now().with(log));
            reportEntriesAfter(shared);
        }
    }

    private void reportEntriesAfter(int known) {
        Log log = now().log();
        for (int index = known + 1; index <= log.size(); index++) {
            if (log.at(index).configures()) {
                state.configurationStored(index, log.at(index).voters());
            }
        }
        state.logEndsAt(log.end());
    }
}
