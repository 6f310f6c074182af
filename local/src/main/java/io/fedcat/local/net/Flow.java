package io.fedcat.local.net;

import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.time.Duration;

/** One direction of all the connections through a {@link Proxy}. A change holds for every byte sent after it. */
public final class Flow {
    private final ChannelGroup torn = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
    private boolean dropping;
    private volatile long delayNanos;

    Flow() {}

    /** Loses everything in silence, even the news that the sender has closed its end. */
    public synchronized void drop() {
        dropping = true;
    }

    /** Delivers everything that much later, in order. */
    public void delay(Duration delay) {
        delayNanos = delay.toNanos();
    }

    /** Ends dropping and delay. Connections that lost bytes are closed, since a stream cannot go on after a gap. */
    public synchronized void heal() {
        delayNanos = 0;
        dropping = false;
        torn.close();
    }

    /** Whether what is sent now is lost. If so, both ends are remembered, to be closed on healing. */
    synchronized boolean drops(Channel sender, Channel receiver) {
        if (dropping) {
            torn.add(sender);
            torn.add(receiver);
        }
        return dropping;
    }

    long delayNanos() {
        return delayNanos;
    }
}
