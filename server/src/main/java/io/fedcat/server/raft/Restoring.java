package io.fedcat.server.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fedcat.catalog.Backup;
import io.fedcat.catalog.Catalog;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.state.Applied;
import io.fedcat.server.storage.DataDirectory;
import io.fedcat.server.storage.SegmentLog;
import io.fedcat.server.storage.TermFile;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Founds a voter of a new cluster with a catalog from a backup. */
public final class Restoring {
    /** No leader has this term. Otherwise a later restore's snapshot would pass for a longer log than the leader's. */
    private static final long TERM = 1;

    private Restoring() {}

    /**
     * The catalog becomes a snapshot, whose place in the log is its version. No two restores share that, so the founders
     * need not agree: the gate lets only the one that was restored last lead, and the others copy its snapshot.
     *
     * @return the version at which the catalog begins
     */
    public static long found(NodeConfig config, Path backupFile, RestoreChoices choices) throws IOException {
        Backup backup;
        try (InputStream in = new BufferedInputStream(Files.newInputStream(backupFile))) {
            backup = Backup.read(in);
        }
        if (config.cluster().equals(backup.label().cluster())) {
            throw new IOException(
                    "Expected a new cluster id; found %s, which was backed up. Its nodes must never meet these."
                            .formatted(config.cluster()));
        }
        Catalog catalog;
        try {
            catalog = choices.applyTo(backup).restore(choices.nowMs());
        } catch (IllegalArgumentException e) {
            throw new IOException(e.getMessage(), e);
        }
        DataDirectory.found(config, catalog.level(), directory -> {
            writeSnapshot(catalog, config, directory.resolve(RaftNode.SNAPSHOTS));
            beginLogAt(catalog.version() + 1, directory.resolve(RaftNode.LOG));
            new TermFile(Files.createDirectories(directory.resolve(RaftNode.TERM))).write(TERM, "");
        });
        return catalog.version();
    }

    /** The library passes over a snapshot that it cannot read. Only a log that needs one makes it stop. */
    private static void beginLogAt(long index, Path directory) throws IOException {
        try (SegmentLog log = new SegmentLog(Files.createDirectories(directory), Stores.SEGMENT_BYTES)) {
            log.restartAt(index);
        }
    }

    private static void writeSnapshot(Catalog catalog, NodeConfig config, Path directory) throws IOException {
        SnapshotStorage snapshots = new SnapshotStore(directory);
        SnapshotWriter writer = snapshots.init(null) ? snapshots.create() : null;
        if (writer == null) {
            throw new IOException("Cannot write to " + directory);
        }
        SnapshotFile.write(Applied.NOTHING.hash(), catalog, writer);
        writer.saveMeta(SnapshotMeta.newBuilder()
                .setLastIncludedTerm(TERM)
                .setLastIncludedIndex(catalog.version())
                .addAllPeers(DataDirectory.foundersOf(config).stream()
                        .map(founder -> PeerIds.of(founder).toString())
                        .toList())
                .build());
        writer.close();
    }
}
