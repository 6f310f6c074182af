package io.fedcat.server.state;

import io.fedcat.catalog.Command;
import io.fedcat.catalog.budget.Capacity;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Identity;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.request.Submission;
import io.fedcat.model.table.CatalogId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commands as a log entry: a format, a kind and a stamp, then one of the leader's own or many clients' requests. */
public final class Entries {
    /** That of the oldest level. An entry that needs a later level begins with that level, and an earlier release halts there. */
    private static final int FORMAT = 6;

    private static final int USUAL_REQUEST_BYTES = 200;

    private static final int SUBMIT = 0;
    private static final int TICK = 1;

    /** A tick that also says that a request found the voters as it wanted them. */
    private static final int CONFIRMING_TICK = 2;

    private Entries() {}

    public static byte[] tick(Command.Tick tick) {
        return tick(tick, TICK);
    }

    public static byte[] tickConfirmingVoters(Command.Tick tick) {
        return tick(tick, CONFIRMING_TICK);
    }

    /** It reads no more than the kind, so it also answers for an entry that cannot be decoded. */
    public static boolean confirmsVoters(ByteBuffer entry) {
        return hasKnownFormat(entry) && entry.remaining() > 1 && entry.get(entry.position() + 1) == CONFIRMING_TICK;
    }

    private static byte[] tick(Command.Tick tick, int kind) {
        ByteWriter out = header(tick.level(), tick.stampMs(), kind, 0)
                .number(tick.appliedVersion())
                .number(tick.retentionMs())
                .number(tick.segmentBytes())
                .number(tick.candidateId().bits());
        return tick.capacity().write(out).toArray();
    }

    public static byte[] submit(long stampMs, List<AttributedRequest> requests) {
        return header(FormatLevel.OLDEST, stampMs, SUBMIT, USUAL_REQUEST_BYTES * requests.size())
                .list(
                        requests,
                        (out, sent) ->
                                sent.sender().write(out).bytes(sent.submission().bytes()))
                .toArray();
    }

    public static List<Command> decode(ByteBuffer entry) {
        return decode(entry, List.of());
    }

    /**
     * Reads the commands of an entry. Every node applies what this returns, the leader that wrote the entry included.
     *
     * @param parsed on that leader, the entry's submissions in order, so that they need not be parsed a second time
     */
    public static List<Command> decode(ByteBuffer entry, List<Submission> parsed) {
        ByteReader in = afterFormat(entry);
        int kind = in.upTo(CONFIRMING_TICK);
        long stampMs = in.number();
        return switch (kind) {
            case TICK, CONFIRMING_TICK ->
                List.of(new Command.Tick(
                        stampMs,
                        in.number(),
                        in.number(),
                        in.number(),
                        new CatalogId(in.number()),
                        Capacity.read(in),
                        in.level()));

            default -> {
                List<LoggedRequest> requests = readRequests(in, stampMs);
                List<Command> commands = new ArrayList<>(requests.size());
                for (int i = 0; i < requests.size(); i++) {
                    commands.add(requests.get(i).command(i < parsed.size() ? parsed.get(i) : null));
                }
                yield commands;
            }
        };
    }

    /** What {@link #decode} can be given, from any thread. */
    public static List<Submission> submissionsOf(ByteBuffer entry) {
        return requestsOf(entry).stream()
                .map(request -> Submission.decode(request.submission()))
                .toList();
    }

    /** The clients' requests in an entry, not yet parsed. A command of the leader's own has none. */
    static List<LoggedRequest> requestsOf(ByteBuffer entry) {
        ByteReader in = afterFormat(entry);
        return in.upTo(CONFIRMING_TICK) == SUBMIT ? readRequests(in, in.number()) : List.of();
    }

    static boolean hasKnownFormat(ByteBuffer entry) {
        return entry.hasRemaining() && levelOf(entry.get(entry.position())) != null;
    }

    private static List<LoggedRequest> readRequests(ByteReader in, long stampMs) {
        return in.list(each -> new LoggedRequest(stampMs, Identity.read(each), each.bytes()));
    }

    private static ByteReader afterFormat(ByteBuffer entry) {
        byte[] bytes = new byte[entry.remaining()];
        entry.duplicate().get(bytes);
        ByteReader in = new ByteReader(bytes);
        long format = in.number();
        FormatLevel level = levelOf(format);
        if (level == null) {
            throw new IllegalStateException("Expected a log entry of format " + FormatLevel.NEWEST + " at most; found "
                    + format + ". Upgrade this node.");
        }
        return in.at(level);
    }

    /** Null if this release cannot read that format. */
    private static @Nullable FormatLevel levelOf(long format) {
        if (format == FORMAT) {
            return FormatLevel.OLDEST;
        }
        return format > FormatLevel.OLDEST.number() && format <= FormatLevel.NEWEST.number()
                ? FormatLevel.of(format)
                : null;
    }

    private static ByteWriter header(FormatLevel level, long stampMs, int kind, int bodyBytes) {
        return new ByteWriter(48 + bodyBytes)
                .number(level.equals(FormatLevel.OLDEST) ? FORMAT : level.number())
                .number(kind)
                .number(stampMs);
    }
}
