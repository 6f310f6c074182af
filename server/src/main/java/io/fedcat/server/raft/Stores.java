package io.fedcat.server.raft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import io.fedcat.model.cluster.Member;
import io.fedcat.server.disk.DiskState;
import io.fedcat.server.gate.Gate;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.rocksdb.NativeLibraryLoader;

/** Gives the library stores that report to {@link DiskState}. */
final class Stores extends DefaultJRaftServiceFactory {
    private final Member self;
    private final DiskState disk;
    private final Gate gate;

    Stores(Member self, DiskState disk, Gate gate) {
        this.self = self;
        this.disk = disk;
        this.gate = gate;
    }

    @Override
    public LogStorage createLogStorage(String path, RaftOptions options) {
        try {
            // Left to itself, RocksDB unpacks a new copy into the temporary directory at each start, which a kill
            // leaks.
            NativeLibraryLoader.getInstance().loadLibrary(path);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new LogStore(path, options, disk);
    }

    @Override
    public RaftMetaStorage createRaftMetaStorage(String path, RaftOptions options) {
        return new TermStore(path, options, PeerIds.of(self), disk, gate);
    }
}
