package io.fedcat.server.raft;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timer;
import java.util.function.UnaryOperator;

/**
 * Gives the library timers that sleep until they are due. Each of its own wakes a thousand times a second, for timeouts
 * of hundreds of milliseconds, and on a small node every wake takes a core from the cuts.
 */
@SPI(priority = 1)
public final class SleepingTimers extends DefaultRaftTimerFactory {
    /** The library finds this factory by itself and passes it nothing, so a node's own settings come with the thread. */
    private static final ThreadLocal<UnaryOperator<Timer>> FOR_ELECTIONS =
            ThreadLocal.withInitial(UnaryOperator::identity);

    /** Initialises a node, and wraps the timers of its elections in that way. */
    static boolean init(Node node, NodeOptions options, UnaryOperator<Timer> forElections) {
        FOR_ELECTIONS.set(forElections);
        try {
            return node.init(options);
        } finally {
            FOR_ELECTIONS.remove();
        }
    }

    @Override
    public Timer getElectionTimer(boolean shared, String name) {
        return FOR_ELECTIONS.get().apply(createTimer(name));
    }

    @Override
    public Timer getVoteTimer(boolean shared, String name) {
        return FOR_ELECTIONS.get().apply(createTimer(name));
    }

    @Override
    public Timer createTimer(String name) {
        return new DefaultTimer(1, name);
    }
}
