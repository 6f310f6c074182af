package io.fedcat.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gets one query answered by some voter, on the peer loop. While it waits, it pings all the voters. If those that it has asked
 * are silent and another is not, it asks that one too. So frozen voters cost one short wait, however many they are, and a
 * voter that is only slow may still answer first.
 */
final class HedgedQuery {
    /** A walk through history may take long, so the replica goes by pings, and not by this, to notice a lost voter. */
    private static final long QUERY_TIMEOUT_MS = MINUTES.toMillis(10);

    private static final long CHECK_EVERY_MS = 100;
    private static final long PING_TIMEOUT_MS = 1000;

    /** A voter that has owed the answer to a ping for this many checks is silent. */
    private static final int CHECKS_UNTIL_SILENT = 2;

    record Answer(Member voter, ByteReader offer) {
        InputStream open(Network peers) {
            return Download.of(offer, peers, voter);
        }
    }

    private final Network peers;
    private final byte[] request;
    private final CompletableFuture<Answer> answer = new CompletableFuture<>();
    private final List<Member> unasked;
    private final Set<Member> asked = new HashSet<>();

    /** The check at which each unanswered ping was sent. */
    private final Map<Member, Long> pingedAt = new HashMap<>();

    private long checks;
    private String trouble = "no voter is within reach";

    /** @param voters the best first */
    HedgedQuery(Network peers, List<Member> voters, byte[] request) {
        this.peers = peers;
        this.request = request;
        this.unasked = new ArrayList<>(voters);
    }

    CompletableFuture<Answer> ask() {
        peers.loop().execute(() -> {
            askAnotherIfNeeded();
            peers.loop().schedule(this::check, CHECK_EVERY_MS, MILLISECONDS);
        });
        return answer;
    }

    private void check() {
        if (answer.isDone()) {
            return;
        }
        peers.loop().schedule(this::check, CHECK_EVERY_MS, MILLISECONDS);
        checks++;
        askAnotherIfNeeded();
        List<Member> all = new ArrayList<>(asked);
        all.addAll(unasked);
        all.stream().filter(voter -> !pingedAt.containsKey(voter)).toList().forEach(this::ping);
    }

    private void askAnotherIfNeeded() {
        if (answer.isDone() || !asked.stream().allMatch(this::isSilent)) {
            return;
        }
        if (asked.isEmpty() && unasked.isEmpty()) {
            answer.completeExceptionally(
                    ErrorCode.UNAVAILABLE.exception("this read replica needs a voter to answer that, but %s", trouble));
            return;
        }
        unasked.stream()
                .filter(voter -> !isSilent(voter))
                .findFirst()
                .or(() -> unasked.stream().filter(any -> asked.isEmpty()).findFirst())
                .ifPresent(this::send);
    }

    private boolean isSilent(Member voter) {
        return checks - pingedAt.getOrDefault(voter, checks) >= CHECKS_UNTIL_SILENT;
    }

    private void send(Member voter) {
        unasked.remove(voter);
        asked.add(voter);
        peers.call(voter, MessageType.QUERY, request, QUERY_TIMEOUT_MS).whenComplete((reply, failure) -> {
            if (failure != null) {
                failed(voter, failure);
            } else if (!answer.complete(new Answer(voter, new ByteReader(reply)))) {
                Download.decline(new ByteReader(reply), peers, voter);
            }
        });
    }

    /** A voter that fails a ping before it is asked stays a candidate, since it may be back by the time it is needed. */
    private void ping(Member voter) {
        pingedAt.put(voter, checks);
        peers.call(voter, MessageType.QUERY, new byte[0], PING_TIMEOUT_MS).whenComplete((reply, failure) -> {
            pingedAt.remove(voter);
            if (failure != null) {
                failed(voter, failure);
            }
        });
    }

    private void failed(Member voter, Throwable failure) {
        if (!asked.remove(voter)) {
            return;
        }
        Problem problem = Problem.of(failure);
        if (problem.code() != ErrorCode.UNAVAILABLE && problem.code() != ErrorCode.OVERLOADED) {
            answer.completeExceptionally(failure);
        }
        trouble = voter.name() + " failed (" + problem.message() + ")";
        askAnotherIfNeeded();
    }
}
