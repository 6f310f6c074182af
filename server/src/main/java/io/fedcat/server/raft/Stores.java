package io.fedcat.server.raft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import io.fedcat.model.cluster.Member;
import io.fedcat.server.rejoin.RejoinGate;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.SegmentLog;
import io.fedcat.server.storage.ShortLogException;
import io.fedcat.server.storage.TermFile;
import java.io.IOException;
import java.nio.file.Path;

/** Gives the library stores that report to {@link DiskState}. */
final class Stores extends DefaultJRaftServiceFactory {
    static final int SEGMENT_BYTES = 32 << 20;

    private final Member self;
    private final DiskState disk;
    private final RejoinGate gate;
    private final SnapshotStore snapshots;
    private final ReadAhead readAhead;

    Stores(Member self, DiskState disk, RejoinGate gate, SnapshotStore snapshots, ReadAhead readAhead) {
        this.readAhead = readAhead;
        this.self = self;
        this.disk = disk;
        this.gate = gate;
        this.snapshots = snapshots;
    }

    @Override
    public LogStorage createLogStorage(String path, RaftOptions options) {
        try {
            SegmentLog log = new SegmentLog(Path.of(path), SEGMENT_BYTES);
            readAhead.readFrom(log);
            return new LogStore(log, disk);
        } catch (ShortLogException e) {
            throw Halt.because(String.valueOf(e.getMessage()), e::remedy, null);
        } catch (IOException e) {
            throw Halt.because("the log cannot be opened", e);
        }
    }

    @Override
    public SnapshotStorage createSnapshotStorage(NodeOptions options) {
        return snapshots;
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String path, RaftOptions options) {
        try {
            return new TermStore(new TermFile(Path.of(path)), PeerIds.of(self), disk, gate);
        } catch (IOException e) {
            throw Halt.because("the term and vote cannot be read", e);
        }
    }
}
