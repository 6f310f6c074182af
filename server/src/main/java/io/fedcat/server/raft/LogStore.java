package io.fedcat.server.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.storage.DiskHealth;
import io.fedcat.server.storage.DiskState;
import io.fedcat.server.storage.Position;
import io.fedcat.server.storage.SegmentLog;
import io.fedcat.server.storage.VoterSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The library's log, kept in a {@link SegmentLog} and reported to {@link DiskState}. Any failure stops the node. */
final class LogStore implements LogStorage {
    private static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

    /** The library's header, and then the first field, which is the entry's type. */
    private static final byte[] HEAD_OF_DATA = Arrays.copyOf(
            CODEC.encoder().encode(new LogEntry(EntryType.ENTRY_TYPE_DATA)), LogEntryV2CodecFactory.HEADER_SIZE + 2);

    private final SegmentLog log;
    private final DiskState disk;

    LogStore(SegmentLog log, DiskState disk) {
        this.log = log;
        this.disk = disk;
    }

    @Override
    public boolean init(LogStorageOptions options) {
        for (long index = log.firstIndex(); index < log.nextIndex(); index++) {
            if (isLargeData(index)) {
                continue;
            }
            LogEntry entry = requireNonNull(getEntry(index));
            if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
                options.getConfigurationManager().add(configurationOf(entry));
                reportConfiguration(entry);
            }
        }
        disk.logBeginsAt(log.firstIndex());
        disk.logEndsAt(positionOf(getLastLogIndex()));
        return true;
    }

    @Override
    public long getFirstLogIndex() {
        return log.firstIndex();
    }

    @Override
    public long getLastLogIndex() {
        return log.nextIndex() - 1;
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
        try {
            byte[] record = log.read(index);
            return record == null ? null : CODEC.decoder().decode(record);
        } catch (IOException e) {
            throw Halt.because("the log cannot be read", e);
        }
    }

    @Override
    @SuppressWarnings("deprecation") // The library no longer calls it, but its interface still demands it.
    public long getTerm(long index) {
        return positionOf(index).term();
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
        return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
        long first = entries.get(0).getId().getIndex();
        if (first != log.nextIndex()) {
            throw Halt.because("entry " + first + " was appended where " + log.nextIndex() + " belongs", null);
        }
        write(() -> log.append(entries.stream().map(CODEC.encoder()::encode).toList()));
        entries.stream()
                .filter(entry -> entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION)
                .forEach(this::reportConfiguration);
        if (disk.voters().size() == 1) {
            // Where there are other voters, the gate deals with a loss that goes unnoticed here, as with any old disk.
            write(log::syncEnd);
        }
        LogId last = entries.get(entries.size() - 1).getId();
        disk.logEndsAt(new Position(last.getTerm(), last.getIndex()));
        return entries.size();
    }

    @Override
    public boolean truncatePrefix(long firstIndexKept) {
        disk.logBeginsAt(firstIndexKept);
        // One more entry stays if there is one, so that a truncation of all the rest still finds where the log ends.
        return write(() -> log.dropBefore(firstIndexKept > log.nextIndex() ? firstIndexKept : firstIndexKept - 1));
    }

    @Override
    public boolean truncateSuffix(long lastIndexKept) {
        // Reported first, or a crash in between would look like a disk that has lost what it acknowledged.
        disk.logEndsAt(positionOf(lastIndexKept));
        return write(() -> log.dropFrom(lastIndexKept + 1));
    }

    @Override
    public boolean reset(long nextIndex) {
        disk.logEndsAt(Position.NONE);
        disk.logBeginsAt(nextIndex);
        return write(() -> log.restartAt(nextIndex));
    }

    @Override
    public void shutdown() {
        write(log::close);
    }

    private boolean isLargeData(long index) {
        try {
            return Arrays.equals(log.headIfLarge(index, HEAD_OF_DATA.length), HEAD_OF_DATA);
        } catch (IOException e) {
            throw Halt.because("the log cannot be read", e);
        }
    }

    private boolean write(DiskHealth.SyncedWrite write) {
        try {
            disk.health().timed(write);
            return true;
        } catch (IOException e) {
            throw Halt.because("the log cannot be written", e);
        }
    }

    private Position positionOf(long index) {
        LogEntry entry = getEntry(index);
        return entry == null ? Position.NONE : new Position(entry.getId().getTerm(), index);
    }

    private void reportConfiguration(LogEntry entry) {
        ConfigurationEntry configuration = configurationOf(entry);
        disk.configurationStored(
                entry.getId().getIndex(),
                new VoterSet(
                        PeerIds.members(configuration.getConf().getPeers().stream()),
                        PeerIds.members(configuration.getOldConf().getPeers().stream())));
    }

    private static ConfigurationEntry configurationOf(LogEntry entry) {
        Configuration old = entry.getOldPeers() == null
                ? new Configuration()
                : new Configuration(entry.getOldPeers(), entry.getOldLearners());
        return new ConfigurationEntry(entry.getId(), new Configuration(entry.getPeers(), entry.getLearners()), old);
    }
}
