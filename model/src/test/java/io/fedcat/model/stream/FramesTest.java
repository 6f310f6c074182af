package io.fedcat.model.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class FramesTest {
    @Property
    void framesSurviveHoweverTheStreamIsCut(@ForAll long seed) {
        Random random = new Random(seed);
        List<String> sent = IntStream.range(0, 20)
                .mapToObj(i -> Integer.toString(i).repeat(random.nextInt(100)))
                .toList();
        ByteWriter out = new ByteWriter();
        sent.forEach(body -> new StreamRequest(7, StreamRequest.Kind.WRITE, true, body.getBytes(UTF_8)).write(out));
        byte[] stream = out.toArray();

        List<String> received = new ArrayList<>();
        Frames frames = new Frames(1000, random.nextInt(300));
        byte[] piece = new byte[300];
        int longestPiece = 1 + random.nextInt(300);
        for (int from = 0, to; from < stream.length; from = to) {
            to = Math.min(stream.length, from + 1 + random.nextInt(longestPiece));
            System.arraycopy(stream, from, piece, 0, to - from);
            frames.feed(
                    piece,
                    to - from,
                    frame -> received.add(new String(StreamRequest.read(frame).body(), UTF_8)));
        }

        assertThat(received).isEqualTo(sent);
    }

    @Property
    void aDiscardedFrameLeavesItsNeighboursWhole(@ForAll long seed) {
        Random random = new Random(seed);
        ByteWriter out = new ByteWriter();
        for (int id = 0; id < 5; id++) {
            new StreamRequest(id, StreamRequest.Kind.WRITE, false, new byte[id % 2 == 0 ? 10 : 900]).write(out);
        }
        byte[] stream = out.toArray();

        List<Long> received = new ArrayList<>();
        Frames frames = new Frames(1000);
        for (int from = 0, to; from < stream.length; from = to) {
            to = Math.min(stream.length, from + 1 + random.nextInt(300));
            frames.feed(
                    Arrays.copyOfRange(stream, from, to),
                    frame -> received.add(StreamRequest.read(frame).id()));
            if (frames.unfinishedBytes() > 100) {
                frames.discardUnfinished();
            }
        }

        assertThat(received).containsExactly(0L, 2L, 4L);
    }
}
