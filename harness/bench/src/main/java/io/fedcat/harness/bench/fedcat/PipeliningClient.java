package io.fedcat.harness.bench.fedcat;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.fedcat.client.ClientOptions;
import io.fedcat.harness.bench.subject.Answer;
import io.fedcat.harness.bench.subject.SlowSession;
import io.fedcat.local.Probe;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.delta.CutPart;
import io.fedcat.model.delta.TableDelta;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.stream.Frames;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.TableName;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * The slow client. The shipped one would merge 64 cuts into two requests, and so never leave a node with many answers
 * that nobody reads. This one sends them all down one call stream.
 */
final class PipeliningClient implements SlowSession {
    private static final String UPGRADE = "GET %s HTTP/1.1\r\nHost: fedcat\r\nConnection: upgrade\r\nUpgrade: %s\r\n"
            .formatted(Frames.PATH, Frames.PROTOCOL);

    private final EventLoop loop;
    private final ClientOptions options;
    private final Map<Long, CompletableFuture<StreamReply>> asked = new HashMap<>();
    private @Nullable CompletableFuture<Channel> stream;
    private long lastId;

    PipeliningClient(EventLoop loop, ClientOptions options) {
        this.loop = loop;
        this.options = options;
    }

    @Override
    public Executor thread() {
        return loop;
    }

    @Override
    public CompletableFuture<Answer> cut(TableName table) {
        CompletableFuture<StreamReply> reply = new CompletableFuture<>();
        asked.put(++lastId, reply);
        byte[] wanted = Wanted.encode(List.of(new Wanted(table, 0)));
        ByteWriter frame = new ByteWriter();
        new StreamRequest(lastId, StreamRequest.Kind.CUT, false, wanted).write(frame);
        (stream == null ? connect() : stream)
                .thenAccept(channel -> channel.writeAndFlush(Unpooled.wrappedBuffer(frame.toArray())));
        return reply.thenApply(answered -> decode(table, answered));
    }

    @Override
    public void freeze() {
        setReading(false);
    }

    @Override
    public void wake() {
        setReading(true);
    }

    private void setReading(boolean reading) {
        if (stream != null) {
            stream.thenAccept(channel -> channel.config().setAutoRead(reading));
        }
    }

    private static Answer decode(TableName table, StreamReply reply) {
        if (reply.status() != 200) {
            throw new CatalogException(Json.readReply(reply.body(), Problem.class));
        }
        ByteReader in = new ByteReader(reply.body());
        return new Answer(in.number(), in.number(), requireNonNull(CutPart.decode(in, TableDelta.blank(table))));
    }

    private CompletableFuture<Channel> connect() {
        URI node = options.nodes()
                .get(ThreadLocalRandom.current().nextInt(options.nodes().size()));
        CompletableFuture<Channel> upgraded = new CompletableFuture<>();
        stream = upgraded;
        Channel channel = new NioSocketChannel();
        channel.pipeline().addLast(new HttpResponseDecoder(), new Replies(upgraded));
        String upgrade = UPGRADE + (node.getScheme().equals("https") ? secure(channel, node) : "") + "\r\n";
        loop.register(channel);
        channel.closeFuture().addListener(unused -> {
            stream = null;
            List<CompletableFuture<StreamReply>> lost = List.copyOf(asked.values());
            asked.clear();
            lost.forEach(reply -> reply.completeExceptionally(ErrorCode.UNAVAILABLE.exception("%s hung up", node)));
        });
        channel.connect(new InetSocketAddress(node.getHost(), node.getPort()))
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                .addListener(unused -> channel.writeAndFlush(Unpooled.copiedBuffer(upgrade, US_ASCII)));
        return upgraded;
    }

    /** Puts TLS on the channel, and gives the header to send on it. */
    private String secure(Channel channel, URI node) {
        SSLEngine engine =
                Probe.trusting(options.credentials().authority()).createSSLEngine(node.getHost(), node.getPort());
        SSLParameters checkingHost = engine.getSSLParameters();
        checkingHost.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(checkingHost);
        engine.setUseClientMode(true);
        channel.pipeline().addFirst(new SslHandler(engine));
        return "Authorization: Bearer "
                + options.credentials().credential().get().orElse("") + "\r\n";
    }

    /** The HTTP decoder takes the reply to the upgrade, and passes on whatever follows. */
    private final class Replies extends SimpleChannelInboundHandler<Object> {
        private final CompletableFuture<Channel> upgraded;
        private final Frames frames = new Frames(StreamReply.MAX_BYTES);

        Replies(CompletableFuture<Channel> upgraded) {
            this.upgraded = upgraded;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            if (message instanceof LastHttpContent) {
                upgraded.complete(context.channel());
            } else if (message instanceof ByteBuf bytes) {
                frames.feed(ByteBufUtil.getBytes(bytes), frame -> {
                    StreamReply reply = StreamReply.read(frame);
                    requireNonNull(asked.remove(reply.id())).complete(reply);
                });
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
            context.close();
        }
    }
}
