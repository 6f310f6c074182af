package io.fedcat.server.state;

import io.fedcat.catalog.Command;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.request.Submission;
import java.nio.ByteBuffer;

/** A command as a log entry: a format, a kind, a stamp, then a tick's numbers or a request's id and JSON. */
public final class Entries {
    private static final int FORMAT = 1;

    private Entries() {}

    public static byte[] tick(Command.Tick tick) {
        return header(tick.stampMs(), true, 0)
                .number(tick.appliedVersion())
                .number(tick.retentionMs())
                .toArray();
    }

    public static byte[] submit(long stampMs, Submission submission) {
        return header(stampMs, false, submission.bytes().length)
                .raw(submission.bytes())
                .toArray();
    }

    public static Command command(long stampMs, Submission submission) {
        return new Command.Submit(stampMs, submission.id(), submission.fingerprint(), submission.request());
    }

    public static Command decode(ByteBuffer entry) {
        byte[] bytes = new byte[entry.remaining()];
        entry.duplicate().get(bytes);
        ByteReader in = new ByteReader(bytes);
        long format = in.number();
        if (format != FORMAT) {
            throw new IllegalStateException(
                    "Expected a log entry of format " + FORMAT + "; found " + format + ". Upgrade this node.");
        }
        boolean tick = in.flag();
        long stampMs = in.number();
        return tick
                ? new Command.Tick(stampMs, in.number(), in.number())
                : command(stampMs, Submission.decode(in.rest()));
    }

    private static ByteWriter header(long stampMs, boolean tick, int bodyBytes) {
        return new ByteWriter(48 + bodyBytes).number(FORMAT).flag(tick).number(stampMs);
    }
}
