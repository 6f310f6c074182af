package io.fedcat.stores.log;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.LaneVector;
import io.fedcat.stores.LogStore;
import io.fedcat.stores.Tenancy;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.hold.Holds;
import io.fedcat.stores.row.JsonRecords;
import io.fedcat.stores.row.Projection;
import io.fedcat.stores.row.RowReader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A log with a directory of segments for each lane. Processes share it without locks, so that a frozen one holds up
 * nobody; {@link Frame} says how. No file stays open between calls, so a deleted segment's space is really free.
 */
final class LocalLog implements LogStore {
    private final Tenancy tenancy;
    private final Path directory;
    private final long segmentBytes;
    private final Holds holds;
    private final Map<Integer, Lane> lanes = new ConcurrentHashMap<>();

    LocalLog(Tenancy tenancy, long segmentBytes) {
        this.tenancy = tenancy;
        this.directory = tenancy.location().path();
        this.segmentBytes = segmentBytes;
        this.holds = new Holds(new DirectoryBoard(directory.resolve("holds")), tenancy.catalogId());
    }

    @Override
    public LaneVector join(long schemaId, int count) {
        return holds.take(tenancy.table(), schemaId, count);
    }

    @Override
    public long append(int lane, List<byte[]> records) {
        try {
            return records.isEmpty() ? lane(lane).end() : lane(lane).append(records);
        } catch (IOException e) {
            throw new StoreException("could not append to " + lane(lane), e);
        }
    }

    @Override
    public LaneVector ends(int count) {
        try {
            long[] ends = new long[count];
            for (int lane = 0; lane < count; lane++) {
                ends[lane] = lane(lane).end();
            }
            return LaneVector.of(ends);
        } catch (IOException e) {
            throw new StoreException("could not find the ends of the log in " + directory, e);
        }
    }

    @Override
    public RowReader read(LaneRange range, Projection columns) {
        return new RangeReader(lane(range.lane()), range, new JsonRecords(columns));
    }

    @Override
    public long positionAt(LaneRange range, Instant time) {
        try {
            long position = lane(range.lane()).positionAt(range.from(), range.to(), time.toEpochMilli());
            return Math.max(range.from(), Math.min(position, range.to()));
        } catch (IOException e) {
            throw new StoreException("could not read " + lane(range.lane()), e);
        }
    }

    @Override
    public long collect(Retention retention) {
        LaneVector start = tenancy.lowest(retention, Retention.Store::start);
        if (start.size() == 0) {
            return 0;
        }
        try {
            holds.move(tenancy.table(), retention.version(), start);
            LaneVector unheld = holds.trimmable(start);
            long freed = 0;
            for (int lane = 0; lane < unheld.size(); lane++) {
                freed += lane(lane).trim(unheld.get(lane));
            }
            return freed;
        } catch (IOException e) {
            throw new StoreException("could not trim the log in " + directory, e);
        }
    }

    @Override
    public long vacate(Retention.Departed source) {
        holds.release(tenancy.table(), source.version() - 1);
        return 0;
    }

    @Override
    public void close() {}

    private Lane lane(int number) {
        return lanes.computeIfAbsent(number, unused -> new Lane(directory.resolve("lane-" + number), segmentBytes));
    }
}
