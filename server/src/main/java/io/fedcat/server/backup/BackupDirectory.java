package io.fedcat.server.backup;

import io.fedcat.catalog.Backup;
import io.fedcat.model.report.RestoreList;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Where voters put their backups. Any number of voters and clusters may share it, and files of other names are left alone. */
public record BackupDirectory(Path path) {
    private static final int KEPT = 3;
    private static final String FORGOTTEN = ".forgotten";
    private static final Pattern NAME = Pattern.compile("([\\w-]+)\\.(\\d{15})\\.v(\\d{1,18})\\.backup");

    /** What a file's name says. */
    record Entry(Path file, String cluster, long clockMs, long version) {}

    /**
     * The newest backup, which is the one to restore. A directory in which a restored cluster went on has those of several clusters.
     *
     * @throws IOException if it has none, or if one cluster's is not known to come after all the others'
     */
    public Path newest() throws IOException {
        Map<String, Entry> byCluster = new TreeMap<>();
        entries().forEach(entry -> byCluster.put(entry.cluster(), entry));
        Collection<Entry> candidates = byCluster.values();
        Entry last = candidates.stream()
                .max(Comparator.comparingLong(Entry::version))
                .orElseThrow(() ->
                        new IOException("expected a backup that a voter wrote in %s; found none".formatted(path)));
        List<Path> forgotten = forgottenOf(last.cluster());
        if (!forgotten.isEmpty()) {
            throw new IOException(
                    ("expected the backups in %s to be of one history; found that their catalog went back. Name %s for"
                                    + " the commits that it forgot, or %s for those that it saved afterwards")
                            .formatted(path, Collections.max(forgotten), last.file()));
        }
        if (candidates.size() > 1 && !continuesAll(last, candidates)) {
            throw new IOException(
                    "expected the backups in %s to be of one history; found those of several. Name one of these, the newest of each cluster:%s"
                            .formatted(
                                    path,
                                    candidates.stream()
                                            .map(entry -> "\n  " + entry.file())
                                            .collect(Collectors.joining())));
        }
        return last.file();
    }

    /** A trial copy has higher versions than its original, and so has a restore of an older backup, but both lack what came later. */
    private static boolean continuesAll(Entry last, Collection<Entry> candidates) throws IOException {
        List<RestoreList.Restore> restores;
        try (InputStream in = new BufferedInputStream(Files.newInputStream(last.file()))) {
            restores = Backup.check(in).restores();
        }
        return candidates.stream()
                .filter(other -> !other.equals(last))
                .allMatch(other -> restores.stream()
                        .anyMatch(restore -> restore.cluster().equals(other.cluster())
                                && restore.backupVersion() >= other.version()));
    }

    Optional<Entry> newestOf(String cluster) throws IOException {
        return entriesOf(cluster).stream().reduce((older, newer) -> newer);
    }

    /** Keeps for good a backup whose commits the catalog has forgotten. */
    void markForgotten(Entry entry) throws IOException {
        try {
            Files.move(entry.file(), path.resolve(nameOf(entry.file()) + FORGOTTEN), StandardCopyOption.ATOMIC_MOVE);
        } catch (NoSuchFileException expected) {
            // Another voter was first.
        }
    }

    List<Path> forgottenOf(String cluster) throws IOException {
        return files().stream()
                .filter(file ->
                        nameOf(file).startsWith(cluster + ".") && nameOf(file).endsWith(FORGOTTEN))
                .toList();
    }

    /** While this file is there, nobody knows whether the directory is the one that has the cluster's earlier backups. */
    Path doubtOf(String cluster) {
        return path.resolve(cluster + ".unconfirmed");
    }

    BackupDraft draft(String cluster, String voter) throws IOException {
        String prefix = ".%s.%s.".formatted(cluster, voter);
        Files.createDirectories(path);
        for (Path file : files()) {
            // One that this voter was writing when it was killed.
            if (nameOf(file).startsWith(prefix) && nameOf(file).endsWith(BackupDraft.SUFFIX)) {
                Files.deleteIfExists(file);
            }
        }
        return new BackupDraft(path, prefix);
    }

    Path fileFor(Backup.Label label) {
        return path.resolve(
                String.format(Locale.ROOT, "%s.%015d.v%d.backup", label.cluster(), label.clockMs(), label.version()));
    }

    void deleteOlder(String cluster) throws IOException {
        List<Entry> own = entriesOf(cluster);
        for (Entry old : own.subList(0, Math.max(0, own.size() - KEPT))) {
            Files.deleteIfExists(old.file());
        }
    }

    List<Entry> entriesOf(String cluster) throws IOException {
        return entries().stream()
                .filter(entry -> entry.cluster().equals(cluster))
                .toList();
    }

    /** Oldest first. */
    private List<Entry> entries() throws IOException {
        return files().stream()
                .flatMap(file -> {
                    Matcher name = NAME.matcher(nameOf(file));
                    return name.matches()
                            ? Stream.of(new Entry(
                                    file, name.group(1), Long.parseLong(name.group(2)), Long.parseLong(name.group(3))))
                            : Stream.empty();
                })
                .sorted(Comparator.comparingLong(Entry::clockMs).thenComparingLong(Entry::version))
                .toList();
    }

    private List<Path> files() throws IOException {
        if (Files.notExists(path)) {
            return List.of();
        }
        try (Stream<Path> listed = Files.list(path)) {
            return listed.toList();
        }
    }

    private static String nameOf(Path file) {
        return String.valueOf(file.getFileName());
    }
}
