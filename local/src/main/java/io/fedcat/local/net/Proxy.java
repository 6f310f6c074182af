package io.fedcat.local.net;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.net.URI;

/** A TCP proxy on loopback that can lose or delay either direction. It needs no privileges. */
public final class Proxy implements AutoCloseable {
    private static final EventLoopGroup LOOPS = new MultiThreadIoEventLoopGroup(
            Math.min(4, Runtime.getRuntime().availableProcessors()),
            new DefaultThreadFactory("proxy", true),
            NioIoHandler.newFactory());

    private final InetSocketAddress target;
    private final Flow requests = new Flow();
    private final Flow replies = new Flow();
    private final ChannelGroup ends = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
    private final Port port = Port.reserveAny();

    private Proxy(InetSocketAddress target) {
        this.target = target;
    }

    /** A proxy in front of that port, which need not be open yet. */
    public static Proxy to(String host, int port) {
        Proxy proxy = new Proxy(new InetSocketAddress(host, port));
        proxy.listen();
        return proxy;
    }

    public static Proxy to(URI url) {
        return to(url.getHost(), url.getPort());
    }

    /** Where the proxy listens, as {@code host:port}. */
    public String address() {
        return Port.HOST + ":" + port.number();
    }

    public URI url() {
        return URI.create("http://" + address());
    }

    /** What those who connect send to the target. */
    public Flow requests() {
        return requests;
    }

    /** What the target sends back. */
    public Flow replies() {
        return replies;
    }

    public void heal() {
        requests.heal();
        replies.heal();
    }

    @Override
    public void close() {
        ends.close().awaitUninterruptibly();
        port.close();
    }

    private void listen() {
        ends.add(new ServerBootstrap()
                .group(LOOPS)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.TCP_NODELAY, true)
                // Nothing is read until there is somewhere to send it.
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel caller) {
                        connect(caller);
                    }
                })
                .bind(Port.loopback(port.number()))
                .syncUninterruptibly()
                .channel());
    }

    private void connect(Channel caller) {
        Channel callee = new NioSocketChannel();
        callee.config().setOption(ChannelOption.TCP_NODELAY, true);
        Relay back = new Relay(replies, callee, caller);
        callee.pipeline().addLast(back);
        caller.pipeline().addLast(new Relay(requests, caller, callee));
        caller.eventLoop().register(callee);
        ends.add(caller);
        ends.add(callee);
        callee.connect(target).addListener(connected -> {
            if (connected.isSuccess()) {
                caller.config().setAutoRead(true);
            } else {
                back.senderClosed();
            }
        });
    }
}
