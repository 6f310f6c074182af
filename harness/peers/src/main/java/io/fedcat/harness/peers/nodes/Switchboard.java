package io.fedcat.harness.peers.nodes;

import io.fedcat.harness.bench.generator.Threads;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;

/**
 * Carries the traffic between nodes, and can lose it. These systems tell all their peers one address, so there cannot be
 * a proxy for each pair as there is for fedcat. Instead the caller is found by which process owns its socket.
 */
final class Switchboard implements AutoCloseable {
    /** A node listens on 127.0.0.1, and its peers dial the same port here. */
    static final String HOST = "127.0.0.2";

    private static final int CONNECT_TRIES = 100;
    private static final long CONNECT_PAUSE_NANOS = 10_000_000;

    private final IntFunction<OptionalLong> pidOf;
    private final List<Closeable> listeners = new ArrayList<>();
    private final Set<Call> calls = ConcurrentHashMap.newKeySet();
    private volatile Set<Integer> isolated = Set.of();

    Switchboard(IntFunction<OptionalLong> pidOf) {
        this.pidOf = pidOf;
    }

    void serve(int node, int port) throws IOException {
        ServerSocket listener = new ServerSocket(port, 100, InetAddress.getByName(HOST));
        listeners.add(listener);
        Threads.start("switchboard", () -> {
            try {
                while (true) {
                    Call call = new Call(listener.accept(), node);
                    Threads.start("call", () -> call.connect(port));
                }
            } catch (IOException closed) {
                calls.forEach(Call::hangUp);
            }
        });
    }

    /** A stream cannot go on after a gap, so connections that lost bytes are closed once they could carry more. */
    void isolate(Set<Integer> nodes) {
        List<Call> cut = calls.stream().filter(call -> call.isCutBy(nodes)).toList();
        isolated = Set.copyOf(nodes);
        calls.stream().filter(call -> call.torn && !cut.contains(call)).forEach(Call::hangUp);
    }

    @Override
    public void close() {
        listeners.forEach(Switchboard::closeQuietly);
    }

    private static void closeQuietly(Closeable socket) {
        try {
            socket.close();
        } catch (IOException alreadyBroken) {
            // It is of no more use either way.
        }
    }

    private final class Call {
        private final Socket caller;
        private volatile Socket callee = new Socket();
        private final int calleeNode;
        private final Map<Integer, Boolean> madeBy = new ConcurrentHashMap<>();
        private volatile boolean torn;

        Call(Socket caller, int calleeNode) {
            this.caller = caller;
            this.calleeNode = calleeNode;
            calls.add(this);
        }

        /** A caller that is refused tries again, but one that is accepted and then dropped may give up for long. */
        void connect(int port) {
            for (int tries = 0; tries < CONNECT_TRIES && pidOf.apply(calleeNode).isPresent(); tries++) {
                try {
                    callee = new Socket(InetAddress.getLoopbackAddress(), port);
                    Threads.start("call", () -> copy(callee, caller));
                    copy(caller, callee);
                    return;
                } catch (IOException notListeningYet) {
                    LockSupport.parkNanos(CONNECT_PAUSE_NANOS);
                }
            }
            hangUp();
        }

        boolean isCutBy(Set<Integer> nodes) {
            return nodes.contains(calleeNode)
                    || nodes.stream()
                            .anyMatch(node -> madeBy.computeIfAbsent(
                                    node,
                                    unused -> pidOf.apply(node).stream()
                                            .anyMatch(pid ->
                                                    SocketOwner.is(pid, caller.getPort(), caller.getLocalPort()))));
        }

        void hangUp() {
            calls.remove(this);
            closeQuietly(caller);
            closeQuietly(callee);
        }

        private void copy(Socket from, Socket to) {
            byte[] buffer = new byte[1 << 16];
            try {
                to.setTcpNoDelay(true);
                for (int length = 0; length >= 0; length = from.getInputStream().read(buffer)) {
                    if (!loses()) {
                        to.getOutputStream().write(buffer, 0, length);
                    }
                }
            } catch (IOException reset) {
                // The same as an orderly end.
            }
            if (!loses()) {
                hangUp();
            }
        }

        private boolean loses() {
            if (isCutBy(isolated)) {
                torn = true;
            }
            return torn;
        }
    }
}
