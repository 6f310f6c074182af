package io.fedcat.harness.peers.keyed;

import io.fedcat.harness.bench.subject.Session;
import io.fedcat.harness.bench.subject.Target;
import java.util.function.Supplier;

/** Makes the clients of a store of keys. */
public record KeyedTarget(Order order, Supplier<KeyedSession> sessions) implements Target {
    @Override
    public Session open() {
        return sessions.get();
    }
}
