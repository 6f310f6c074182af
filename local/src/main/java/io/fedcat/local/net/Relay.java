package io.fedcat.local.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;

/** Copies what one end of a proxied connection sends to its other end. Both ends share one event loop. */
final class Relay extends ChannelInboundHandlerAdapter {
    private record Delayed(long dueNanos, Runnable delivery) {}

    private final Flow flow;
    private final Channel sender;
    private final Channel receiver;
    private final Queue<Delayed> delayed = new ArrayDeque<>();
    /** Something was lost, so nothing that follows it may pass. */
    private boolean torn;

    Relay(Flow flow, Channel sender, Channel receiver) {
        this.flow = flow;
        this.sender = sender;
        this.receiver = receiver;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (loses()) {
            bytes.release();
        } else {
            deliver(() -> receiver.writeAndFlush(bytes));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        senderClosed();
    }

    /** An end that takes no more stops us reading from the other, as it would stop the other without a proxy. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        receiver.config().setAutoRead(sender.isWritable());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
        sender.close();
    }

    void senderClosed() {
        receiver.config().setAutoRead(true);
        if (!loses()) {
            deliver(() -> receiver.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE));
        }
    }

    private boolean loses() {
        torn = torn || flow.drops(sender, receiver);
        return torn;
    }

    private void deliver(Runnable delivery) {
        long delayNanos = flow.delayNanos();
        if (delayNanos == 0 && delayed.isEmpty()) {
            delivery.run();
        } else {
            delayed.add(new Delayed(System.nanoTime() + delayNanos, delivery));
            receiver.eventLoop().schedule(this::deliverDue, delayNanos, NANOSECONDS);
        }
    }

    private void deliverDue() {
        while (!delayed.isEmpty() && System.nanoTime() - delayed.element().dueNanos >= 0) {
            delayed.remove().delivery.run();
        }
    }
}
