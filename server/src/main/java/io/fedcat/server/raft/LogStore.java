package io.fedcat.server.raft;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import io.fedcat.server.disk.DiskState;
import io.fedcat.server.disk.Position;
import java.util.List;
import java.util.stream.Stream;

/** The library's log store, reporting to {@link DiskState}. */
final class LogStore extends RocksDBLogStorage {
    private final DiskState disk;

    LogStore(String path, RaftOptions options, DiskState disk) {
        super(path, options);
        this.disk = disk;
    }

    @Override
    public boolean init(LogStorageOptions options) {
        if (!super.init(options)) {
            return false;
        }
        ConfigurationEntry entry = options.getConfigurationManager().getLastConfiguration();
        while (!entry.isEmpty()) {
            disk.configurationStored(entry.getId().getIndex(), PeerIds.members(entry.listPeers().stream()));
            entry = options.getConfigurationManager().get(entry.getId().getIndex() - 1);
        }
        disk.logBeginsAt(getFirstLogIndex());
        disk.logEndsAt(positionOf(getLastLogIndex()));
        return true;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        int count = super.appendEntries(entries);
        for (LogEntry entry : entries.subList(0, count)) {
            if (entry.getPeers() != null) {
                Stream<PeerId> old = entry.getOldPeers() == null ? Stream.of() : entry.getOldPeers().stream();
                disk.configurationStored(
                        entry.getId().getIndex(), PeerIds.members(Stream.concat(entry.getPeers().stream(), old)));
            }
        }
        if (count > 0) {
            LogId last = entries.get(count - 1).getId();
            disk.logEndsAt(new Position(last.getTerm(), last.getIndex()));
        }
        return count;
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        disk.logBeginsAt(firstIndexKept);
        return super.truncatePrefix(firstIndexKept);
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        // Reported first, or a crash in between would look like a disk that has lost what it acknowledged.
        disk.logEndsAt(positionOf(lastIndexKept));
        return super.truncateSuffix(lastIndexKept);
    }

    /** The library's own reset leaves a made-up entry of term 0 behind, which a restart takes for the end of the log. */
    @Override
    public boolean reset(long nextIndex) {
        return truncateSuffix(0) && truncatePrefix(nextIndex);
    }

    private Position positionOf(long index) {
        LogEntry entry = getEntry(index);
        return entry == null ? Position.NONE : new Position(entry.getId().getTerm(), index);
    }
}
