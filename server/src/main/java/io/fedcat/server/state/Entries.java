package io.fedcat.server.state;

import io.fedcat.catalog.Command;
import io.fedcat.model.access.Identity;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.request.Submission;
import java.nio.ByteBuffer;

/** A command as a log entry: a format, a kind, a stamp, then a tick's numbers or a request's sender, id and JSON. */
public final class Entries {
    private static final int FORMAT = 2;

    private static final int SUBMIT = 0;
    private static final int TICK = 1;
    private static final int END_PINS = 2;

    private Entries() {}

    public static byte[] tick(Command.Tick tick) {
        return header(tick.stampMs(), TICK, 0)
                .number(tick.appliedVersion())
                .number(tick.retentionMs())
                .toArray();
    }

    public static byte[] endPins(Command.EndPins end) {
        return header(end.stampMs(), END_PINS, 0).number(end.belowVersion()).toArray();
    }

    public static byte[] submit(long stampMs, Identity sender, Submission submission) {
        return sender.write(header(stampMs, SUBMIT, submission.bytes().length))
                .raw(submission.bytes())
                .toArray();
    }

    public static Command command(long stampMs, Identity sender, Submission submission) {
        return new Command.Submit(stampMs, submission.id(), submission.fingerprint(), submission.request(), sender);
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
        int kind = in.upTo(END_PINS);
        long stampMs = in.number();
        return switch (kind) {
            case TICK -> new Command.Tick(stampMs, in.number(), in.number());
            case END_PINS -> new Command.EndPins(stampMs, in.number());
            default -> command(stampMs, Identity.read(in), Submission.decode(in.rest()));
        };
    }

    private static ByteWriter header(long stampMs, int kind, int bodyBytes) {
        return new ByteWriter(48 + bodyBytes).number(FORMAT).number(kind).number(stampMs);
    }
}
