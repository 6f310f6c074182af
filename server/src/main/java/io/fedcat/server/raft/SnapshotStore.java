package io.fedcat.server.raft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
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
    private final RaftOptions options;

    SnapshotStore(String path, RaftOptions options) {
        super(path, null, options);
        this.options = options;
    }

    static SnapshotMeta checkedMeta(SnapshotReader reader) throws IOException {
        SnapshotMeta meta = reader.load();
        if (meta == null
                || !(reader.getFileMeta(SnapshotFile.NAME) instanceof LocalFileMeta file)
                || !file.getChecksum().equals(checksum(meta))) {
            throw new IOException("Its description fails its checksum.");
        }
        return meta;
    }

    /** Only for snapshots that this node takes itself. The library makes its copies another way. */
    @Override
    public @Nullable SnapshotWriter create() {
        SnapshotWriter emptied = super.create();
        return emptied == null
                ? null
                : new LocalSnapshotWriter(emptied.getPath(), this, options) {
                    @Override
                    public boolean saveMeta(SnapshotMeta meta) {
                        addFile(
                                SnapshotFile.NAME,
                                LocalFileMeta.newBuilder()
                                        .setChecksum(checksum(meta))
                                        .build());
                        return super.saveMeta(meta);
                    }
                };
    }

    private static String checksum(SnapshotMeta meta) {
        CRC32C crc = new CRC32C();
        crc.update(meta.toByteArray());
        return Long.toString(crc.getValue());
    }
}
