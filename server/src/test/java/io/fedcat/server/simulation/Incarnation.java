package io.fedcat.server.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.audit.Auditor;
import io.fedcat.server.audit.Backlogs;
import io.fedcat.server.audit.Corroboration;
import io.fedcat.server.audit.Succession;
import io.fedcat.server.peer.MessageType;
import io.fedcat.server.peer.Network;
import io.fedcat.server.read.Confirmation;
import io.fedcat.server.read.ReadIndexProtocol;
import io.fedcat.server.read.ReplicaRound;
import io.fedcat.server.recovery.Recount;
import io.fedcat.server.recovery.Recovery;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.rejoin.Witness;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.storage.DiskState;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** One process of a node, from its start to its death. It wires the real parts together as the server does. */
final class Incarnation implements Network {
    /** A client's read, which must show all that had been shown when it began. */
    static final class Read {
        private final long shownBefore;
        private @Nullable Confirmation confirmation;
        private boolean served;

        private Read(long shownBefore) {
            this.shownBefore = shownBefore;
        }

        boolean isServed() {
            return served;
        }

        boolean neededNoLeader() {
            return confirmation != null && confirmation.leader() == null;
        }
    }

    final Member self;
    final Witness witness;
    final RejoinGate gate;
    final DiskState disk;
    final ReplicatedCatalog machine;
    final Recovery recovery;
    final Recount recount;
    final Raft raft;
    final Corroboration corroboration;

    /** Whether it applies entries otherwise than the others do. */
    boolean diverged;

    /** Whether a leader's question fails to make it apply at once. */
    boolean slow;

    private final Auditor auditor;

    private final ReadIndexProtocol readIndex;
    private final Wire wire;
    private final Ledger ledger;
    private final List<Read> reads = new ArrayList<>();
    private final List<Runnable> confirmedReplicaReads = new ArrayList<>();

    /** Only for its event loop, whose clock stands still until it is moved. */
    private final EmbeddedChannel loop = new EmbeddedChannel();

    Incarnation(NodeConfig config, List<Disk> disks, Wire wire, Ledger ledger) throws IOException {
        this.self = config.member();
        this.wire = wire;
        this.ledger = ledger;
        loop.freezeTime();
        witness = Witness.at(config.witnessFile(), config.member());
        gate = new RejoinGate(witness, Storage.generationsOn(disks));
        disk = new DiskState(disks.get(disks.size() - 1).founders(), gate);
        machine = new ReplicatedCatalog(config.member());
        recount = new Recount(self, this, disk);
        raft = new Raft(this, new Storage(disks, disk), wire, ledger);
        readIndex = new ReadIndexProtocol(self, this, gate, disk, machine);
        corroboration = new Corroboration(
                self, this, machine, new Succession(gate, disk, machine, readIndex), (leader, committed) -> {
                    raft.learnCommit(committed);
                    if (!slow) {
                        raft.apply();
                    }
                });
        auditor = new Auditor(self, this, machine, corroboration, new Backlogs(() -> 0), disk::voters, 0);
        recovery = new Recovery(config, this, gate, disk, readIndex);
        gate.start(disk.term(), disk.position(), disk.voters().isEmpty());
        recovery.start();
    }

    /** Lets the pause pass after which recovery sends its next round of queries. */
    void waitAWhile() {
        loop.advanceTimeBy(1, SECONDS);
        runLoop();
    }

    void runLoop() {
        loop.runPendingTasks();
    }

    Read read() {
        Read read = new Read(ledger.shown());
        if (gate.isCleared()) {
            readIndex.confirm(disk.voters()).thenAccept(confirmation -> {
                read.confirmation = confirmation;
                reads.add(read);
            });
        }
        return read;
    }

    /**
     * A read replica's round, in which it counts the quorum itself. This process only lends the replica its place on the wire,
     * and adds no answer. The replica may be wrong about who leads and who votes.
     */
    Read readAsReplica(Member leader, List<Member> followers) {
        Read read = new Read(ledger.shown());
        ReplicaRound round = new ReplicaRound(leader, 1 + followers.size());
        for (Member follower : followers) {
            call(follower, MessageType.CONFIRM, ReplicaRound.question(), 0)
                    .thenAccept(reply -> round.answered(follower, reply));
        }
        wire.ask(Wire.Kind.CONFIRM, this, leader, other -> Optional.ofNullable(other.readIndex.replyAsLeader()))
                .thenAccept(reply -> {
                    round.answered(leader, reply.encoded());
                    round.confirmed()
                            .thenRun(() -> confirmedReplicaReads.add(() -> {
                                ledger.served(reply.revealed().index(), read.shownBefore);
                                read.served = true;
                            }));
                });
        return read;
    }

    /** Does what the barrier does with each confirmed round. */
    void serveReads() {
        confirmedReplicaReads.forEach(Runnable::run);
        confirmedReplicaReads.clear();
        for (Read read : reads) {
            Confirmation confirmation = read.confirmation;
            if (confirmation == null || !confirmation.voters().contains(self.toString())) {
                continue;
            }
            ledger.declaredCommitted(confirmation.committed());
            raft.learnCommit(confirmation.committed());
            if (machine.appliedIndex() >= confirmation.revealed().index()) {
                ledger.served(confirmation.revealed().index(), read.shownBefore);
                read.served = true;
            }
        }
        reads.removeIf(Read::isServed);
    }

    @Override
    public CompletableFuture<byte[]> call(Member peer, MessageType verb, byte[] request, long timeoutMs) {
        return wire.ask(Wire.Kind.valueOf(verb.name()), this, peer, other -> other.answer(self, verb, request));
    }

    private Optional<byte[]> answer(Member asker, MessageType verb, byte[] request) {
        CompletableFuture<byte[]> answer = switch (verb) {
            case REPORT -> recovery.answer(asker, request);
            case AUDIT -> auditor.answer(asker, request);
            default -> readIndex.answer(asker, request);
        };
        return answer.isDone() && !answer.isCompletedExceptionally() ? Optional.of(answer.join()) : Optional.empty();
    }

    @Override
    public ScheduledExecutorService loop() {
        return loop.eventLoop();
    }
}
