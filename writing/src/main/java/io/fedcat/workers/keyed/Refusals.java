package io.fedcat.workers.keyed;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RawRecord;
import io.fedcat.data.row.Undecodable;
import io.fedcat.model.table.Source;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.workers.bad.SettingAside;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The records of a keyed table's log that one commit sets aside. Any number of threads may read with it. */
public final class Refusals implements Undecodable {
    private final Source log;
    private final SettingAside bad;
    private DeadSet misfits = DeadSet.NONE;
    private DeadSet.Builder laterMisfits = new DeadSet.Builder();

    public Refusals(Source log, SettingAside bad) {
        this.log = log;
        this.bad = bad;
    }

    @Override
    public boolean passesOver(int lane, long position, StoreException why, Supplier<RawRecord> raw) {
        if (!log.setsAside() || !bad.passesOver(lane, position, why, raw)) {
            return false;
        }
        synchronized (this) {
            laterMisfits.add(new Origin(log.name(), lane, position));
        }
        return true;
    }

    /** Those that readers have passed over so far. */
    synchronized DeadSet misfits() {
        misfits = misfits.plus(laterMisfits.build());
        laterMisfits = new DeadSet.Builder();
        return misfits;
    }

    /** Sets records aside that fit. It reads them again, for their bytes. */
    void add(ChangeRound round, Map<Origin, String> reasons) {
        Set<Origin> left = new HashSet<>(reasons.keySet());
        Undecodable taking = new Undecodable() {
            @Override
            public void admit(int lane, long position) {
                String reason = reasons.get(new Origin(log.name(), lane, position));
                if (reason != null) {
                    throw new MisfitException(log.name(), lane, position, reason);
                }
            }

            @Override
            public boolean passesOver(int lane, long position, StoreException why, Supplier<RawRecord> raw) {
                return !left.remove(new Origin(log.name(), lane, position)) || bad.passesOver(lane, position, why, raw);
            }
        };
        round.readAround(
                reasons.keySet()::forEach,
                Projection.ofStamp(round.table(), log).asking(taking),
                batch -> {});
        if (!left.isEmpty()) {
            throw new MissingDataException("expected to read %s again, to set it aside; found it gone"
                    .formatted(left.iterator().next()));
        }
    }
}
