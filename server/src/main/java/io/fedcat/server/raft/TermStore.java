package io.fedcat.server.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.TermFile;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The library's store for the term and the vote, reporting to {@link DiskState}. */
final class TermStore implements RaftMetaStorage {
    private static final Logger LOG = LoggerFactory.getLogger(TermStore.class);

    private final TermFile file;
    private final PeerId self;
    private final DiskState disk;
    private final RejoinGate gate;

    TermStore(TermFile file, PeerId self, DiskState disk, RejoinGate gate) {
        this.file = file;
        this.self = self;
        this.disk = disk;
        this.gate = gate;
    }

    @Override
    public boolean init(RaftMetaStorageOptions options) {
        disk.termStored(getTerm());
        return true;
    }

    @Override
    public long getTerm() {
        return file.term();
    }

    @Override
    public PeerId getVotedFor() {
        return file.vote().isEmpty() ? PeerId.emptyPeer() : PeerId.parsePeer(file.vote());
    }

    @Override
    public boolean setTerm(long term) {
        store(term, getVotedFor());
        return true;
    }

    @Override
    public boolean setVotedFor(PeerId candidate) {
        store(getTerm(), candidate);
        return true;
    }

    /**
     * A voter that believes itself alone needs no message to win, so its own vote is the only place where the gate can
     * stop it. The library abandons a candidacy whose vote is reported as not stored.
     */
    @Override
    public boolean setTermAndVotedFor(long term, PeerId candidate) {
        store(term, candidate);
        boolean allowed = !candidate.equals(self) || gate.passesVote(term, disk.position());
        if (!allowed) {
            LOG.info("Not standing in term {} while recovering", term);
        }
        return allowed;
    }

    @Override
    public void shutdown() {}

    /** The library would log some of these failures and carry on in a term that it has not stored. */
    private void store(long term, PeerId vote) {
        try {
            disk.health().timed(() -> file.write(term, vote.isEmpty() ? "" : vote.toString()));
        } catch (IOException e) {
            throw Halt.because("the term and vote cannot be written", e);
        }
        disk.termStored(term);
    }
}
