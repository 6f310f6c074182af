package io.fedcat.workers.bad;

import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.NarrowColumnException;
import io.fedcat.data.error.RowTooLongException;
import io.fedcat.data.error.SchemaAwaitedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Origin;
import io.fedcat.data.row.RawRecord;
import io.fedcat.data.row.Undecodable;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.Edits;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.Stores;
import io.fedcat.stores.bad.BadRecord;
import io.fedcat.stores.bad.BadRecordFiles;
import io.fedcat.stores.dead.DeadSet;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.function.Supplier;

/**
 * Gathers the bad records that readers of a log meet, and keeps them in the table's file store. It is for one commit, which
 * must kill their origins. Any number of threads may read.
 */
public final class SettingAside implements Undecodable {
    private static final int BYTES_PER_FILE = 4 << 20;

    private final Stores stores;
    private final Table table;
    private final String log;
    private final long token;
    private final boolean isScreening;
    private final DeadSet.Builder origins = new DeadSet.Builder();
    private final Queue<String> written = new ConcurrentLinkedQueue<>();
    private ByteWriter waiting = new ByteWriter();
    private int count;

    /** A reader may pass over the failure of a write, or leave one behind that is slow. */
    private final AtomicLong unwritten = new AtomicLong();

    private record Full(int count, ByteWriter records) {}

    /** @param token of the claim under which the commit will be made */
    public SettingAside(Stores stores, Table table, String log, long token) {
        this(stores, table, log, token, false);
    }

    /** For a commit that kills them by a screening edit. */
    public static SettingAside screening(Stores stores, Table table, String log, long token) {
        return new SettingAside(stores, table, log, token, true);
    }

    private SettingAside(Stores stores, Table table, String log, long token, boolean isScreening) {
        this.isScreening = isScreening;
        this.stores = stores;
        this.table = table;
        this.log = log;
        this.token = token;
    }

    /** A record that is too long for this heap, or whose schema cannot be fetched now, may be a sound row. */
    public static boolean isBad(StoreException why) {
        return why instanceof MisfitException
                && !(why instanceof RowTooLongException)
                && !(why instanceof NarrowColumnException)
                && !SchemaAwaitedException.isBehind(why);
    }

    @Override
    public boolean passesOver(int lane, long position, StoreException why, Supplier<RawRecord> raw) {
        if (!isBad(why)) {
            return false;
        }
        add(new BadRecord(new Origin(log, lane, position), ((MisfitException) why).reason(), raw.get()));
        return true;
    }

    public void add(BadRecord record) {
        gather(record).ifPresent(this::write);
    }

    /** Makes all of them durable, and gives their origins. Call it once, after the reading. */
    public synchronized DeadSet save() {
        if (count > 0) {
            write(take());
        }
        if (unwritten.get() > 0) {
            throw new StoreException("expected to keep all bad records of '%s'; found that %d could not be written"
                    .formatted(log, unwritten.get()));
        }
        return origins.build();
    }

    /** As {@link #save()}, for a commit that publishes only these lanes. A file that also had others' records could not be erased. */
    public DeadSet saveOnly(IntPredicate lanes) {
        DeadSet all = save();
        DeadSet wanted = all.inLanes(lanes);
        if (wanted.size() < all.size()) {
            SettingAside again = new SettingAside(stores, table, log, token, isScreening);
            written.stream()
                    .flatMap(name -> store().badRecords().read(name).stream())
                    .filter(record -> wanted.contains(record.origin()))
                    .forEach(again::add);
            again.save();
            abandon();
            written.clear();
            written.addAll(again.written);
        }
        return wanted;
    }

    /** For a commit that was refused. */
    public void abandon() {
        written.forEach(name -> store().badRecords().delete(name));
    }

    private synchronized Optional<Full> gather(BadRecord record) {
        if (origins.add(record.origin())) {
            record.write(waiting);
            count++;
            unwritten.incrementAndGet();
        }
        return waiting.size() >= BYTES_PER_FILE ? Optional.of(take()) : Optional.empty();
    }

    private Full take() {
        Full full = new Full(count, waiting);
        waiting = new ByteWriter();
        count = 0;
        return full;
    }

    private void write(Full full) {
        if (written.isEmpty()) {
            // An empty mount point would take the files, and every query would then fail.
            Source home = table.editStore().orElseThrow();
            stores.requireMarker(table, home);
            // A salvage sets records aside even if a dead file is lost.
            store().requireSameStore(home.files().with(Edits.NONE));
        }
        BadRecordFiles files = store().badRecords();
        byte[] records = full.records.toArray();
        written.add(
                isScreening
                        ? files.writeScreened(token, full.count, records)
                        : files.write(token, full.count, records));
        unwritten.addAndGet(-full.count);
    }

    private FileStore store() {
        return stores.files(table, table.editStore().orElseThrow());
    }
}
