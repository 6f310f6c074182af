package io.fedcat.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;

/**
 * Closes an HTTP connection that keeps asking and does not read the replies. Vert.x would keep them all, so that a stranger
 * could fill the node's memory within a second, with nothing but the console's files.
 */
final class PipeliningLimiter extends ChannelDuplexHandler {
    private static final int MAX_UNANSWERED = 32;

    private final HeadMemory heads;
    private int unanswered;
    private boolean exceeded;

    private PipeliningLimiter(HeadMemory heads) {
        this.heads = heads;
    }

    static void limit(HttpConnection connection, RequestMemoryLimiter requestMemory) {
        ChannelHandlerContext end = ((ConnectionBase) connection).channelHandlerContext();
        end.pipeline()
                .addBefore(end.name(), null, new PipeliningLimiter(HeadMemory.install(end.channel(), requestMemory)));
    }

    /** Closes a connection at once, from any thread. An orderly close would first wait for the client to read. */
    static void abort(Channel channel) {
        channel.eventLoop().execute(() -> {
            ChannelHandlerContext belowTls = channel.pipeline().firstContext();
            if (belowTls != null) {
                belowTls.close();
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!exceeded && message instanceof HttpRequest && ++unanswered > MAX_UNANSWERED) {
            exceeded = true;
            abort(context.channel());
        }
        if (exceeded) {
            ReferenceCountUtil.release(message);
        } else {
            heads.decoded(message, unanswered > 1);
            context.fireChannelRead(message);
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        HttpResponseStatus status = message instanceof HttpResponse response ? response.status() : null;
        if (HttpResponseStatus.SWITCHING_PROTOCOLS.equals(status)) {
            context.write(message, promise);
            context.pipeline().remove(this); // A call stream regulates itself.
            heads.uninstall();
        } else if (message instanceof LastHttpContent && !HttpResponseStatus.CONTINUE.equals(status)) {
            context.write(message, promise.unvoid()).addListener(sent -> {
                if (--unanswered == 0) {
                    heads.allAnswered();
                }
            });
        } else {
            context.write(message, promise);
        }
    }
}
