package io.fedcat.harness.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.stream.Frames;
import io.fedcat.model.stream.StreamReply;
import io.fedcat.model.stream.StreamRequest;
import io.fedcat.model.stream.Wanted;
import io.fedcat.model.table.TableName;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Each whole frame on a call stream gets an answer other than 500, or the connection is closed. */
class CallStreamFuzzTest {
    private static final String UPGRADE =
            "GET " + Frames.PATH + " HTTP/1.1\r\nConnection: upgrade\r\nUpgrade: " + Frames.PROTOCOL;

    static Stream<byte[]> seeds() {
        byte[] cut =
                Wanted.encode(List.of(new Wanted(TableName.parse("a.b"), 1), new Wanted(TableName.parse("a.c"), 0)));
        return LiveNode.submissions().stream().map(write -> {
            ByteWriter out = new ByteWriter();
            new StreamRequest(1, StreamRequest.Kind.CUT, true, cut).write(out);
            new StreamRequest(2, StreamRequest.Kind.WRITE, false, write).write(out);
            return out.toArray();
        });
    }

    @MethodSource("seeds")
    @FuzzTest
    void eachFrameIsAnswered(byte[] stream) throws IOException {
        LiveNode.start();
        List<String> frames = framesOf(stream, Math.max(1, stream.length));
        assertThat(framesOf(stream, 3)).as("the same bytes in pieces").isEqualTo(frames);

        try (Socket socket = LiveNode.connect(LiveNode.MEMBER.httpPort())) {
            assertThat(LiveNode.status(socket, UPGRADE, "")).hasValue(101);
            socket.getOutputStream().write(stream);
            DataInputStream in = new DataInputStream(socket.getInputStream());
            for (int i = 0; i < frames.size(); i++) {
                byte[] reply = new byte[in.readInt()];
                in.readFully(reply);
                assertThat(StreamReply.read(new ByteReader(reply)).status()).isNotEqualTo(500);
            }
        } catch (EOFException | SocketException hungUp) {
            // That is the answer to a frame that cannot be read.
        }
        LiveNode.assertServes();
    }

    private static List<String> framesOf(byte[] stream, int pieceBytes) {
        List<String> found = new ArrayList<>();
        Frames frames = new Frames(StreamRequest.MAX_BYTES);
        try {
            for (int from = 0; from < stream.length; from += pieceBytes) {
                frames.feed(
                        Arrays.copyOfRange(stream, from, Math.min(stream.length, from + pieceBytes)),
                        frame -> found.add(HexFormat.of().formatHex(frame.rest())));
            }
        } catch (CatalogException tooLong) {
            found.add("too long");
        }
        return found;
    }
}
