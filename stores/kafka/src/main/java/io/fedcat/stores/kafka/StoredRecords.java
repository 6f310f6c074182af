package io.fedcat.stores.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.data.error.UnreadableRecordException;
import io.fedcat.data.row.RawRecord;
import io.fedcat.model.change.LaneRange;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Goes through the records of a range where they lie in fetched batches, and is itself the present one. It copies nothing. */
final class StoredRecords implements KafkaRecord {
    /**
     * The records of one batch, decompressed.
     *
     * @param firstTimeMs which each record's own time is added to, unless the broker stamped them all
     */
    record Run(ByteBuffer records, long firstOffset, int count, long firstTimeMs, boolean isStampedByBroker) {}

    private final LaneRange range;
    private final Iterator<Run> runs;
    private Run run = new Run(ByteBuffer.allocate(0), 0, 0, 0, false);
    private ByteBuffer in = run.records();
    private int next;
    private long offset;
    private long timeMs;
    private int keyStart;
    private int keyLength;
    private int valueStart;
    private int valueLength;
    private int headersStart;
    private int headers;

    /** @param runs each with a record at every one of its offsets */
    StoredRecords(LaneRange range, List<Run> runs) {
        this.range = range;
        this.runs = runs.iterator();
    }

    /** Returns this at the next record, or null after the last. */
    @Nullable
    KafkaRecord next() {
        do {
            while (next == run.count()) {
                if (!runs.hasNext()) {
                    return null;
                }
                run = runs.next();
                in = run.records().duplicate();
                next = 0;
            }
            offset = run.firstOffset() + next;
            if (offset >= range.to()) {
                return null;
            }
            readFields();
            next++;
        } while (offset < range.from());
        return this;
    }

    @Override
    public int lane() {
        return range.lane();
    }

    @Override
    public long offset() {
        return offset;
    }

    @Override
    public long timestampMs() {
        return timeMs;
    }

    @Override
    public byte @Nullable [] valueArray() {
        return valueLength < 0 ? null : in.array();
    }

    @Override
    public int valueStart() {
        return in.arrayOffset() + valueStart;
    }

    @Override
    public int valueLength() {
        return Math.max(0, valueLength);
    }

    @Override
    public byte @Nullable [] key() {
        return copyOf(keyStart, keyLength);
    }

    @Override
    public boolean hasHeaders() {
        return headers > 0;
    }

    @Override
    public byte @Nullable [] header(String name) {
        ByteBuffer wanted = ByteBuffer.wrap(name.getBytes(UTF_8));
        ByteBuffer rest = in.duplicate().position(headersStart);
        int start = 0;
        int length = -1;
        for (int i = 0; i < headers; i++) {
            int nameLength = skipField(rest);
            boolean matches = nameLength >= 0
                    && in.slice(rest.position() - nameLength, nameLength).equals(wanted);
            int found = skipField(rest);
            if (matches) {
                start = rest.position() - found;
                length = found;
            }
        }
        return copyOf(start, length);
    }

    @Override
    public List<RawRecord.Header> headers() {
        ByteBuffer rest = in.duplicate().position(headersStart);
        List<RawRecord.Header> all = new ArrayList<>();
        for (int i = 0; i < headers; i++) {
            byte[] name = copyField(rest);
            all.add(new RawRecord.Header(name == null ? "" : new String(name, UTF_8), copyField(rest)));
        }
        return all;
    }

    private byte @Nullable [] copyField(ByteBuffer from) {
        int length = skipField(from);
        return copyOf(from.position() - length, length);
    }

    private void readFields() {
        int start = in.position();
        try {
            int length = ByteUtils.readVarint(in);
            int end = in.position() + length;
            in.get();
            long later = ByteUtils.readVarlong(in);
            timeMs = run.firstTimeMs() + (run.isStampedByBroker() ? 0 : later);
            boolean isInItsPlace = ByteUtils.readVarint(in) == next;
            keyLength = skipField(in);
            keyStart = in.position() - keyLength;
            valueLength = skipField(in);
            valueStart = in.position() - valueLength;
            headers = ByteUtils.readVarint(in);
            headersStart = in.position();
            for (int i = 0; i < headers; i++) {
                skipField(in);
                skipField(in);
            }
            if (!isInItsPlace || in.position() != end) {
                throw new IllegalArgumentException("the record's fields contradict its length or its place");
            }
        } catch (IllegalArgumentException | BufferUnderflowException e) {
            in.position(start);
            throw new UnreadableRecordException(range.lane(), Math.max(offset, range.from()), e);
        }
    }

    /** Returns its length, which is negative for null. */
    private static int skipField(ByteBuffer from) {
        int length = ByteUtils.readVarint(from);
        from.position(from.position() + Math.max(0, length));
        return length;
    }

    private byte @Nullable [] copyOf(int start, int length) {
        return length < 0
                ? null
                : Arrays.copyOfRange(in.array(), in.arrayOffset() + start, in.arrayOffset() + start + length);
    }
}
