package io.fedcat.harness.bench.read;

import io.fedcat.harness.bench.schedule.Timeline;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BiConsumer;

/** The cuts that one thread has yet to send, in the order of their times. */
final class DueCuts {
    /** A thread that has fallen behind must still get to its replies. */
    private static final int MAX_IN_A_ROW = 64;

    private final Timeline timeline;
    private final Queue<CutStream> streams = new PriorityQueue<>(Comparator.comparingLong(CutStream::nextAt));
    private final BiConsumer<Ask, DueCuts> sender;
    private boolean sending;

    DueCuts(Timeline timeline, List<CutStream> streams, BiConsumer<Ask, DueCuts> sender) {
        this.timeline = timeline;
        this.streams.addAll(streams);
        this.sender = sender;
    }

    /** Sends those that are due. To be called after each reply too, so that a cut never waits for all the replies that came together. */
    void send() {
        if (sending) {
            return;
        }
        sending = true;
        for (int sent = 0; sent < MAX_IN_A_ROW && nextAt() <= timeline.now(); sent++) {
            CutStream stream = streams.remove();
            Ask ask = stream.take();
            streams.add(stream);
            sender.accept(ask, this);
        }
        sending = false;
    }

    long nextAt() {
        return streams.element().nextAt();
    }
}
