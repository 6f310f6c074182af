package io.fedcat.harness.bench.thin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.client.transport.NodeRanking;
import io.fedcat.harness.bench.subject.Session;
import io.fedcat.model.cluster.Listing;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A reader that shows the nodes what a busy shipped client does. It ranks them by their shares, keeps streams to the first two, asks
 * for differences from the tables that it holds, asks another node beside a silent one, and rests when an overload has lasted. It does
 * not merge, order or throttle its cuts, and has no TLS.
 */
public final class ThinClient {
    private static final int STREAMS_KEPT = 2;
    private static final long NEWS_EVERY_NANOS = SECONDS.toNanos(10);
    private static final long PATIENCE_NANOS = Session.PATIENCE.toNanos();
    private static final int TIMES_FOR_EACH_SILENT = 3;

    private final ThinLoop loop;
    private final NodeRanking ranking =
            new NodeRanking(ThreadLocalRandom.current().nextLong(), "");
    private final HeldCopies held = new HeldCopies();
    private List<ThinStream> ranked = List.of();
    private int newsHash;
    private long newsDueNanos = System.nanoTime();
    private long restEndsNanos = System.nanoTime();
    private long lastId;

    public ThinClient(ThinLoop loop, List<URI> nodes) {
        this.loop = loop;
        rank(nodes.stream().map(Listing::of).toList());
    }

    /** Opens what it lacks of its usual streams, and says whether it has them. */
    public boolean connect() {
        List<ThinStream> usual = ranked.subList(0, Math.min(STREAMS_KEPT, ranked.size()));
        usual.forEach(stream -> stream.connectIfEnded(System.nanoTime()));
        return usual.stream().allMatch(ThinStream::isOpen);
    }

    /** @param warm whether to name the copy that it holds */
    public void ask(ThinCut cut, boolean warm) {
        if (cut.askedAtNanos - restEndsNanos < 0) {
            cut.fail(resting());
            return;
        }
        cut.id = ++lastId;
        cut.base = warm ? held.of(cut.table.number()) : null;
        cut.dueAtNanos = cut.askedAtNanos + loop.hedgeNanos();
        loop.watch(cut);
        askNextNode(cut, cut.askedAtNanos, true);
    }

    void overdue(ThinCut cut, long nowNanos) {
        long leftNanos = PATIENCE_NANOS - (nowNanos - cut.askedAtNanos);
        if (leftNanos <= 0) {
            cut.fail(ErrorCode.UNAVAILABLE.exception("no node answered in time"));
            return;
        }
        long delayNanos = Math.max(
                loop.hedgeNanos() * (cut.owed > 0 ? TIMES_FOR_EACH_SILENT : 1), (nowNanos - cut.askedAtNanos) / 4);
        cut.dueAtNanos = nowNanos + Math.min(leftNanos, delayNanos);
        askNextNode(cut, nowNanos, true);
    }

    void answered(ThinStream from, ThinCut cut, int status, ByteReader body) {
        if (cut.ended) {
            return;
        }
        if (status != 200) {
            refused(from, cut, Json.readReply(body.rest(), Problem.class));
            return;
        }
        long version = body.number();
        long pinnedForMs = body.number();
        Copy copy;
        try {
            copy = loop.copies.read(cut.table, body.rest(), cut.base);
        } catch (CatalogException unreadable) {
            cut.fail(unreadable);
            return;
        }
        held.hold(cut.table.number(), copy);
        loop.served(System.nanoTime() - cut.askedAtNanos);
        cut.ended = true;
        cut.obtained(version, pinnedForMs, copy);
    }

    void unanswered(ThinCut cut) {
        if (!cut.ended && cut.owed == 0) {
            askNextNode(cut, System.nanoTime(), false);
        }
    }

    void hearOfNodes(String news) {
        if (!news.isEmpty() && news.hashCode() != newsHash) {
            newsHash = news.hashCode();
            rank(Listing.parseAll(news));
        }
    }

    private void refused(ThinStream from, ThinCut cut, Problem problem) {
        if (problem.code() == ErrorCode.OVERLOADED) {
            loop.countOverloaded();
        }
        if (problem.retryAfterMs() >= Problem.LASTING_MS) {
            long hintMs = problem.retryAfterMs();
            restEndsNanos = System.nanoTime()
                    + MILLISECONDS.toNanos(ThreadLocalRandom.current().nextLong(hintMs / 4, hintMs));
            cut.fail(new CatalogException(problem));
        } else if (problem.code().httpStatus() == 503) {
            from.shun();
            unanswered(cut);
        } else {
            cut.fail(new CatalogException(problem));
        }
    }

    /** @param insist whether to ask a node that is not well, if no other is left */
    private void askNextNode(ThinCut cut, long nowNanos, boolean insist) {
        ThinStream chosen = null;
        for (int i = 0; i < ranked.size(); i++) {
            ThinStream stream = ranked.get(i);
            stream.connectIfEnded(nowNanos);
            if (stream.isOpen() && !stream.owes(cut)) {
                if (stream.isWell(nowNanos)) {
                    chosen = stream;
                    break;
                }
                chosen = chosen == null && insist ? stream : chosen;
            }
        }
        if (chosen != null) {
            boolean wantsNodes = nowNanos - newsDueNanos >= 0;
            if (wantsNodes) {
                newsDueNanos = nowNanos + NEWS_EVERY_NANOS;
                var unused = connect();
            }
            chosen.send(cut, wantsNodes, nowNanos);
        }
    }

    /** A node that is no longer listed comes last. */
    private void rank(List<Listing> nodes) {
        Map<URI, ThinStream> known = new LinkedHashMap<>();
        ranked.forEach(stream -> known.put(stream.node, stream));
        List<ThinStream> next = new ArrayList<>();
        for (URI node : ranking.of(nodes)) {
            next.add(known.containsKey(node) ? known.remove(node) : new ThinStream(this, loop, node));
        }
        next.addAll(known.values());
        ranked = next;
    }

    private static CatalogException resting() {
        return new CatalogException(
                new Problem(ErrorCode.OVERLOADED, "the catalog is offered more than it can serve", Problem.LASTING_MS));
    }
}
