package io.fedcat.harness.bench.generator;

import io.fedcat.model.codec.Json;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.util.concurrent.ExecutorService;

/** A connection between the coordinator and a generator. Messages are JSON, each after its length. */
public final class Link implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;

    /** With a thread of its own to write, two ends that both send much cannot block each other's reading. */
    private final ExecutorService sender = Threads.single("link");

    public Link(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setKeepAlive(true);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    }

    /** Queues a message. If the link is broken, {@link #receive} says so. */
    public void send(Message message) {
        sender.execute(() -> {
            try {
                byte[] json = Json.write(message);
                out.writeInt(json.length);
                out.write(json);
                out.flush();
            } catch (IOException broken) {
                close();
            }
        });
    }

    public Message receive() throws IOException {
        return Json.read(in.readNBytes(in.readInt()), Message.class);
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
