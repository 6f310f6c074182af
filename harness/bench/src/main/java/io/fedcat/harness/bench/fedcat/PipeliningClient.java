package io.fedcat.harness.bench.fedcat;

import static java.util.Objects.requireNonNull;

import io.fedcat.harness.bench.subject.Answer;
import io.fedcat.harness.bench.subject.SlowSession;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.CutPart;
import io.fedcat.model.codec.Json;
import io.fedcat.model.codec.TableDelta;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.TableName;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The slow client. The shipped one would merge 64 cuts into one request, and so never leave a node with answers that
 * nobody reads. This one sends them all down one connection.
 */
final class PipeliningClient implements SlowSession {
    private static final int LONGEST_REPLY = 1 << 30;

    private record Asked(TableName table, CompletableFuture<Answer> answer) {}

    private final EventLoop loop;
    private final List<URI> nodes;
    private final Queue<Asked> asked = new ArrayDeque<>();
    private @Nullable ChannelFuture connection;

    PipeliningClient(EventLoop loop, List<URI> nodes) {
        this.loop = loop;
        this.nodes = nodes;
    }

    @Override
    public Executor thread() {
        return loop;
    }

    @Override
    public CompletableFuture<Answer> cut(TableName table) {
        Asked ask = new Asked(table, new CompletableFuture<>());
        asked.add(ask);
        HttpRequest request =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/v1/cut?table=" + table + "@0");
        request.headers().set(HttpHeaderNames.HOST, "fedcat").set(HttpHeaderNames.ACCEPT, CutPart.MEDIA_TYPE);
        ChannelFuture connected = connection == null ? connect() : connection;
        connected.addListener(unused -> connected.channel().writeAndFlush(request));
        return ask.answer;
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
        if (connection != null) {
            connection.channel().config().setAutoRead(reading);
        }
    }

    private ChannelFuture connect() {
        URI node = nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
        ChannelFuture connected = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(new HttpClientCodec(), new HttpObjectAggregator(LONGEST_REPLY), new Replies());
                    }
                })
                .connect(node.getHost(), node.getPort());
        connection = connected;
        connected.channel().closeFuture().addListener(unused -> {
            connection = null;
            while (!asked.isEmpty()) {
                asked.remove().answer.completeExceptionally(ErrorCode.UNAVAILABLE.exception("%s hung up", node));
            }
        });
        return connected;
    }

    private final class Replies extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse reply) {
            Asked ask = asked.remove();
            byte[] body = ByteBufUtil.getBytes(reply.content());
            try {
                if (reply.status().code() != 200) {
                    throw new CatalogException(Json.readReply(body, Problem.class));
                }
                ByteReader in = new ByteReader(body);
                ask.answer.complete(new Answer(
                        in.number(), in.number(), requireNonNull(CutPart.decode(in, TableDelta.blank(ask.table)))));
            } catch (RuntimeException e) {
                ask.answer.completeExceptionally(e);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
            context.close();
        }
    }
}
