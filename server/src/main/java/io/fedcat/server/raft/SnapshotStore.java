package io.fedcat.server.raft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The library's store of snapshots, with a checksum of each one's place in the log and its voters. The library has none,
 * and a node would believe whatever a flipped bit made of them. The checksum travels with a snapshot that is copied.
 */
final class SnapshotStore extends LocalSnapshotStorage {
    private final String path;
    private final RaftOptions options;

    /** The download that began last, unless this node has begun a snapshot of its own since. */
    private volatile @Nullable SnapshotDownload download;

    /** Whether this process has emptied the directory of the unfinished snapshot. What a crash left there is not trusted. */
    private boolean emptiedOnce;

    SnapshotStore(String path, RaftOptions options) {
        super(path, null, options);
        this.path = path;
        this.options = options;
    }

    static SnapshotMeta checkedMeta(SnapshotReader reader) throws IOException {
        SnapshotMeta meta = reader.load();
        if (meta == null
                || !(reader.getFileMeta(SnapshotFile.NAME) instanceof LocalFileMeta file)
                || !file.getChecksum().equals(Long.toString(checksum(meta)))) {
            throw new IOException("Its description fails its checksum.");
        }
        return meta;
    }

    /** Lists a file in a snapshot. A follower whose own snapshot has a file of that name and checksum does not copy it. */
    static void addFile(SnapshotWriter writer, String name, long checksum) {
        writer.addFile(
                name,
                LocalFileMeta.newBuilder().setChecksum(Long.toString(checksum)).build());
    }

    @Override
    public @Nullable SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions copierOptions) {
        SnapshotDownload next = new SnapshotDownload(this, path, options);
        if (!next.copier().init(uri, copierOptions)) {
            return null;
        }
        download = next;
        next.copier().start();
        return next.copier();
    }

    /** The directory of the unfinished snapshot, with the files of earlier downloads. Null if it cannot be prepared. */
    synchronized @Nullable String directoryFor(SnapshotDownload asker, boolean fromEmpty) {
        boolean empty = isWrittenBy(asker) && (fromEmpty || !emptiedOnce);
        emptiedOnce |= empty;
        SnapshotWriter prepared = super.create(empty);
        return prepared == null ? null : prepared.getPath();
    }

    boolean isWrittenBy(SnapshotDownload asker) {
        return asker.equals(download);
    }

    /** Only for snapshots that this node takes itself. */
    @Override
    public synchronized @Nullable SnapshotWriter create() {
        download = null;
        SnapshotWriter emptied = super.create();
        return emptied == null
                ? null
                : new LocalSnapshotWriter(emptied.getPath(), this, options) {
                    @Override
                    public boolean saveMeta(SnapshotMeta meta) {
                        SnapshotStore.addFile(this, SnapshotFile.NAME, checksum(meta));
                        return super.saveMeta(meta);
                    }
                };
    }

    private static long checksum(SnapshotMeta meta) {
        CRC32C crc = new CRC32C();
        crc.update(meta.toByteArray());
        return crc.getValue();
    }
}
