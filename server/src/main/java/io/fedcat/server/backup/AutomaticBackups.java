package io.fedcat.server.backup;

import io.fedcat.catalog.Backup;
import io.fedcat.catalog.Catalog;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.request.RecordBackup;
import io.fedcat.server.storage.DataDirectory;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a voter back the catalog up, on a thread for which nothing waits. Each voter goes by the newest file that it sees. So voters
 * that share a directory share the work, and one with a directory of its own keeps that up to date.
 */
public final class AutomaticBackups {
    private static final Logger LOG = LoggerFactory.getLogger(AutomaticBackups.class);

    private static final long SHORTEST_INTERVAL_MS = 1000;

    /** So backups take a twentieth of one core, however large the catalog is. */
    private static final long INTERVAL_IN_BACKUPS = 20;

    private static final long LOOK_EVERY_MS = 100;
    private static final long RETRY_AFTER_MS = 1000;

    /** What it needs of its voter. Its calls may block, and fail while the voter does not serve. */
    public interface Voter {
        /** What has been applied, which no majority may have confirmed yet. */
        Catalog applied();

        /** A catalog that a majority has confirmed, with every commit saved before the call. */
        Catalog confirmed();

        default List<String> voterUrls() {
            return List.of();
        }

        /** Returns once the request is saved. */
        void save(RecordBackup request);

        /** From 0 up to 1, different on each voter, and highest on the leader. */
        double reluctance();
    }

    private final BackupDirectory directory;
    private final String cluster;
    private final String name;
    private final Voter voter;

    /** A file on the voter's own disk. It names the directory in which the voter has seen backups of its cluster, and is empty if the voter has lost its disk and seen none since. */
    private final Path usedNote;

    private Backup.@Nullable Contents lastSeen;
    private long changedAtMs;
    private long lookAtMs;
    private long tookMs;
    private volatile boolean failing;
    private volatile boolean wentBack;
    private volatile boolean pausedByDoubt;

    public AutomaticBackups(BackupDirectory directory, String cluster, String name, Voter voter, Path dataDirectory) {
        this.usedNote = usedNoteIn(dataDirectory);
        this.directory = directory;
        this.cluster = cluster;
        this.name = name;
        this.voter = voter;
    }

    /** Called before a voter with an empty disk stores anything else, since it no longer knows whether it has used its directory. */
    public static void noteEmptyDisk(Path dataDirectory) throws IOException {
        DataDirectory.sync(Files.writeString(usedNoteIn(dataDirectory), ""));
        DataDirectory.sync(dataDirectory);
    }

    private static Path usedNoteIn(Path dataDirectory) {
        return dataDirectory.resolve("backup-dir");
    }

