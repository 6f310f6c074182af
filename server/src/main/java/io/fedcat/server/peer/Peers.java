package io.fedcat.server.peer;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Strangers;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.error.ErrorCode;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's end of the peer network. All its work, handlers and replies included, runs on one thread: the peer loop. */
public final class Peers implements Network {
    /** Answers a request. It runs on the peer loop, so it must not block. */
    public interface Handler {
        CompletableFuture<byte[]> handle(Member from, byte[] request);
    }

    private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
    private static final int CONNECT_TIMEOUT_MS = 1000;
    private static final WriteBufferWaterMark MAX_UNSENT = new WriteBufferWaterMark(16 << 20, 32 << 20);

    private record Key(String name, String host, int port, MessageType verb) {}

    private final NodeConfig config;
    private final PeerSecurity guard;
    private final boolean epoll = Epoll.isAvailable();
    private final EventLoop loop;
    private final Map<String, InetSocketAddress> routes = new HashMap<>();
    private final LongAdder sentBytes = new LongAdder();
    private final Map<Key, Link> links = new ConcurrentHashMap<>();
    private final RoundTrips roundTrips = new RoundTrips();
    private volatile Map<String, Member> relays = Map.of();
    private volatile Supplier<FormatLevel> level = () -> FormatLevel.OLDEST;

    public Peers(NodeConfig config) throws IOException {
        this.config = config;
        this.guard = PeerSecurity.of(config);
        this.loop = new MultiThreadIoEventLoopGroup(
                        1,
                        new DefaultThreadFactory("fedcat-peers", true),
                        epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory())
                .next();
        config.routes().forEach((name, route) -> routes.put(name, parseRoute(route)));
    }

    @Override
    public EventLoop loop() {
        return loop;
    }

    public RoundTrips roundTrips() {
        return roundTrips;
    }

    public long sentBytes() {
        return sentBytes.sum();
    }

    /** Keeps the catalog from each read replica that does not support the level that it has applied. */
    public void guardLevel(Supplier<FormatLevel> applied) {
        level = applied;
    }

    public void listen(Map<MessageType, Handler> handlers) throws IOException {
        InetSocketAddress address =
                new InetSocketAddress(config.bindAddress(), config.member().peerPort());
        Strangers strangers = new Strangers();
        ChannelFuture bound = new ServerBootstrap()
                .group(loop)
                .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, MAX_UNSENT)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        guard.accept(channel);
                        Frame.addCodec(channel, sentBytes)
                                .addLast(new Responder(config, guard, handlers, strangers, level));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new IOException(
                    "Cannot listen for peers at " + address + ": "
                            + bound.cause().getMessage(),
                    bound.cause());
        }
    }

    @Override
    public CompletableFuture<byte[]> call(Member peer, MessageType verb, byte[] request, long timeoutMs) {
        return call(peer.name(), peer.host(), peer.peerPort(), verb, request, timeoutMs);
    }

    public CompletableFuture<byte[]> call(
            String name, String host, int port, MessageType verb, byte[] request, long timeoutMs) {
        Member relay = relays.get(name);
        if (relay != null && Relay.VERBS.contains(verb)) {
            return linkTo(relay, MessageType.RELAY)
                    .call(Relay.wrap(name, host, port, verb, request, timeoutMs), timeoutMs);
        }
        return links.computeIfAbsent(new Key(name, host, port, verb), this::link)
                .call(request, timeoutMs);
    }

    /**
     * From now on, calls each voter that is named through its {@link Relay}, and all other peers directly. Calls that still
     * wait on a path that is given up fail at once, so that their senders try the new path. Only the peer loop may call this.
     */
    public void useRelays(Map<String, Member> newRelays) {
        Map<String, Member> old = relays;
        if (old.equals(newRelays)) {
            return;
        }
        relays = Map.copyOf(newRelays);
        LOG.info("The voters that this node reaches only through another are now {}", newRelays);
        links.forEach((key, link) -> {
            if (Relay.VERBS.contains(key.verb) && newRelays.containsKey(key.name) && !old.containsKey(key.name)) {
                link.reset("its direct link is silent");
            }
        });
        old.forEach((name, relay) -> {
            if (!relay.equals(newRelays.get(name))) {
                linkTo(relay, MessageType.RELAY).reset("it is no longer the relay");
            }
        });
    }

    Link linkTo(Member peer, MessageType verb) {
        return links.computeIfAbsent(new Key(peer.name(), peer.host(), peer.peerPort(), verb), this::link);
    }

    /** Fails the calls that are waiting for this peer, when its answer is no longer worth waiting for. */
    public void abandon(Member peer, MessageType verb, String why) {
        Link link = links.get(new Key(peer.name(), peer.host(), peer.peerPort(), verb));
        if (link != null) {
            loop.execute(() -> link.reset(why));
        }
    }

    /** Closes every connection, and ends the loop. */
    public void close() {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private Link link(Key key) {
        Bootstrap dialler = new Bootstrap()
                .group(loop)
                .channel(epoll ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, MAX_UNSENT);
        InetSocketAddress address =
                routes.getOrDefault(key.name, InetSocketAddress.createUnresolved(key.host, key.port));
        // A route goes by name, so it may still lead to a removed voter that had this one's name.
        String callee = routes.containsKey(key.name) ? Hello.nameAndAddress(key.name, key.host, key.port) : key.name;
        return new Link(
                loop,
                dialler,
                guard,
                address,
                new Hello(config.cluster(), config.member(), callee, key.verb, FormatLevel.NEWEST),
                sentBytes);
    }

    private static InetSocketAddress parseRoute(String route) {
        Matcher parts = Pattern.compile("([\\w.-]+):(\\d{1,5})").matcher(route);
        if (!parts.matches()) {
            throw ErrorCode.MALFORMED.exception("expected a route as host:port; found '%s'", route);
        }
        return InetSocketAddress.createUnresolved(
                parts.group(1), (int) Limits.between("a port", Integer.parseInt(parts.group(2)), 1, 65_535));
    }
}
