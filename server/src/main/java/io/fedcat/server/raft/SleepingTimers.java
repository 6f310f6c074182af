package io.fedcat.server.raft;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timer;

/**
 * Gives the library timers that sleep until they are due. Each of its own wakes a thousand times a second, for timeouts
 * of hundreds of milliseconds, and on a small node every wake takes a core from the cuts.
 */
@SPI(priority = 1)
public final class SleepingTimers extends DefaultRaftTimerFactory {
    @Override
    public Timer createTimer(String name) {
        return new DefaultTimer(1, name);
    }
}