    public void start() {
        ScheduledExecutorService thread =
                Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("fedcat-backups", true));
        var unused = thread.scheduleWithFixedDelay(this::look, 0, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    /** Whether the directory failed when it was last used, has backups of forgotten commits, or must be confirmed for collection to go on. */
    public boolean isFailing() {
        return failing || wentBack || pausedByDoubt;
    }

    /** Takes a backup if one is due. */
    void look() {
        Catalog catalog = voter.applied();
        long nowMs = catalog.clock().clockMs();
        Backup.Contents contents = Backup.contentsOf(catalog);
        if (!contents.equals(lastSeen)) {
            lastSeen = contents;
            changedAtMs = nowMs;
        }
        if (nowMs < lookAtMs) {
            return;
        }
        lookAtMs = nowMs + RETRY_AFTER_MS;
        try {
            backUpIfDue(catalog);
        } catch (CatalogException | CompletionException unavailable) {
            LOG.debug("No backup for now: {}", unavailable.getMessage());
        } catch (IOException | RuntimeException e) {
            if (!failing) {
                LOG.error("Cannot write a backup to {}, and will keep trying: {}", directory.path(), e.toString());
            }
            failing = true;
        }
    }

    private void backUpIfDue(Catalog catalog) throws IOException {
        long nowMs = catalog.clock().clockMs();
        long intervalMs = intervalMs(catalog);
        keepForgottenBackups(catalog);
        reportDoubt(catalog);
        Optional<BackupDirectory.Entry> newest = directory.newestOf(cluster);
        if (newest.isPresent()) {
            noteDirectory();
        }
        long dueAtMs = newest.map(entry -> entry.clockMs() + intervalMs).orElse(nowMs);
        if (nowMs < dueAtMs) {
            lookAtMs = dueAtMs;
        } else if (failing || newest.filter(entry -> isUpToDate(entry, catalog)).isEmpty()) {
            backUp();
            lookAtMs = nowMs + intervalMs(catalog);
        } else {
            lookAtMs = nowMs + Math.min(intervalMs, SHORTEST_INTERVAL_MS);
        }
    }

    /** A backup that is ahead of its catalog proves that the disks went back. It would put off all later ones, and then be deleted. */
    private void keepForgottenBackups(Catalog applied) throws IOException {
        List<BackupDirectory.Entry> suspects = directory.entriesOf(cluster).stream()
                .filter(entry -> isAhead(entry, applied))
                .toList();
        if (!suspects.isEmpty()) {
            Catalog confirmed = voter.confirmed();
            for (BackupDirectory.Entry entry : suspects) {
                if (isAhead(entry, confirmed)) {
                    directory.markForgotten(entry);
                }
            }
        }
        List<Path> forgotten = directory.forgottenOf(cluster);
        if (!forgotten.isEmpty() && !wentBack) {
            LOG.error(
                    "The catalog has gone back, and lacks commits that these backups have: {}. Restore the last of them, or move them away",
                    forgotten);
        }
        wentBack = !forgotten.isEmpty();
    }

    private static boolean isAhead(BackupDirectory.Entry entry, Catalog catalog) {
        return entry.clockMs() > catalog.clock().clockMs() || entry.version() > catalog.version();
    }

    /** A backup in an empty mount point would let collectors free what those on the volume need. */
    private void requireSameDirectory(Catalog confirmed) throws IOException {
        if (confirmed.backups().isSet()
                && isNoted()
                && !wentBack
                && directory.newestOf(cluster).isEmpty()) {
            throw new IOException(
                    "expected the cluster's earlier backups there; found none. Mount its volume or, to begin anew, delete "
                            + usedNote);
        }
    }

    /**
     * To a voter with an empty disk, an empty mount point looks like a new directory of its own. So it writes backups there, but does
     * not record them: the collectors go by those of the other voters, or wait.
     */
    private void doubtEmptyDirectory(Catalog confirmed) throws IOException {
        Path doubt = directory.doubtOf(cluster);
        if (!confirmed.backups().isSet()) {
            Files.deleteIfExists(doubt);
        } else if (Files.exists(usedNote)
                && Files.size(usedNote) == 0
                && directory.newestOf(cluster).isEmpty()) {
            DataDirectory.sync(Files.writeString(doubt, adviceOnDoubt() + "\n"));
            DataDirectory.sync(directory.path());
            LOG.warn("{}", adviceOnDoubt());
        }
    }

    private void reportDoubt(Catalog catalog) {
        boolean paused = catalog.isCollectionPaused() && isInDoubt();
        if (paused && !pausedByDoubt) {
            LOG.error("Collection is paused. {}", adviceOnDoubt());
        }
        pausedByDoubt = paused;
    }

    private String adviceOnDoubt() {
        return ("The backups in %s do not count, since a voter with an empty disk found none of the earlier ones there."
                        + " Mount its volume or, if this is the right place, delete %s")
                .formatted(directory.path(), directory.doubtOf(cluster));
    }

    private boolean isInDoubt() {
        return Files.exists(directory.doubtOf(cluster));
    }

    private boolean isNoted() throws IOException {
        return Files.exists(usedNote)
                && Files.readString(usedNote).equals(directory.path().toString());
    }

    private void noteDirectory() throws IOException {
        if (!isNoted()) {
            Files.writeString(usedNote, directory.path().toString());
        }
    }

    /** Voters wait for different times, so that the first one's file usually spares the others the work. */
    private long intervalMs(Catalog catalog) {
        double wantedMs = Math.max(SHORTEST_INTERVAL_MS, INTERVAL_IN_BACKUPS * tookMs);
        return (long) (Math.min(wantedMs, catalog.clock().retentionMs() / 2.0) * (1 + voter.reluctance() / 2));
    }

    /** An idle catalog needs no more backups, unless the last one's writer did not get to record it. */
    private boolean isUpToDate(BackupDirectory.Entry newest, Catalog catalog) {
        return newest.clockMs() > changedAtMs
                && (!records(catalog) || catalog.backups().version() >= newest.version());
    }

    private void backUp() throws IOException {
        Catalog catalog = voter.confirmed();
        requireSameDirectory(catalog);
        try (BackupDraft draft = directory.draft(cluster, name)) {
            doubtEmptyDirectory(catalog);
            if (records(catalog) && !catalog.backups().isSet()) {
                // A trial first. Otherwise a voter that cannot write would pause collection again after each release.
                write(catalog, draft);
                voter.save(RecordBackup.BEGINNING);
                catalog = voter.confirmed();
            }
            draft.publishAs(directory.fileFor(write(catalog, draft)));
        }
        noteDirectory();
        directory.deleteOlder(cluster);
        if (failing) {
            LOG.info("Backups are written to {} again", directory.path());
        }
        failing = false;
        if (records(catalog)) {
            voter.save(new RecordBackup(catalog.version()));
        }
    }

    private Backup.Label write(Catalog catalog, BackupDraft draft) throws IOException {
        long began = System.nanoTime();
        Backup backup = Backup.of(catalog, cluster, voter.voterUrls(), System.currentTimeMillis());
        draft.write(backup::write);
        tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
        return backup.label();
    }

    private boolean records(Catalog catalog) {
        return catalog.level().has(FormatLevel.LEVEL_12) && !isInDoubt();
    }
}
