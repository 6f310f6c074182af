package io.fedcat.harness.engines;

import io.fedcat.local.net.Port;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A way to a catalog, on which something is done before each connection gets through. */
final class Tripwire implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();

    Tripwire(URI catalog, Runnable action) throws IOException {
        var unused = threads.submit(() -> {
            while (true) {
                Socket caller = listener.accept();
                action.run();
                Socket callee = new Socket(InetAddress.getLoopbackAddress(), catalog.getPort());
                pass(caller, callee);
                pass(callee, caller);
            }
        });
    }

    String url() {
        return "http://%s:%s".formatted(Port.HOST, listener.getLocalPort());
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdown();
    }

    private void pass(Socket from, Socket to) {
        var unused = threads.submit(() -> {
            try (from;
                    to) {
                return from.getInputStream().transferTo(to.getOutputStream());
            }
        });
    }
}
