package io.fedcat.client.transport;

import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.table.CatalogTag;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Asks a new client's addresses which catalog they serve. The first answer will not do, because it may come from a
 * cluster that has taken a dead node's port. It has connections of its own, so that the client keeps none to each node.
 *
 * <p>A connection costs a node as much as a dozen cuts. So at first it asks just a majority, one of which answers by accepting
 * the stream that the client needs anyway.
 */
final class CatalogPoll {
    private static final Call QUESTION = Call.read(new Query("/v1/clock"));
    private static final long ASK_ALL_AFTER_MS = 20;
    private static final long PAUSE_STEP_MS = 10;
    private static final long LONGEST_PAUSE_MS = 250;
    private static final long UNHINTED_PAUSE_MS = 1000;

    private final Loop loop;
    private final List<NodeConnections> nodes;
    private final CompletableFuture<CatalogTag> chosen = new CompletableFuture<>();
    private final Map<URI, CatalogTag> named = new HashMap<>();
    private final Map<URI, Problem> denials = new HashMap<>();

    /** The nodes that answer, but name no catalog. They may be the client's own, waiting for a majority. */
    private final Set<URI> waiting = new HashSet<>();

    private final Set<URI> dead = new HashSet<>();
    private final List<NodeConnections> unasked;
    private @Nullable NodeConnections home;
    private @Nullable CatalogTag homeNamed;
    private boolean waitedEnough;
    private Problem lastFailure = new Problem(ErrorCode.UNAVAILABLE, "no node answered");

    /** @param patienceMs how long it waits for the other nodes before it believes a minority */
    CatalogPoll(Loop loop, List<NodeConnections> nodes, long patienceMs) {
        this.loop = loop;
        this.nodes = nodes;
        this.unasked = new ArrayList<>(nodes);
        var unused = loop.after(patienceMs, () -> {
            waitedEnough = true;
            decide();
        });
    }

    /**
     * Asks until it has chosen, a node has refused the credential, or it is stopped.
     *
     * @param streamTo one of the addresses, if the client is about to open a stream to it
     */
    CompletableFuture<CatalogTag> start(@Nullable NodeConnections streamTo) {
        home = streamTo;
        var unused = loop.after(ASK_ALL_AFTER_MS, this::askAll);
        Collections.shuffle(unasked, ThreadLocalRandom.current());
        List<NodeConnections> first = unasked.stream()
                .filter(node -> streamTo == null || !node.url().equals(streamTo.url()))
                .limit(nodes.size() / 2 + (streamTo == null ? 1 : 0))
                .toList();
        unasked.removeAll(first);
        if (streamTo != null) {
            streamTo.stream().catalog().onComplete(tag -> streamNamed(streamTo.url(), tag), failure -> askAll());
        }
        first.forEach(node -> ask(node, 1));
        return chosen;
    }

    /** @param adopted the client's catalog, if it has one by now */
    void stop(@Nullable CatalogTag adopted) {
        chosen.cancel(false);
        // A stream that is still being opened will be checked against the adopted catalog, like any other.
        if (home != null && (adopted == null || (homeNamed != null && !adopted.equals(homeNamed)))) {
            home.closeIdleStream();
        }
        nodes.forEach(NodeConnections::close);
    }

    /** For a call whose time has run out meanwhile. */
    CatalogException whyUndecided(Call call) {
        if (Set.copyOf(named.values()).size() > 1 || (!named.isEmpty() && waitedEnough && !isOverloaded())) {
            return ErrorCode.UNAVAILABLE.exception(
                    "the catalog did not answer in time: expected most of the given URLs to name one catalog; found %s, and none yet at %s",
                    named, waiting);
        }
        return call.isCut() && isOverloaded()
                ? new CatalogException(lastFailure)
                : ErrorCode.UNAVAILABLE.exception("the catalog did not answer in time (%s)", lastFailure.message());
    }

    private boolean isOverloaded() {
        return lastFailure.code() == ErrorCode.OVERLOADED;
    }

    private void streamNamed(URI url, CatalogTag tag) {
        homeNamed = tag;
        unasked.removeIf(node -> node.url().equals(url));
        waiting.remove(url);
        dead.remove(url);
        denials.remove(url);
        named.put(url, tag);
        decide();
    }

    private void askAll() {
        List<NodeConnections> rest = List.copyOf(unasked);
        unasked.clear();
        rest.forEach(node -> ask(node, 1));
    }

    private void ask(NodeConnections node, int attempt) {
        if (!chosen.isDone()) {
            node.send(QUESTION, false).onComplete((reply, failure) -> answered(node, attempt, reply, failure));
        }
    }

    private void answered(NodeConnections node, int attempt, Reply reply, @Nullable Throwable failure) {
        URI url = node.url();
        waiting.remove(url);
        dead.remove(url);
        if (failure == null && reply.catalog() != null) {
            named.put(url, reply.catalog());
        } else {
            Problem problem = failure == null ? reply.problem() : Problem.of(failure);
            boolean overloaded = problem.code() == ErrorCode.OVERLOADED;
            if (Reply.isDenial(new CatalogException(problem))) {
                denials.put(url, problem);
            } else {
                (overloaded || (failure == null && reply.status() == 503) ? waiting : dead).add(url);
                lastFailure = new Problem(
                        problem.code(),
                        url + ": " + (failure == null ? problem.message() : failure.getMessage()),
                        problem.retryAfterMs());
                long pauseMs = !overloaded
                        ? Math.min(LONGEST_PAUSE_MS, PAUSE_STEP_MS * attempt)
                        : problem.retryAfterMs() > 0 ? problem.retryAfterMs() : UNHINTED_PAUSE_MS;
                var unused = loop.after(
                        ThreadLocalRandom.current().nextLong(pauseMs, 2 * pauseMs), () -> ask(node, attempt + 1));
            }
        }
        decide();
    }

    private void decide() {
        Set<CatalogTag> tags = Set.copyOf(named.values());
        for (CatalogTag tag : tags) {
            if (2 * Collections.frequency(named.values(), tag) > nodes.size()) {
                chosen.complete(tag);
                return;
            }
        }
        boolean heardAll = waitedEnough || named.size() + denials.size() + dead.size() == nodes.size();
        if (2 * denials.size() > nodes.size() || (heardAll && !denials.isEmpty())) {
            chosen.completeExceptionally(
                    new CatalogException(denials.values().iterator().next()));
        } else if (heardAll && tags.size() == 1 && waiting.size() <= named.size()) {
            chosen.complete(tags.iterator().next());
        } else if (tags.size() > 1 || !denials.isEmpty() || !dead.isEmpty() || !waiting.isEmpty()) {
            askAll();
        }
    }
}
