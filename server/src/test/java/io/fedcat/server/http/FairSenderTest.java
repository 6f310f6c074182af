package io.fedcat.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FairSenderTest {
    private static final int PIECE = FairSender.PIECE_BYTES;

    private final EmbeddedChannel loop = new EmbeddedChannel();
    private final FairSender sender = new FairSender(loop.eventLoop());

    /** Whose connection each write has reached, in order. */
    private final List<String> order = new ArrayList<>();

    @Test
    void principalsTakeTurnsHoweverManyConnectionsEachHas() {
        for (String principal : List.of("mallory", "mallory", "mallory", "ana")) {
            connectionOf(principal).writeAndFlush(Unpooled.wrappedBuffer(new byte[2 * PIECE]));
        }

        sendAll();

        assertThat(order).hasSize(8).startsWith("mallory", "ana", "mallory", "ana");
    }

    @Test
    void aSmallReplyWaitsOnlyForLargeOnesOnItsOwnConnection() {
        byte[] large = new byte[3 * PIECE + 1];
        new Random(1).nextBytes(large);
        EmbeddedChannel mallorys = connectionOf("mallory");
        mallorys.writeAndFlush(Unpooled.wrappedBuffer(large));
        ChannelFuture behindIt = mallorys.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {7}));

        assertThat(connectionOf("ana").writeAndFlush(Unpooled.copyInt(1)).isSuccess())
                .isTrue();
        assertThat(behindIt.isDone()).isFalse();
        assertThat(mallorys.isWritable()).isFalse();
        sendAll();

        assertThat(behindIt.isSuccess()).isTrue();
        assertThat(mallorys.isWritable()).isTrue();
        ByteBuf[] pieces = mallorys.outboundMessages().toArray(ByteBuf[]::new);
        assertThat(pieces).allMatch(piece -> piece.readableBytes() <= PIECE);
        assertThat(ByteBufUtil.getBytes(Unpooled.wrappedBuffer(pieces)))
                .hasSize(large.length + 1)
                .startsWith(large)
                .endsWith(7);
    }

    @Test
    void aClosedConnectionFreesWhatItHadNotSent() {
        ByteBuf large = Unpooled.buffer().writeZero(3 * PIECE);
        EmbeddedChannel connection = connectionOf("mallory");
        ChannelFuture sent = connection.writeAndFlush(large);

        connection.unsafe().close(connection.voidPromise());
        sendAll();

        assertThat(sent.cause()).isNotNull();
        assertThat(large.refCnt()).isZero();
    }

    private EmbeddedChannel connectionOf(String principal) {
        ChannelHandler tap = new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                order.add(principal);
                context.write(message, promise);
            }
        };
        return new EmbeddedChannel(tap, sender.handlerFor(() -> principal));
    }

    private void sendAll() {
        while (loop.hasPendingTasks()) {
            loop.runPendingTasks();
        }
    }
}
