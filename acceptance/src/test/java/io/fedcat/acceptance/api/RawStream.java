package io.fedcat.acceptance.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.local.LocalNode;
import io.fedcat.local.Probe;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamRequest;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import javax.net.SocketFactory;

/** A call stream on a plain socket, with none of the Java client's manners. */
final class RawStream implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream in;

    private RawStream(Socket socket) throws IOException {
        this.socket = socket;
        this.in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    static RawStream open(LocalNode node) throws IOException {
        return open(node, "");
    }

    /** @param credential not looked at by a node without security */
    static RawStream open(LocalNode node, String credential) throws IOException {
        return openWith(node, credential.isEmpty() ? "" : "Authorization: Bearer " + credential + "\r\n");
    }

    /** @param headers whole lines */
    static RawStream openWith(LocalNode node, String headers) throws IOException {
        RawStream stream = new RawStream(connect(node));
        stream.send(("GET /v1/stream HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: fedcat-stream-2\r\n"
                        + headers + "\r\n")
                .getBytes(UTF_8));
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) stream.in.readByte());
        }
        if (head.indexOf("HTTP/1.1 101") != 0) {
            stream.close();
            throw new IOException(head.toString());
        }
        return stream;
    }

    static Socket connect(LocalNode node) throws IOException {
        Path authority = node.clientOptions().credentials().authority();
        SocketFactory sockets = authority == null
                ? SocketFactory.getDefault()
                : Probe.trusting(authority).getSocketFactory();
        Socket socket = sockets.createSocket(node.member().host(), node.member().httpPort());
        socket.setSoTimeout(60_000);
        return socket;
    }

    void send(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    void send(long id, StreamRequest.Kind kind, byte[] body) throws IOException {
        ByteWriter out = new ByteWriter();
        new StreamRequest(id, kind, false, body).write(out);
        send(out.toArray());
    }

    StreamReply receive() throws IOException {
        return StreamReply.read(new ByteReader(in.readNBytes(in.readInt())));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
