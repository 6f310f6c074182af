package io.fedcat.server.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.LocalRaftMetaStorage;
import io.fedcat.server.Halt;
import io.fedcat.server.disk.DiskState;
import io.fedcat.server.gate.Gate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The library's store for the term and the vote, reporting to {@link DiskState}. */
final class TermStore extends LocalRaftMetaStorage {
    private static final Logger LOG = LoggerFactory.getLogger(TermStore.class);

    private final PeerId self;
    private final DiskState disk;
    private final Gate gate;

    TermStore(String path, RaftOptions options, PeerId self, DiskState disk, Gate gate) {
        super(path, options);
        this.self = self;
        this.disk = disk;
        this.gate = gate;
    }

    @Override
    public boolean init(RaftMetaStorageOptions options) {
        return stored(super.init(options));
    }

    @Override
    public boolean setTerm(long term) {
        return stored(super.setTerm(term));
    }

    @Override
    public boolean setVotedFor(PeerId candidate) {
        return stored(super.setVotedFor(candidate));
    }

    /**
     * A voter that believes itself alone needs no message to win, so its own vote is the only place where the gate can
     * stop it. The library abandons a candidacy whose vote is reported as not stored.
     */
    @Override
    public boolean setTermAndVotedFor(long term, PeerId candidate) {
        stored(super.setTermAndVotedFor(term, candidate));
        boolean allowed = !candidate.equals(self) || gate.passesVote(term, disk.position());
        if (!allowed) {
            LOG.info(
                    "Not standing in term {} while recovering. The library logs that as a failure to persist, which it is not.",
                    term);
        }
        return allowed;
    }

    /** The library logs some of these failures and carries on in a term that it has not stored. */
    private boolean stored(boolean succeeded) {
        if (!succeeded) {
            throw Halt.because("the term and vote cannot be read or written", null);
        }
        disk.termStored(getTerm());
        return true;
    }
}
