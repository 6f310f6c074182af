package io.fedcat.harness.fuzz;

import static io.fedcat.local.net.PeerFrames.frame;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fedcat.local.net.PeerFrames;
import io.fedcat.model.access.Identity;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.server.peer.MessageType;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The peer port. Each input is sent raw, as a greeting, and as a request of each verb after a true greeting. Raft's verb
 * is left to {@code RaftCodecFuzzTest}: a well-formed Raft message from one who knows the cluster's id is obeyed.
 */
class PeerFuzzTest {
    static Stream<byte[]> seeds() {
        return Stream.concat(
                LiveNode.submissions().stream()
                        .map(write -> Identity.ANYONE
                                .write(new ByteWriter())
                                .raw(write)
                                .toArray()),
                Stream.of(
                        hello(MessageType.REPORT),
                        frame(hello(MessageType.CONFIRM)),
                        "{\"add\":\"n2@127.0.0.1:1:2\"}".getBytes(UTF_8),
                        "{\"remove\":\"n1\"}".getBytes(UTF_8)));
    }

    @MethodSource("seeds")
    @FuzzTest
    void isAnsweredOrHungUpOn(byte[] input) throws IOException {
        LiveNode.start();
        for (byte[] opening : List.of(input, frame(input))) {
            try (Socket socket = LiveNode.connect(LiveNode.MEMBER.peerPort())) {
                socket.getOutputStream().write(opening);
                socket.shutdownOutput();
                socket.getInputStream().readAllBytes();
            } catch (SocketException hungUp) {
                // As a stranger deserves.
            }
        }
        assertThat(ask(MessageType.CONFIRM, input)).isTrue();
        assertThat(ask(MessageType.REPORT, input)).isTrue();
        assertThat(ask(MessageType.SUBMIT, input)).isTrue();
        ask(MessageType.CHANGE_VOTERS, input);
        LiveNode.assertServes();
    }

    /** Tells whether the node answered. */
    private static boolean ask(MessageType verb, byte[] request) throws IOException {
        try (Socket socket = LiveNode.connect(LiveNode.MEMBER.peerPort())) {
            socket.getOutputStream().write(frame(hello(verb)));
            socket.getOutputStream().write(frame(request));
            DataInputStream in = new DataInputStream(socket.getInputStream());
            byte[] reply = new byte[in.readInt()];
            in.skipNBytes(Long.BYTES);
            boolean failed = in.readBoolean();
            in.readFully(reply);
            if (failed) {
                Problem problem = Json.readReply(reply, Problem.class);
                assertThat(problem.code()).as(problem.message()).isNotEqualTo(ErrorCode.INTERNAL);
            }
            return true;
        } catch (EOFException | SocketException hungUp) {
            return false;
        }
    }

    private static byte[] hello(MessageType verb) {
        return PeerFrames.hello(LiveNode.CLUSTER, Member.parse("n2@127.0.0.1:1:2"), LiveNode.MEMBER.name(), verb);
    }
}
