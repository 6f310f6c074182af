package io.fedcat.server.simulation;

import static java.util.Objects.requireNonNull;

import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.rejoin.RejoinGate;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A member: its disk and every backup of it, its witness on each host, and the process that may be running. */
final class Node {
    final Member member;

    private final NodeConfig config;
    private final Wire wire;
    private final Ledger ledger;
    private final List<Disk> disks = new ArrayList<>();
    private @Nullable Incarnation running;
    private boolean wentBack;
    private boolean corroborates;
    private int host;

    /** The contents of the witnesses that it has left on other hosts. */
    private final Map<Integer, byte[]> leftBehind = new HashMap<>();

    /** How many states its disk had been in when it left each host. */
    private final Map<Integer, Integer> disksWhenLeft = new HashMap<>();

    Node(NodeConfig config, Disk first, Wire wire, Ledger ledger) {
        this.member = config.member();
        this.config = config;
        this.wire = wire;
        this.ledger = ledger;
        disks.add(first);
        powerOff();
    }

    @Nullable
    Incarnation running() {
        return running;
    }

    void corroborate() {
        corroborates = true;
        if (running != null) {
            running.corroboration.start();
        }
    }

    boolean isUp() {
        return running != null;
    }

    Incarnation process() {
        return requireNonNull(running);
    }

    Raft raft() {
        return process().raft;
    }

    RejoinGate gate() {
        return process().gate;
    }

    boolean leads() {
        return isUp() && raft().leads();
    }

    Disk disk() {
        return disks.get(disks.size() - 1);
    }

    /** Every state that its disk has been in, the oldest first. */
    List<Disk> backups() {
        return List.copyOf(disks);
    }

    /** Whether its disk has gone back since it was last cleared. At most a minority may be in that state. */
    boolean hasBadDisk() {
        return wentBack && !(isUp() && gate().isCleared());
    }

    /** Ends the process. What it had not synced is lost, and the witness stays. */
    Node kill() {
        wentBack = hasBadDisk();
        if (running != null) {
            running.witness.close();
        }
        running = null;
        return this;
    }

    Node powerOff() {
        kill();
        try {
            Files.deleteIfExists(config.witnessFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return this;
    }

    /** Reschedules it, with its disk. It begins on host 0. */
    Node moveTo(int newHost) {
        kill();
        try {
            if (Files.exists(config.witnessFile())) {
                leftBehind.put(host, Files.readAllBytes(config.witnessFile()));
            }
            disksWhenLeft.put(host, disks.size());
            byte[] found = leftBehind.remove(newHost);
            Files.write(config.witnessFile(), found == null ? new byte[0] : found);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        host = newHost;
        return this;
    }

    /** The disk with which it last left its present host. The witness there cannot tell that this disk is old. */
    Disk diskWhenItLeft() {
        return disks.get(disksWhenLeft.getOrDefault(host, disks.size()) - 1);
    }

    /** Has its next truncation of the log be its last act, as if it were killed before the append that follows. */
    void killAfterTruncating() {
        raft().killAfterTruncating(this::kill);
    }

    void cancelKillAfterTruncating() {
        raft().killAfterTruncating(null);
    }

    Node restore(Disk backup) {
        kill();
        disks.add(backup);
        wentBack = true;
        return this;
    }

    /** Puts back the disk that it had before it first ran. */
    Node restoreOldest() {
        return restore(disks.get(0));
    }

    /** What the operator must do to a voter that was removed. */
    void erase() {
        powerOff();
        disks.clear();
        disksWhenLeft.clear();
        disks.add(Disk.EMPTY);
        wentBack = false;
    }

    void start() {
        kill();
        try {
            running = new Incarnation(config, disks, wire, ledger);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (corroborates) {
            corroborate();
        }
    }

    String describe() {
        return running == null
                ? this + " is down"
                : "%s %s in term %d, at %s, with the voters %s, waiting for %s"
                        .formatted(
                                this,
                                leads() ? "leads" : "follows",
                                disk().term(),
                                disk().log().end(),
                                running.disk.voters().stream().map(Member::name).toList(),
                                running.recovery.waitingFor());
    }

    @Override
    public String toString() {
        return member.name();
    }
}
