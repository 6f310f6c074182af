package io.fedcat.stores.kafka;

import java.nio.ByteBuffer;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/** Estimates the heap that a reply decodes into, by letting Kafka's own decoder read it through a meter. Its records are not decoded. */
final class ReplySize extends ByteBufferAccessor {
    /** Every object that the decoder makes takes at least one of the metered reads. */
    private static final int HEAP_PER_READ = 64;

    /** The decoder makes room for all the entries that a list announces. */
    private static final int HEAP_PER_ANNOUNCED_ENTRY = 16;

    private long left;

    private ReplySize(ByteBuffer reply, long most) {
        super(reply.duplicate());
        left = most;
    }

    /** Whether the reply is too short to decode into more than so many bytes, or is sound and does not. */
    static boolean fits(ByteBuffer reply, ApiKeys kind, short version, long most) {
        return reply.remaining() <= most / (2 * HEAP_PER_READ) || new ReplySize(reply, most).decodes(kind, version);
    }

    private boolean decodes(ApiKeys kind, short version) {
        try {
            new ResponseHeaderData().read(this, kind.responseHeaderVersion(version));
            kind.messageType.newResponse().read(this, version);
            return true;
        } catch (RuntimeException garbledOrTooLarge) {
            return false;
        }
    }

    /** The decoder refuses a list that announces more entries than this. */
    @Override
    public int remaining() {
        return (int) Math.min(super.remaining(), left / HEAP_PER_ANNOUNCED_ENTRY);
    }

    @Override
    public byte[] readArray(int length) {
        charge(Math.max(0, length));
        return super.readArray(length);
    }

    @Override
    public byte readByte() {
        charge(0);
        return super.readByte();
    }

    @Override
    public short readShort() {
        charge(0);
        return super.readShort();
    }

    @Override
    public int readInt() {
        charge(0);
        return super.readInt();
    }

    @Override
    public long readLong() {
        charge(0);
        return super.readLong();
    }

    @Override
    public int readUnsignedVarint() {
        charge(0);
        return super.readUnsignedVarint();
    }

    private void charge(long bytes) {
        left -= HEAP_PER_READ + bytes;
        if (left < 0) {
            throw new IllegalStateException("the reply decodes into too much");
        }
    }
}
