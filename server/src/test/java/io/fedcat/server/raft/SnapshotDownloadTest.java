package io.fedcat.server.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotDownloadTest {
    /** The library's copier does this when it resumes, with the files that the leader's snapshot no longer has. */
    @Test
    void filesCanBeRemovedWhileTheyAreListed(@TempDir Path directory) {
        RaftOptions options = new RaftOptions();
        SnapshotStore store = new SnapshotStore(directory.toString(), options);
        SnapshotWriter writer =
                requireNonNull(new SnapshotDownload(store, directory.toString(), options).create(false));
        for (int i = 0; i < 3; i++) {
            SnapshotStore.addFile(writer, "history-" + i, i);
        }

        writer.listFiles().forEach(writer::removeFile);

        assertThat(writer.listFiles()).isEmpty();
    }
}
