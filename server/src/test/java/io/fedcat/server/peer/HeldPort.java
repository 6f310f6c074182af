package io.fedcat.server.peer;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;

/**
 * A port for a node of a test to listen on. One that was merely found free could meanwhile go to another test, or to an
 * outgoing connection. This one is bound but not listened on: the kernel gives it to nobody else, connections to it are
 * refused, and a listener that reuses addresses, as {@link Peers} does, may bind it too.
 */
public final class HeldPort implements AutoCloseable {
    private final Socket holder = new Socket();

    public HeldPort() throws IOException {
        holder.setReuseAddress(true);
        holder.bind(new InetSocketAddress(0));
    }

    public int number() {
        return holder.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        holder.close();
    }
}
