package io.fedcat.stores.log;

import io.fedcat.model.change.LaneRange;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.row.JsonRecords;
import io.fedcat.stores.row.Row;
import io.fedcat.stores.row.RowReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/** Reads a range a frame at a time. This log has no gaps, so every position must be found. */
final class RangeReader implements RowReader {
    private final Lane lane;
    private final LaneRange range;
    private final JsonRecords format;

    private final Runnable requireSameLog;
    private long position;
    private @Nullable FileChannel file;
    private @Nullable FrameScanner frames;

    /** The rest of a frame's records, from {@code position} on. */
    private ByteBuffer records = ByteBuffer.allocate(0);

    /** @param requireSameLog is run once a file is open, so that the file is known to be of the log that was published */
    RangeReader(Lane lane, LaneRange range, JsonRecords format, Runnable requireSameLog) {
        this.requireSameLog = requireSameLog;
        this.lane = lane;
        this.range = range;
        this.format = format;
        this.position = range.from();
    }

    @Override
    public @Nullable Row next() {
        if (position >= range.to()) {
            return null;
        }
        if (!records.hasRemaining()) {
            advance();
        }
        int length = records.getInt(records.position());
        int offset = records.arrayOffset() + records.position() + Integer.BYTES;
        // Decoded before moving on, so that a record that does not fit cannot be skipped by asking again.
        Row row = format.decode(range.lane(), position, records.array(), offset, length);
        skipRecord();
        position++;
        return row;
    }

    private void advance() {
        try {
            if (frames != null && findFrame(frames)) {
                return;
            }
            close();
            Segment segment = lane.segmentOf(position);
            file = segment.open();
            requireSameLog.run();
            frames = segment.scanFrom(file, position);
            if (!findFrame(frames)) {
                throw lane.missing(position);
            }
        } catch (NoSuchFileException trimmed) {
            throw lane.missing(position);
        } catch (IOException e) {
            throw new StoreException("could not read " + lane, e);
        }
    }

    private boolean findFrame(FrameScanner scanner) throws IOException {
        for (Frame frame = scanner.next(); frame != null && frame.first() <= position; frame = scanner.next()) {
            if (frame.end() > position) {
                records = scanner.payload(frame);
                for (long skipped = frame.first(); skipped < position; skipped++) {
                    skipRecord();
                }
                return true;
            }
        }
        return false;
    }

    private void skipRecord() {
        int length = records.getInt();
        records.position(records.position() + length);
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
