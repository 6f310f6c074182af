package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.Column;
import io.fedcat.harness.simulation.model.State;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.harness.simulation.world.Job;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.model.table.SourceKind;
import java.util.List;

/** The catalog is backed up, or all its disks are lost and it is restored, as docs/recovery.md says, from any of its backups. */
final class BackUpAndRestore implements Step {

    private final Backups backups = new Backups();
    private final LaterRows laterRows = new LaterRows();

    @Override
    public int weight(World world) {
        return world.damage().isPresent() ? 0 : 12;
    }

    @Override
    public void take(World world) {
        List<Backups.Taken> usable = backups.usable(world);
        if (world.damage().hasBeenSince(0) && world.dice().oneIn(5)) {
            laterRows.exportAndPerhapsDiscard(world);
        } else if (usable.isEmpty() || world.dice().between(1, 5) <= 3) {
            if (!world.sourceOf(SourceKind.LOG).setsAside()) {
                world.damage().backUpBeforeSettingAside();
            }
            backups.take(world);
        } else {
            restore(
                    world,
                    world.dice().oneIn(3)
                            ? usable.get(usable.size() - 1)
                            : world.dice().pick(usable));
        }
    }

    @Override
    public void end(World world) {
        if (world.damage().hasBeenSince(0)) {
            laterRows.exportAndPerhapsDiscard(world);
        }
    }

    private void restore(World world, Backups.Taken backup) {
        long version = backup.version();
        world.log("restores %s, of version %s".formatted(backup.file().getFileName(), version));
        world.trace().count("restores");
        boolean mustBeWhole = backups.restoring(world, backup);
        State lost = world.model().now();
        String log = world.sourceOf(SourceKind.LOG).location();
        List<Long> inLog = world.observer().look().idsIn(world.source(SourceKind.LOG));

        world.restore(backup.file(), world.model().at(version));
        long first = world.observer().version();
        laterRows.owe(
                world,
                lost,
                inLog,
                log,
                !log.equals(world.sourceOf(SourceKind.LOG).location()));
        world.observer().look();

        Job.Exit check = world.operateAfterCrash("backup check @");
        if (check.succeeded()) {
            world.trace().count("restores that passed");
            world.damage().end(first);
            world.observer().look();
        } else if (mustBeWhole && check.out().contains("missing data")) {
            throw new Violation("the newest backup should be whole; the check said: " + check.out());
        } else {
            accept(world);
        }
    }

    private static void accept(World world) {
        world.operateAfterCrash("backup accept @ --yes").require("accepting the table");
        // Its values may have been collected, or its key given to another column.
        for (Column column : world.model().now().editableColumns()) {
            if (world.model().everDropped().stream().anyMatch(dropped -> dropped.serial() == column.serial())) {
                world.operate("schema drop-column @ " + column.name()).require("dropping a column again");
            }
        }
        Salvage.run(world);
    }
}
