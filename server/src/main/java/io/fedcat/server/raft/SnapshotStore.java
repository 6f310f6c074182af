package io.fedcat.server.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The library's store of snapshots, with a checked {@link SnapshotDescription} and our own {@link SnapshotDownload}. */
final class SnapshotStore extends LocalSnapshotStorage {
    private final RaftOptions options;
    private final Path unfinished;

    SnapshotStore(Path directory) {
        this(directory, syncingDescriptions());
    }

    private SnapshotStore(Path directory, RaftOptions options) {
        super(directory.toString(), null, options);
        this.options = options;
        this.unfinished = directory.resolve("temp");
    }

    /** Lists a file in a snapshot, with the checksum that it ends with. */
    static void addFile(SnapshotWriter writer, String name, int checksum) {
        writer.addFile(
                name,
                LocalFileMeta.newBuilder()
                        .setChecksum(Integer.toString(checksum))
                        .build());
    }

    /** Where the next snapshot is put together. The library empties it at each start, and for each snapshot of this node's own. */
    Path unfinished() {
        return unfinished;
    }

    /** Null if there is none, or if its description is damaged, which is no reason to refuse its replacement. */
    @Nullable
    SnapshotReader openIfSound() throws IOException {
        SnapshotReader newest;
        try {
            newest = open();
        } catch (RuntimeException damaged) {
            return null;
        }
        try {
            if (newest != null) {
                SnapshotDescription.read(newest);
            }
            return newest;
        } catch (IOException damaged) {
            requireNonNull(newest).close();
            return null;
        }
    }

    /** Replaces the description of a finished snapshot. */
    void describeAnew(Snapshot snapshot, SnapshotDescription description) throws IOException {
        LocalSnapshotMetaTable table = new LocalSnapshotMetaTable(options);
        table.setMeta(description.meta());
        description
                .files()
                .forEach((name, checksum) -> table.addFile(
                        name,
                        name.equals(SnapshotFile.NAME)
                                ? description.catalogEntry()
                                : LocalFileMeta.newBuilder()
                                        .setChecksum(checksum)
                                        .build()));
        if (!table.saveToFile(
                Path.of(snapshot.getPath(), Snapshot.JRAFT_SNAPSHOT_META_FILE).toString())) {
            throw new IOException("Its description cannot be saved.");
        }
    }

    @Override
    public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions copierOptions) {
        SnapshotCopier download =
                new SnapshotDownload(this, new SnapshotSender(uri, copierOptions.getRaftClientService()));
        download.start();
        return download;
    }

    /** Its files must be listed before its place in the log is saved. */
    @Override
    public @Nullable SnapshotWriter create(boolean fromEmpty) {
        SnapshotWriter prepared = super.create(fromEmpty);
        return prepared == null
                ? null
                : new LocalSnapshotWriter(prepared.getPath(), this, options) {
                    @Override
                    public boolean saveMeta(SnapshotMeta meta) {
                        LocalFileMeta entry = SnapshotDescription.of(meta, this).catalogEntry();
                        removeFile(SnapshotFile.NAME);
                        return addFile(SnapshotFile.NAME, entry) && super.saveMeta(meta);
                    }
                };
    }

    /** By default the library does not sync a description. */
    private static RaftOptions syncingDescriptions() {
        RaftOptions options = new RaftOptions();
        options.setSyncMeta(true);
        return options;
    }
}
