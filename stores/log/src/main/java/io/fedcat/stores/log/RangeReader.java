package io.fedcat.stores.log;

import io.fedcat.data.error.DamagedRecordException;
import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.RowTooLongException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.DecodingTurn;
import io.fedcat.data.row.FieldLook;
import io.fedcat.data.row.JsonRecords;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RawRecord;
import io.fedcat.data.row.Undecodable;
import io.fedcat.model.change.LaneRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a range a frame at a time. This log has no gaps, so every position must be found. */
final class RangeReader implements BatchReader.Filler {
    /** No longer record is held, even to read a few of its fields. */
    private static final long MAX_RECORD_BYTES = Runtime.getRuntime().maxMemory() / 4;

    private final String source;
    private final Lane lane;
    private final LaneRange range;
    private final JsonRecords format;
    private final @Nullable FieldLook look;
    private final Undecodable undecodable;

    private final Runnable requireSameLog;
    private final ScanBudget budget = new ScanBudget();
    private long position;
    private @Nullable FileChannel file;
    private @Nullable FrameScanner frames;

    /** The rest of a frame's records, from {@code position} on. */
    private @Nullable FrameRecords records;

    /** @param requireSameLog is run once a file is open, so that the file is known to be of the log that was published */
    RangeReader(Lane lane, LaneRange range, Projection columns, Runnable requireSameLog) {
        this.requireSameLog = requireSameLog;
        this.source = columns.source();
        this.lane = lane;
        this.range = range;
        this.format = columns.json();
        this.look = columns.look();
        this.undecodable = columns.undecodable();
        this.position = range.from();
    }

    @Override
    public boolean addNext(Batch.Builder batch) {
        if (position >= range.to()) {
            return false;
        }
        try {
            if (records == null || position >= records.end()) {
                records = advance();
            }
            FrameRecords present = records;
            // Decoded before moving on, so that a record that does not fit cannot be skipped by asking again.
            try {
                undecodable.admit(range.lane(), position);
                decode(present, batch);
            } catch (MisfitException e) {
                if (!undecodable.passesOver(range.lane(), position, e, () -> copyOf(present))) {
                    throw e;
                }
            }
            records.skip();
            position++;
            return true;
        } catch (NoSuchFileException trimmed) {
            throw lane.missing(position);
        } catch (IOException e) {
            throw new StoreException("could not read " + lane, e);
        }
    }

    private void decode(FrameRecords present, Batch.Builder batch) throws IOException {
        try (DecodingTurn ignored = DecodingTurn.await(present.length())) {
            ByteBuffer record = bytesOf(present);
            format.decode(
                    range.lane(),
                    position,
                    record.array(),
                    record.arrayOffset(),
                    record.remaining(),
                    null,
                    look,
                    batch);
        }
    }

    private ByteBuffer bytesOf(FrameRecords present) throws IOException {
        if (present.length() > MAX_RECORD_BYTES) {
            throw new RowTooLongException(
                    source,
                    range.lane(),
                    position,
                    "expected a record of at most %d bytes, which is a quarter of the heap (-Xmx); found %d"
                            .formatted(MAX_RECORD_BYTES, present.length()));
        }
        return present.peek();
    }

    private RawRecord copyOf(FrameRecords present) {
        try {
            ByteBuffer record = bytesOf(present);
            byte[] copy = new byte[record.remaining()];
            record.get(copy);
            return new RawRecord(null, copy, List.of(), -1);
        } catch (IOException e) {
            throw new StoreException("could not read " + lane, e);
        }
    }

    private FrameRecords advance() throws IOException {
        FrameRecords found = frames == null ? null : findFrame(frames);
        if (found == null) {
            close();
            Segment segment = lane.segmentOf(position);
            file = segment.open();
            requireSameLog.run();
            frames = segment.scanFrom(file, position, budget);
            found = findFrame(frames);
        }
        if (found == null) {
            throw new DamagedRecordException(range.lane(), position, lane.whyMissing(position));
        }
        return found;
    }

    private @Nullable FrameRecords findFrame(FrameScanner scanner) throws IOException {
        for (Frame frame = scanner.next(); frame != null && frame.first() <= position; frame = scanner.next()) {
            if (frame.end() > position) {
                FrameRecords found = new FrameRecords(scanner, frame);
                for (long skipped = frame.first(); skipped < position; skipped++) {
                    found.skip();
                }
                return found;
            }
        }
        return null;
    }

    @Override
    public void close() {
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
