package io.fedcat.harness.torture.faults;

import io.fedcat.harness.torture.history.Event.CacheHarmed;
import io.fedcat.harness.torture.history.Pace;
import io.fedcat.harness.torture.history.Recorder;
import io.fedcat.harness.torture.workload.Dice;
import io.fedcat.harness.torture.workload.rows.Scanner;
import io.fedcat.harness.torture.workload.rows.WorkerProcess;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Faults of the renderers, the Iceberg REST fronts and the cache's files.
 *
 * @param stores the directory below which the caches are
 */
public record CacheFaults(
        Recorder recorder, Path stores, Scanner scanner, List<WorkerProcess> renderers, List<WorkerProcess> fronts) {
    private static final int LONGEST_PAUSE_MS = 1000;

    /** A file gets its checksum only once it has been written, so a draft is left alone. */
    private static final String DATA = ".crc32c-";

    private static final String INDEXES = ".index";

    private interface Harm {
        void doTo(Path file, Random random) throws IOException;
    }

    private static final Harm DELETE = (file, unused) -> Files.delete(file);

    List<Fault> all() {
        return List.of(
                onProcesses("kill-renderers", renderers, CacheFaults::kill),
                onProcesses("freeze-renderers", renderers, CacheFaults::freeze),
                onProcesses("kill-fronts", fronts, CacheFaults::kill),
                onProcesses("freeze-fronts", fronts, CacheFaults::freeze),
                repeated("delete-cache", this::deleteAll),
                repeated("delete-cached-files", random -> harmHalf(DATA, DELETE, random)),
                repeated("truncate-cached-files", random -> harmHalf(DATA, CacheFaults::truncate, random)),
                // A reader checks a file and then reads it. No checksum can find a bit that flips in between.
                repeated(
                        "flip-cached-bits",
                        random -> scanner.betweenScans(() -> harmHalf(DATA, CacheFaults::flipBit, random))),
                repeated(
                        "damage-indexes",
                        random -> harmHalf(
                                INDEXES, random.nextBoolean() ? CacheFaults::truncate : CacheFaults::flipBit, random)));
    }

    /** It takes one of the processes, or all of them. */
    private static Fault onProcesses(String kind, List<WorkerProcess> all, BiConsumer<WorkerProcess, Episode> deal) {
        return new Fault(kind, Fault.Reach.MINORITY, episode -> {
            List<WorkerProcess> drawn = episode.random().nextBoolean() ? all : List.of(Dice.any(all, episode.random()));
            List<WorkerProcess> victims = drawn.stream().filter(episode::take).toList();
            victims.forEach(victim -> deal.accept(victim, episode));
            return victims.isEmpty() ? Optional.empty() : Episode.Blow.of(victims);
        });
    }

    private static void kill(WorkerProcess process, Episode episode) {
        process.kill();
        episode.onHealing(process::start);
    }

    private static void freeze(WorkerProcess process, Episode episode) {
        process.freeze();
        episode.onHealing(process::thaw);
    }

    private static Fault repeated(String kind, Consumer<Random> blow) {
        return new Fault(kind, Fault.Reach.MINORITY, episode -> {
            episode.repeat(kind, random -> {
                blow.accept(random);
                Pace.sleepUpTo(LONGEST_PAUSE_MS, random);
            });
            return Episode.Blow.of("again and again");
        });
    }

    private void deleteAll(Random random) {
        harm(files(), DELETE, random);
        long from = recorder.now();
        // A directory in which a writer has been quicker stays.
        boolean deleted = false;
        for (File directory : directories().toList()) {
            deleted |= directory.delete();
        }
        recorder.record(new CacheHarmed(from, recorder.now(), List.of(), deleted));
    }

    private void harmHalf(String partOfName, Harm harm, Random random) {
        harm(files().filter(file -> file.getName().contains(partOfName) && random.nextBoolean()), harm, random);
    }

    private void harm(Stream<File> files, Harm harm, Random random) {
        long from = recorder.now();
        List<String> names = new ArrayList<>();
        for (File file : files.toList()) {
            try {
                harm.doTo(file.toPath(), random);
                names.add(file.getName());
            } catch (NoSuchFileException goneAlready) {
                // A collector or another fault was quicker.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        recorder.record(new CacheHarmed(from, recorder.now(), names, harm.equals(DELETE) && !names.isEmpty()));
    }

    private static void truncate(Path file, Random random) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
            channel.truncate(random.nextLong(Math.max(1, channel.size())));
        }
    }

    private static void flipBit(Path file, Random random) throws IOException {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            long position = random.nextLong(Math.max(1, channel.size()));
            ByteBuffer one = ByteBuffer.allocate(1);
            channel.read(one, position);
            one.put(0, (byte) (one.get(0) ^ (1 << random.nextInt(Byte.SIZE))));
            channel.write(one.rewind(), position);
        }
    }

    private Stream<File> files() {
        return directories().flatMap(CacheFaults::children);
    }

    /** Those in STORES/TABLE/files/fedcat/TENANT/cache. Unlike a walk, listing does not fail when a file vanishes. */
    private Stream<File> directories() {
        return children(stores.toFile())
                .flatMap(table -> children(new File(table, "files/fedcat")))
                .flatMap(tenant -> children(new File(tenant, "cache")));
    }

    private static Stream<File> children(File directory) {
        return Stream.ofNullable(directory.listFiles()).flatMap(Stream::of);
    }
}
