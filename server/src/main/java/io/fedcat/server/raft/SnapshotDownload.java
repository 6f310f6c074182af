package io.fedcat.server.raft;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import io.fedcat.server.raft.SnapshotSender.Failure;
import io.fedcat.server.runtime.Halt;
import io.fedcat.server.storage.DataDirectory;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.ByteArrayOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to copy the leader's snapshot. It replaces this node's own only once every file is synced and checked. A
 * failed attempt keeps its complete files for the next, and only a fault of this node's own disk stops the node.
 *
 * <p>The library's copier checks nothing, and overlooks a failed sync and a failed rename.
 */
final class SnapshotDownload extends SnapshotCopier {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);

    private static final ThreadFactory THREADS = new DefaultThreadFactory("fedcat-snapshot-download", true);

    private final SnapshotStore store;
    private final SnapshotSender sender;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private volatile @Nullable SnapshotReader copied;
    private @Nullable FutureTask<Path> storing;

    SnapshotDownload(SnapshotStore store, SnapshotSender sender) {
        this.store = store;
        this.sender = sender;
    }

    @Override
    public void start() {
        THREADS.newThread(this::run).start();
    }

    /** An attempt that has all its files goes on to its end, so that the library loads whatever has replaced the snapshot. */
    @Override
    public void cancel() {
        sender.cancel();
    }

    /** The library begins no other copy, and no snapshot of its own, before this has returned. */
    @Override
    public void join() {
        ended.join();
    }

    @Override
    public void close() {
        cancel();
        join();
    }

    @Override
    public @Nullable SnapshotReader getReader() {
        return copied;
    }

    private void run() {
        try {
            SnapshotDescription description = fetchDescription();
            gatherFiles(description);
            copied = install(description);
        } catch (Failure e) {
            LOG.warn("The snapshot of {} was not copied: {}", sender.name(), e.getMessage());
            // The library uses this text as a format, so it must hold no name or path.
            setError(e.code, "the snapshot was not copied");
        } catch (Throwable e) {
            throw Halt.because("the copy of a snapshot cannot be stored in " + store.unfinished(), e);
        }
        ended.complete(null);
    }

    private SnapshotDescription fetchDescription() throws Failure {
        try {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            sender.fetch(Snapshot.JRAFT_SNAPSHOT_META_FILE, bytes);
            return SnapshotDescription.parse(bytes.toByteArray());
        } catch (IOException e) {
            throw new Failure(SnapshotSender.DAMAGED, "its description is damaged");
        }
    }

    private void gatherFiles(SnapshotDescription description) throws Failure, IOException {
        Path directory = Files.createDirectories(store.unfinished());
        try (DirectoryStream<Path> leftovers = Files.newDirectoryStream(directory)) {
            for (Path leftover : leftovers) {
                sender.requireNotCancelled();
                if (!description.matches(leftover.getFileName().toString(), leftover)) {
                    Files.delete(leftover);
                }
            }
        }
        try (SnapshotReader own = store.openIfSound()) {
            for (String name : description.files().keySet()) {
                sender.requireNotCancelled();
                Path file = directory.resolve(name);
                if (Files.exists(file)) {
                    continue;
                }
                if (own != null && description.matches(name, Path.of(own.getPath(), name))) {
                    Files.createLink(file, Path.of(own.getPath(), name));
                } else {
                    download(description, name, file);
                }
            }
        } finally {
            awaitStored();
        }
        DataDirectory.sync(directory);
    }

    /** Each file is synced and checked while the next is fetched. */
    private void download(SnapshotDescription description, String name, Path file) throws Failure, IOException {
        Path part = file.resolveSibling(name + ".part");
        FileOutputStream out = new FileOutputStream(part.toFile());
        try {
            sender.fetch(name, out);
            awaitStored();
        } catch (Failure | IOException e) {
            out.close();
            throw e;
        }
        storing = new FutureTask<>(() -> store(description, name, out, part, file));
        THREADS.newThread(storing).start();
    }

    private static Path store(
            SnapshotDescription description, String name, FileOutputStream written, Path part, Path file)
            throws Failure, IOException {
        try (written) {
            // Linux reports a failed write only once, so it must be this sync that is heeded.
            written.getFD().sync();
        }
        if (!description.readsAsListed(name, part)) {
            throw new Failure(SnapshotSender.DAMAGED, "its file " + name + " fails its checksum");
        }
        return Files.move(part, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private void awaitStored() throws Failure, IOException {
        FutureTask<Path> last = storing;
        storing = null;
        try {
            if (last != null) {
                last.get();
            }
        } catch (ExecutionException | InterruptedException e) {
            if (e.getCause() instanceof Failure failure) {
                throw failure;
            }
            throw new IOException("One of its files cannot be stored.", e);
        }
    }

    private SnapshotReader install(SnapshotDescription description) throws IOException {
        SnapshotWriter writer = store.create(false);
        if (writer == null) {
            throw new IOException("Its directory cannot be opened.");
        }
        description
                .files()
                .forEach((name, checksum) -> SnapshotStore.addFile(writer, name, Integer.parseInt(checksum)));
        writer.saveMeta(description.meta());
        writer.close();
        // The library would cut the log by the offered index, whichever snapshot it was given to load.
        SnapshotReader newest = store.open();
        if (newest == null || SnapshotDescription.read(newest).index() != description.index()) {
            throw new IOException("It has not become the newest snapshot.");
        }
        return newest;
    }
}
