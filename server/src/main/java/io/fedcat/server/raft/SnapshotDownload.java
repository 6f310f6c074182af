package io.fedcat.server.raft;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotWriter;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to copy the leader's snapshot, which has many files. It stands between the library's copier and the {@link
 * SnapshotStore}, and corrects what the copier does after a file has failed.
 *
 * <p>Left alone, the copier goes on to try every remaining file for two seconds, lists those files as complete, and then
 * deletes all that it has copied. Here a failed attempt ends at once, and keeps its complete files for the next attempt.
 */
final class SnapshotDownload extends LocalSnapshotStorage {
    private final LocalSnapshotCopier copier = new Copier();
    private final SnapshotStore store;
    private final RaftOptions options;

    SnapshotDownload(SnapshotStore store, String path, RaftOptions options) {
        super(path, null, options);
        this.store = store;
        this.options = options;
        copier.setStorage(this);
    }

    LocalSnapshotCopier copier() {
        return copier;
    }

    @Override
    public SnapshotReader open() {
        return store.open();
    }

    @Override
    public @Nullable SnapshotWriter create(boolean fromEmpty) {
        String directory = store.directoryFor(this, fromEmpty);
        Writer writer = directory == null ? null : new Writer(directory);
        return writer != null && writer.init(null) ? writer : null;
    }

    /** If the copier's thread throws, the library would regard the download as under way for ever, and refuse every later one. */
    private static final class Copier extends LocalSnapshotCopier {
        @Override
        public void join() throws InterruptedException {
            try {
                super.join();
            } catch (IllegalStateException e) {
                setError(RaftError.EINTERNAL, "the copy failed: %s", e.getCause());
            }
        }
    }

    /** The library does not wait for a cancelled attempt, so this writer leaves the directory alone once another has it. */
    private final class Writer extends LocalSnapshotWriter {
        Writer(String directory) {
            super(directory, store, options);
        }

        /** The copier removes files while it iterates over this set. */
        @Override
        public Set<String> listFiles() {
            return Set.copyOf(super.listFiles());
        }

        /** The copier skips a file that the writer has. */
        @Override
        public Message getFileMeta(String name) {
            return copier.isOk() ? super.getFileMeta(name) : LocalFileMeta.getDefaultInstance();
        }

        /** Reporting false would be taken for a failed disk. */
        @Override
        public boolean addFile(String name, Message meta) {
            return !copier.isOk() || super.addFile(name, meta);
        }

        @Override
        public boolean sync() throws IOException {
            synchronized (store) {
                return !store.isWrittenBy(SnapshotDownload.this) || super.sync();
            }
        }

        @Override
        public void close(boolean unusedKeepDataOnError) throws IOException {
            synchronized (store) {
                if (store.isWrittenBy(SnapshotDownload.this)) {
                    super.close(true);
                }
            }
        }
    }
}
