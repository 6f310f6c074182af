package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.Sighting;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.harness.simulation.world.Job;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.SourceKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What an operator does about stores that lack data. Every row that could still be read must stay as it is. */
final class Salvage {
    private Salvage() {}

    static void run(World world) {
        // What was staged in a store before it went back must not be committed after the salvage.
        world.machine().runAll();
        world.machine().freezeTheStalled();
        world.machine().runFor(World.LONGEST_CLAIM);
        world.trace().count("salvages");
        world.model().doubtAllBut(world.observer().look());
        String salvage = "salvage @ --accept-loss --claim-ttl 1s "
                + world.dice().oneOf("--keep-last-write", "--drop-last-write");
        Job.Exit exit = world.operateAfterCrash(salvage);
        if (!exit.succeeded() && exit.err().contains("back this catalog up, restore that backup")) {
            restoreOwnBackup(world);
            exit = world.operateAfterCrash(salvage);
        }
        if (!exit.succeeded() && exit.err().contains("fedcat table detach")) {
            giveUpLog(world);
            exit = world.operateAfterCrash(salvage);
        }
        if (!exit.succeeded()
                && exit.err().contains("--off --forget-deletes', then this salvage again")
                && lacksADeadFile(world)) {
            world.operate("table upsert @ --off --forget-deletes").require("ending the upserts");
            exit = world.operateAfterCrash(salvage);
        }
        if (!exit.succeeded() && exit.err().contains("lost dead file") && lacksADeadFile(world)) {
            LaterRows.exportInDoubt(world);
            throw new Unsalvageable();
        }
        exit.require("the salvage");
        Sighting after = world.observer().look();
        after.failure().ifPresent(failure -> {
            throw new Violation("the table cannot be read after its salvage", failure);
        });
        long version = world.observer().version();
        world.model().settle(version, after);
        world.damage().end(version);
    }

    private static boolean lacksADeadFile(World world) {
        try (Stream<Path> files = Files.walk(world.dir())) {
            Set<String> names =
                    files.map(file -> String.valueOf(file.getFileName())).collect(Collectors.toSet());
            return world.observer().table().edits().dead().stream().anyMatch(file -> !names.contains(file.path()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Without its snapshot, a file store cannot show that it is not the catalog that has gone back. */
    private static void restoreOwnBackup(World world) {
        Path backup = world.dir().resolve("own-backup-" + world.model().nextNumber());
        world.operate("backup create --copy " + backup).require("a backup");
        world.restore(backup, world.model().now());
        world.operate("backup accept @ --yes").require("accepting the table");
    }

    /** A log that has lost its end cannot be salvaged. */
    private static void giveUpLog(World world) {
        String log = world.source(SourceKind.LOG);
        world.model().now().doubtful().addAll(world.observer().look().idsIn(log));
        ReplaceLog.replace(world, " --discard", true);
    }
}
