package io.fedcat.engines.flight.link;

import io.fedcat.engines.duckdb.InformationSchema;
import io.grpc.Status;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * One end of a Unix socket between the server and a runner, which carries one call at a time. The runner first sends an {@link Ending} once
 * it has started. From then on the server sends a {@link Request}, and the runner answers with any number of messages and an ending. Meanwhile
 * the server may send a {@link Signal}.
 *
 * <p>All of it blocks, so a client that reads slowly holds its query back. A stream that just stops is never taken for an ending.
 */
public final class Link {
    /** What {@link #readLength} gives once the messages are over and the ending follows. */
    public static final int NO_MORE = -1;

    /** What {@link #readLength} gives if the call waits for {@link Signal#ALONE}, since what it does next could not be repeated. */
    public static final int ASKS_TO_BE_ALONE = -2;

    /** What {@link #readLength} gives if a {@link CutWish} follows, and the call waits for {@link Signal#ANSWER}. */
    public static final int ASKS_FOR_A_CUT = -3;

    /** What {@link #readLength} gives if the call has turned out to be a statement, in a runner that only reads. */
    public static final int ASKS_FOR_THE_CREDENTIAL = -4;

    /** What {@link #readLength} gives if the name of a view of the information schema follows, and the call waits for {@link Signal#ANSWER}. */
    public static final int ASKS_FOR_A_VIEW = -5;

    /** What the server sends. One that comes after its call's ending means nothing. */
    public enum Signal {
        /** A request follows. */
        CALL(0),
        /** The call has its runner to itself. */
        ALONE(1),
        STOP(2),
        /** An {@linkplain #readAnswer answer} follows. */
        ANSWER(3);

        private final int code;

        Signal(int code) {
            this.code = code;
        }
    }

    /** The JDK copies each read and write through a native buffer of its size, which the thread then keeps. */
    private static final int PIECE_BYTES = 128 << 10;

    private final SocketChannel socket;
    private final DataInputStream in;
    private final DataOutputStream out;

    public Link(SocketChannel socket) {
        this.socket = socket;
        // Java 17's streams on a socket's own channel share one lock, so a waiting read would block all writes.
        in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(socket)));
        out = new DataOutputStream(new BufferedOutputStream(new OutputStream() {
            @Override
            public void write(int one) throws IOException {
                write(new byte[] {(byte) one}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int from, int length) throws IOException {
                for (ByteBuffer rest = ByteBuffer.wrap(bytes, from, length); rest.hasRemaining(); ) {
                    socket.write(rest);
                }
            }
        }));
    }

    public void write(Request request) throws IOException {
        out.writeByte(Signal.CALL.code);
        out.writeUTF(request.method());
        out.writeInt(request.headers().size());
        for (Map.Entry<String, String> header : request.headers().entrySet()) {
            out.writeUTF(header.getKey());
            out.writeUTF(header.getValue());
        }
        for (byte[] message : request.messages()) {
            write(message);
        }
        out.writeInt(NO_MORE);
        out.flush();
    }

    public void write(Signal signal) throws IOException {
        out.writeByte(signal.code);
        out.flush();
    }

    public Signal readSignal() throws IOException {
        int code = in.readByte();
        return Stream.of(Signal.values())
                .filter(signal -> signal.code == code)
                .findAny()
                .orElseThrow();
    }

    public void askToBeAlone() throws IOException {
        out.writeInt(ASKS_TO_BE_ALONE);
        out.flush();
    }

    public void askForACut(CutWish wish) throws IOException {
        out.writeInt(ASKS_FOR_A_CUT);
        write(wish.bytes());
    }

    public void askForAView(InformationSchema view) throws IOException {
        out.writeInt(ASKS_FOR_A_VIEW);
        out.writeUTF(view.name());
        out.flush();
    }

    public InformationSchema readView() throws IOException {
        return InformationSchema.valueOf(in.readUTF());
    }

    public void askForTheCredential() throws IOException {
        out.writeInt(ASKS_FOR_THE_CREDENTIAL);
        out.flush();
    }

    public void answer(byte[] answer) throws IOException {
        out.writeByte(Signal.ANSWER.code);
        write(answer);
    }

    public void refuse(Ending why) throws IOException {
        out.writeByte(Signal.ANSWER.code);
        write(why);
    }

    /** Reads the message with which the server answers a runner, or throws its refusal. */
    public byte[] readAnswer() throws IOException {
        int length = readLength();
        if (length == NO_MORE) {
            throw readEnding().asException();
        }
        return readMessage(length);
    }

    public Request readRequest() throws IOException {
        String method = in.readUTF();
        Map<String, String> headers = new HashMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            headers.put(in.readUTF(), in.readUTF());
        }
        List<byte[]> messages = new ArrayList<>();
        for (int length = readLength(); length != NO_MORE; length = readLength()) {
            messages.add(readMessage(length));
        }
        return new Request(method, headers, messages);
    }

    public void write(byte[] message) throws IOException {
        out.writeInt(message.length);
        for (int at = 0; at < message.length; at += PIECE_BYTES) {
            out.write(message, at, Math.min(PIECE_BYTES, message.length - at));
        }
        out.flush();
    }

    /** The length of the next message, so that its reader can decide whether it has room. */
    public int readLength() throws IOException {
        int length = in.readInt();
        if (length < ASKS_FOR_A_VIEW) {
            throw new IOException("expected the length of a message; found " + length);
        }
        return length;
    }

    public byte[] readMessage(int length) throws IOException {
        byte[] message = new byte[length];
        for (int at = 0; at < length; at += PIECE_BYTES) {
            in.readFully(message, at, Math.min(PIECE_BYTES, length - at));
        }
        return message;
    }

    public void skipMessage(int length) throws IOException {
        in.skipNBytes(length);
    }

    public void write(Ending ending) throws IOException {
        out.writeInt(NO_MORE);
        out.writeInt(ending.code().value());
        out.writeUTF(ending.description());
        out.writeUTF(ending.errorCode());
        out.flush();
    }

    /** Call it once {@link #readLength} has given {@link #NO_MORE}. */
    public Ending readEnding() throws IOException {
        return new Ending(Status.fromCodeValue(in.readInt()).getCode(), in.readUTF(), in.readUTF());
    }

    public void close() {
        try {
            socket.close();
        } catch (IOException ignored) {
            // The socket is released all the same.
        }
    }
}
