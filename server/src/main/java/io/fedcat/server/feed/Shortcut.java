package io.fedcat.server.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.server.barrier.Standing;
import io.fedcat.server.barrier.Tally;
import io.fedcat.server.disk.Position;
import io.fedcat.server.peer.Network;
import io.fedcat.server.peer.Verb;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A replica's rounds in one round trip, under one leader and with one feeder. It asks the voters itself, as a follower
 * does. The feeder adds its {@link Preview}, of which the replica applies what the leader has called committed.
 */
final class Shortcut {
    private static final long TIMEOUT_MS = 1000;
    private static final long SILENCE_NANOS = MILLISECONDS.toNanos(10);
    private static final byte[] QUESTION = {};

    final Member feeder;
    final Member leader;
    final Mirror mirror;
    private final Network peers;
    private final List<Member> others;
    private final long series = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    private final Deque<Tail.Run> unconfirmed = new ArrayDeque<>();

    private long term;
    private long previewed;
    private long committed;
    private int unanswered;
    private long silentSinceNanos;
    private boolean broken;

    Shortcut(Network peers, Mirror mirror, Member feeder, Member leader, List<Member> voters) {
        this.peers = peers;
        this.mirror = mirror;
        this.feeder = feeder;
        this.leader = leader;
        this.others = voters.size() <= 3
                ? List.of(leader)
                : voters.stream().filter(voter -> !voter.equals(feeder)).toList();
    }

    boolean isBroken() {
        return broken;
    }

    boolean isSilent() {
        return unanswered > 0 && System.nanoTime() - silentSinceNanos > SILENCE_NANOS;
    }

    /** It fails unless the mirror has been given all that the round confirmed. */
    CompletableFuture<Long> round() {
        if (unanswered++ == 0) {
            silentSinceNanos = System.nanoTime();
        }
        Tally tally = new Tally(Position.NONE, List.of());
        CompletableFuture<Position> confirmed = new CompletableFuture<>();
        List<CompletableFuture<?>> questions = new ArrayList<>(2);
        for (Member voter : others) {
            questions.add(peers.call(voter, Verb.CONFIRM, QUESTION, TIMEOUT_MS)
                    .thenAccept(answer -> tally.add(voter.name(), Standing.decode(answer))
                            .ifPresent(word -> confirmed.complete(word.committed()))));
        }
        byte[] request =
                new ByteWriter().number(series).number(mirror.received()).toArray();
        CompletableFuture<?> previewing = peers.call(feeder, Verb.PREVIEW, request, TIMEOUT_MS)
                .thenAccept(reply -> {
                    ByteReader in = new ByteReader(reply);
                    Standing standing = Standing.decode(in.bytes());
                    keep(standing.term(), in);
                    tally.add(feeder.name(), standing).ifPresent(word -> confirmed.complete(word.committed()));
                });
        questions.add(previewing);
        CompletableFuture.allOf(questions.toArray(CompletableFuture<?>[]::new)).whenComplete((unused, failure) -> {
            if (!confirmed.isDone()) {
                confirmed.completeExceptionally(ErrorCode.UNAVAILABLE.exception("no majority agreed"));
            }
        });
        return confirmed
                .thenCombine(previewing, (position, unused) -> position)
                .whenComplete((position, failure) -> {
                    unanswered--;
                    silentSinceNanos = System.nanoTime();
                    broken |= failure != null || position.term() != term;
                })
                .thenApply(this::release);
    }

    private void keep(long ofTerm, ByteReader in) {
        long after = in.number();
        if (broken || !in.flag() || (term != 0 && ofTerm != term) || after > Math.max(previewed, mirror.received())) {
            throw ErrorCode.UNAVAILABLE.exception("entries are missing");
        }
        term = ofTerm;
        Tail.Run run = new Tail.Run(in.number(), ByteBuffer.wrap(in.rest()));
        if (run.through() > after) {
            unconfirmed.add(run);
            previewed = run.through();
        }
    }

    private long release(Position confirmed) {
        if (!broken) {
            committed = Math.max(committed, confirmed.index());
            while (!unconfirmed.isEmpty() && unconfirmed.getFirst().through() <= committed) {
                mirror.add(unconfirmed.removeFirst(), false);
            }
            if (!unconfirmed.isEmpty()) {
                mirror.add(unconfirmed.getFirst().upTo(committed), false);
            }
        }
        if (mirror.received() < confirmed.index()) {
            throw ErrorCode.UNAVAILABLE.exception("the feeder is behind");
        }
        return confirmed.index();
    }
}
