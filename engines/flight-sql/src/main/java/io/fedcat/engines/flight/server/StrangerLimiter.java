package io.fedcat.engines.flight.server;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.access.Strangers;
import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;

/** Holds the connections that have shown no accepted credential to the share of {@link Strangers}. */
final class StrangerLimiter extends ChannelInboundHandlerAdapter implements AutoCloseable {
    private final Strangers strangers = new Strangers();
    private final EventLoopGroup accepting = loops(1, "sql-accept");
    private final EventLoopGroup serving =
            loops(Math.min(8, Runtime.getRuntime().availableProcessors()), "sql-network");

    /** gRPC shows its listening channel only to a factory, and takes a factory only with event loops to suit. */
    void addTo(NettyServerBuilder grpc) {
        grpc.bossEventLoopGroup(accepting).workerEventLoopGroup(serving).channelFactory(this::newListener);
    }

    @Override
    public void channelRead(ChannelHandlerContext listener, Object accepted) {
        Channel channel = (Channel) accepted;
        if (channel.remoteAddress() instanceof InetSocketAddress from) {
            // An ordinary close would wait for the stranger to answer the farewells of HTTP/2 and TLS.
            Runnable close =
                    () -> channel.eventLoop().execute(() -> channel.unsafe().close(channel.newPromise()));
            // It is noted before it is passed on, or its first call could come sooner.
            strangers.arrived(from, close);
            listener.fireChannelRead(channel);
            channel.closeFuture().addListener(closed -> strangers.ended(from, close));
        } else {
            channel.unsafe().closeForcibly();
        }
    }

    /** Call it only for a call whose credential the catalog has accepted. */
    void recognise(ServerCall<?, ?> call) {
        if (call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR) instanceof InetSocketAddress from) {
            strangers.recognised(from);
        }
    }

    @Override
    public void close() {
        accepting.shutdownGracefully(0, 1, SECONDS);
        serving.shutdownGracefully(0, 1, SECONDS);
    }

    private ServerChannel newListener() {
        ServerChannel listener = new NioServerSocketChannel();
        listener.pipeline().addFirst(this);
        return listener;
    }

    private static EventLoopGroup loops(int threads, String name) {
        return new MultiThreadIoEventLoopGroup(
                threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }
}
