package io.fedcat.server.peer;

import io.fedcat.model.Limits;
import io.fedcat.model.error.Problem;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageCodec;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * A request, or the reply with the same id on the same connection. So a reply reaches only the process and the request
 * that asked. On the wire: the payload's length, the id, whether it failed, the payload.
 *
 * @param failed the payload is a {@link Problem} in JSON
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Frame(long id, boolean failed, byte[] payload) {
    private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES + 1;

    /** Room for a batch of entries that ends in one of the largest size. */
    private static final int MAX_BYTES = 4 * Limits.REQUEST_BYTES;

    /** Tells a caller that its request is still on its way. No call has this id. */
    static final Frame SIGN_OF_LIFE = new Frame(0, false, new byte[0]);

    /** A frame that takes longer than this to arrive is reported as {@link Arriving}, and then again as often. */
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The event that more has come of a frame that is slow to arrive. */
    enum Arriving {
        SLOWLY
    }

    static ChannelPipeline addCodec(Channel channel, LongAdder sentBytes) {
        return channel.pipeline().addLast(new FlushConsolidationHandler(), new Codec(sentBytes));
    }

    /** Forwarded writes come by the thousand, so those of one turn of the loop share a system call. Others never wait. */
    static void suit(Channel channel, MessageType verb) {
        if (verb == MessageType.SUBMIT) {
            channel.pipeline()
                    .replace(
                            FlushConsolidationHandler.class,
                            "gathering",
                            new FlushConsolidationHandler(
                                    FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true));
        }
    }

    private static final class Codec extends ByteToMessageCodec<Frame> {
        private final LongAdder sentBytes;

        private boolean inFrame;
        private long reportAtNanos;

        Codec(LongAdder sentBytes) {
            this.sentBytes = sentBytes;
        }

        @Override
        protected void encode(ChannelHandlerContext context, Frame frame, ByteBuf out) {
            sentBytes.add(HEADER_BYTES + frame.payload.length);
            out.ensureWritable(HEADER_BYTES + frame.payload.length);
            out.writeInt(frame.payload.length)
                    .writeLong(frame.id)
                    .writeBoolean(frame.failed)
                    .writeBytes(frame.payload);
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
            if (in.readableBytes() < HEADER_BYTES) {
                return;
            }
            int length = in.getInt(in.readerIndex());
            if (length < 0 || length > MAX_BYTES) {
                in.skipBytes(in.readableBytes());
                throw new CorruptedFrameException(
                        "expected a frame of at most " + MAX_BYTES + " bytes; found " + length);
            }
            if (in.readableBytes() >= HEADER_BYTES + length) {
                Frame frame = new Frame(in.skipBytes(Integer.BYTES).readLong(), in.readBoolean(), new byte[length]);
                in.readBytes(frame.payload);
                out.add(frame);
                inFrame = false;
            } else if (!inFrame) {
                inFrame = true;
                reportAtNanos = System.nanoTime() + SLOW_NANOS;
            } else if (System.nanoTime() - reportAtNanos >= 0) {
                reportAtNanos = System.nanoTime() + SLOW_NANOS;
                context.fireUserEventTriggered(Arriving.SLOWLY);
            }
        }
    }
}
