package io.fedcat.harness.simulation.steps;

import io.fedcat.catalog.Backup;
import io.fedcat.harness.simulation.world.World;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The backups of one history, and which of them the stores must have kept whole. */
final class Backups {
    /** @param setbacks what {@link #setbacks} gave when it was begun */
    record Taken(Path file, boolean isCopy, long setbacks) {
        long version() {
            try (InputStream in = Files.newInputStream(file)) {
                return Backup.read(in).label().version();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final List<Taken> begun = new ArrayList<>();
    private long restoresOfOthers;

    void take(World world) {
        Taken backup = new Taken(
                world.dir().resolve("backup-" + begun.size()), world.dice().oneIn(6), setbacks(world));
        begun.add(backup);
        world.start("backup", job -> job.command("backup create " + backup.file + (backup.isCopy ? " --copy" : "")));
        if (world.dice().oneIn(2)) {
            // Collectors pause at the first commit that follows, so now is their chance to spoil the older backups.
            world.machine().runFor(world.retention().multipliedBy(3).dividedBy(2));
            new Collect().take(world);
        }
    }

    /** Those that were written, and whose rows the model knows. The oldest comes first. */
    List<Taken> usable(World world) {
        return written().stream()
                .filter(backup -> world.model().at(backup.version()).doubtful().isEmpty())
                .toList();
    }

    /** Notes a restore, and returns whether the stores must hold all that this backup names. */
    boolean restoring(World world, Taken backup) {
        boolean isNewest = !backup.isCopy
                && written().stream().noneMatch(other -> !other.isCopy && other.version() > backup.version());
        boolean mustBeWhole = isNewest && backup.setbacks == setbacks(world);
        restoresOfOthers += isNewest ? 0 : 1;
        return mustBeWhole;
    }

    private List<Taken> written() {
        return begun.stream()
                .filter(backup -> Files.exists(backup.file))
                .sorted(Comparator.comparingLong(Taken::version))
                .toList();
    }

    /** Counts what may spoil the newest backup. */
    private long setbacks(World world) {
        return restoresOfOthers + world.damage().storesGoneBack();
    }
}
