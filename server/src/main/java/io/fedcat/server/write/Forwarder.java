package io.fedcat.server.write;

import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.access.RequiredGrants;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.Identity;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.Voters;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.codec.Json;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Submission;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Peers;
import io.fedcat.server.peer.RoundTrips;
import io.fedcat.server.security.ForwardedCallers;
import io.fedcat.server.state.ReplicatedCatalog;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Lets any node take any write, by passing it to the leader. */
public final class Forwarder {
    private static final long SUBMIT_TIMEOUT_MS = 1500;
    private static final long RAISE_TIMEOUT_MS = 5000;

    /** A write makes one each for the read barrier, for being passed on, for the log and for the hashes. */
    private static final int ROUND_TRIPS_PER_WRITE = 4;

    /** A client takes a node that is silent for three seconds for dead. */
    private static final long MAX_EXTRA_MS = 1200;

    private static final long VOTER_CHANGE_TIMEOUT_MS = Duration.ofMinutes(2).toMillis();

    /** Parsing a large request must not hold up the peer loop, which read barriers run on. */
    private final Executor worker =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("fedcat-forwarded", true));

    private final Member self;
    private final Peers peers;
    private final ReplicatedCatalog machine;
    private final LevelSupport levels;
    private final @Nullable LeaderServices leaderServices;

    /** @param leader services absent on a read replica */
    public Forwarder(
            Member self,
            Peers peers,
            ReplicatedCatalog machine,
            LevelSupport levels,
            @Nullable LeaderServices leaderServices) {
        this.self = self;
        this.peers = peers;
        this.machine = machine;
        this.levels = levels;
        this.leaderServices = leaderServices;
        machine.onLeaderChange((old, leader) -> {
            if (old != null) {
                peers.abandon(old, MessageType.SUBMIT, "it no longer leads");
                peers.abandon(old, MessageType.CHANGE_VOTERS, "it no longer leads");
            }
        });
    }

    /**
     * @param authorization what the sender showed to this node
     * @param replyOn where to encode the answer, to spare the apply thread
     */
    public CompletableFuture<EncodedOutcome> submit(
            Identity sender, String authorization, Submission submission, Executor replyOn) {
        return Resend.acrossLeaders(() -> submitOnce(sender, authorization, submission, replyOn));
    }

    /** How much longer than usual a write may take, because the voters are far apart. Without a majority, no longer. */
    public long extraMs() {
        RoundTrips trips = peers.roundTrips();
        return trips.majorityAnswers() ? Math.min(MAX_EXTRA_MS, trips.allowanceMs(ROUND_TRIPS_PER_WRITE)) : 0;
    }

    private CompletableFuture<EncodedOutcome> submitOnce(
            Identity sender, String authorization, Submission submission, Executor replyOn) {
        Member leader = machine.leader();
        if (leader == null) {
            return noLeader();
        }
        return leader.equals(self)
                ? leaderServices().proposer().submit(sender, submission).thenApplyAsync(EncodedOutcome::of, replyOn)
                : peers.call(
                                leader,
                                MessageType.SUBMIT,
                                withSender(sender, authorization, submission),
                                SUBMIT_TIMEOUT_MS + extraMs())
                        .thenApplyAsync(EncodedOutcome::decode, replyOn);
    }

    /** A voter's own change, for which the leader takes its word. */
    public CompletableFuture<Voters> change(VoterChange change) {
        return change(change, "");
    }

    /** @param authorization what the caller showed to this node */
    public CompletableFuture<Voters> change(VoterChange change, String authorization) {
        Member leader = machine.leader();
        if (leader == null) {
            return noLeader();
        }
        return leader.equals(self)
                ? changeHere(change)
                : peers.call(
                                leader,
                                MessageType.CHANGE_VOTERS,
                                opening(authorization, 0)
                                        .raw(Json.write(change))
                                        .toArray(),
                                VOTER_CHANGE_TIMEOUT_MS)
                        .thenApply(json -> Json.readReply(json, Voters.class));
    }

    /** This node asks the others first, since a leader of an earlier release would just hang up. */
    public CompletableFuture<Void> raiseLevel(FormatLevel level, String authorization) {
        Member leader = machine.leader();
        if (leader == null) {
            return noLeader();
        }
        byte[] message = opening(authorization, 0).number(level.number()).toArray();
        return leader.equals(self)
                ? raiseHere(level)
                : levels.requireOfAll(level)
                        .thenCompose(unused -> peers.call(leader, MessageType.RAISE_LEVEL, message, RAISE_TIMEOUT_MS))
                        .thenAccept(nothing -> {});
    }

    public CompletableFuture<byte[]> receiveRaise(Member node, byte[] bytes) {
        return CompletableFuture.completedFuture(new ByteReader(bytes))
                .thenApply(this::afterTag)
                .thenCompose(in -> requireAllowed(node, in.text(), Privilege.ADMIN)
                        .thenCompose(allowed -> raiseHere(FormatLevel.of(in.number()))))
                .thenApply(unused -> new byte[0]);
    }

    public CompletableFuture<byte[]> receiveSubmission(Member node, byte[] bytes) {
        return CompletableFuture.completedFuture(new ByteReader(bytes))
                .thenApply(this::afterTag)
                .thenCompose(in -> senderOf(node, in.text(), Identity.read(in))
                        .thenComposeAsync(sender -> proposeForwarded(sender, Submission.decode(in.rest())), worker))
                .thenApply(EncodedOutcome::encode);
    }

    public CompletableFuture<byte[]> receiveVoterChange(Member node, byte[] bytes) {
        return CompletableFuture.completedFuture(new ByteReader(bytes))
                .thenApply(this::afterTag)
                .thenCompose(in -> changeIfAllowed(node, in.text(), Json.read(in.rest(), VoterChange.class)))
                .thenApply(Json::write);
    }

    private CompletableFuture<Identity> senderOf(Member node, String authorization, Identity named) {
        ForwardedCallers callers = leaderServices().callers();
        return callers.believes(node)
                ? CompletableFuture.completedFuture(named)
                : callers.check(node, authorization)
                        .thenApply(caller -> caller.rightsIn(machine.catalog()).identity());
    }

    private CompletableFuture<Voters> changeIfAllowed(Member node, String authorization, VoterChange change) {
        Privilege needed = change.equals(VoterChange.NONE) ? Privilege.MONITOR : Privilege.ADMIN;
        return requireAllowed(node, authorization, needed).thenCompose(allowed -> changeHere(change));
    }

    private CompletableFuture<Void> requireAllowed(Member node, String authorization, Privilege needed) {
        ForwardedCallers callers = leaderServices().callers();
        if (callers.believes(node)) {
            return CompletableFuture.completedFuture(null);
        }
        return callers.check(node, authorization)
                .thenCompose(caller -> leaderServices().confirmedCatalog().get().thenApply(caller::rightsIn))
                .thenAccept(rights -> rights.require(needed, Scope.ALL));
    }

    private CompletableFuture<Void> raiseHere(FormatLevel level) {
        return levels.requireOfAll(level)
                .thenComposeAsync(unused -> leaderServices().proposer().raiseLevel(level), worker)
                .orTimeout(RAISE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
                .thenAccept(result -> {});
    }

    /** The node that forwarded the write has checked its grants, but may lag and not know of a revocation. */
    private CompletableFuture<EncodedOutcome> proposeForwarded(Identity sender, Submission submission) {
        if (machine.leadership() != null) {
            RequiredGrants.check(machine.catalog().access().rightsOf(sender), submission.request());
        }
        if (!machine.catalog().remembers(sender, submission.id())) {
            return propose(sender, submission);
        }
        // A read replica keeps no outcomes, so it forwards retries too. Like any voter, the leader answers them as
        // reads.
        return leaderServices()
                .confirmedCatalog()
                .get()
                .thenComposeAsync(
                        fresh -> fresh.remembers(sender, submission.id())
                                ? CompletableFuture.completedFuture(EncodedOutcome.ofRetry(fresh, sender, submission))
                                : propose(sender, submission),
                        worker);
    }

    private CompletableFuture<EncodedOutcome> propose(Identity sender, Submission submission) {
        return leaderServices().proposer().submit(sender, submission).thenApplyAsync(EncodedOutcome::of, worker);
    }

    private CompletableFuture<Voters> changeHere(VoterChange change) {
        Membership membership = leaderServices().membership();
        return membership
                .stepAsideFor(change, self)
                .thenCompose(handedOver -> handedOver
                        ? change(change)
                        : membership.change(change).thenApply(voters -> new Voters(self, voters, asOf(change))));
    }

    /** A listing follows a tick, so every earlier change of the voters lies before the entry that it names. */
    private long asOf(VoterChange change) {
        return change.equals(VoterChange.NONE) ? machine.appliedIndex() : 0;
    }

    /** Begins a message to the leader with the tag that this node's clients were checked against. A read replica adds its caller's credential. */
    private ByteWriter opening(String authorization, int bodyBytes) {
        return new ByteWriter(bodyBytes + 128)
                .text(Objects.toString(machine.tag(), CatalogTag.UNKNOWN))
                .text(leaderServices == null ? authorization : "");
    }

    /** A read replica may outlive its cluster, and find another one, or a restored copy, at its leader's address. */
    private ByteReader afterTag(ByteReader message) {
        String meant = message.text();
        CatalogTag own = machine.catalog().tag();
        if (!meant.equals(CatalogTag.UNKNOWN) && !meant.equals(own.toString())) {
            throw ErrorCode.UNAVAILABLE.exception("expected a leader of the catalog %s; found one of another", meant);
        }
        return message;
    }

    private byte[] withSender(Identity sender, String authorization, Submission submission) {
        return sender.write(opening(authorization, submission.bytes().length))
                .raw(submission.bytes())
                .toArray();
    }

    private LeaderServices leaderServices() {
        return requireNonNull(leaderServices, "a read replica never leads");
    }

    private static <T> CompletableFuture<T> noLeader() {
        return CompletableFuture.failedFuture(ErrorCode.UNAVAILABLE.exception("this node knows of no leader"));
    }
}
