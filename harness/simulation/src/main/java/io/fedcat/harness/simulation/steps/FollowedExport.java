package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.model.Column;
import io.fedcat.harness.simulation.model.Sighting;
import io.fedcat.harness.simulation.model.Violation;
import io.fedcat.harness.simulation.world.World;
import io.fedcat.local.Directories;
import io.fedcat.workers.correct.Correction;
import io.fedcat.workers.correct.TableCorrector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** An export of a restored table, and what the guide says to do with it. */
final class FollowedExport {
    private final World world;
    private final Path dir;

    FollowedExport(World world) {
        this.world = world;
        this.dir = newDirectory();
        world.operate("backup export @ " + dir).require("the export");
    }

    /** Puts an empty mount point in a place's stead for one more export. */
    void requireSameOrFailureWithout(Path place) {
        Path volume = world.dir().resolve("volume");
        Path again = newDirectory();
        try {
            Files.move(place, volume);
            Files.createDirectory(place);
            boolean succeeded = world.operate("backup export @ " + again).succeeded();
            Directories.delete(place);
            Files.move(volume, place);
            world.trace()
                    .count(succeeded ? "hidden places that were not needed" : "hidden places that failed an export");
            if (succeeded && !LaterRows.read(again).equals(LaterRows.read(dir))) {
                throw new Violation(
                        "without %s the export succeeds, and has other rows".formatted(place.getFileName()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** @param mayAppear the rows that the table did not have, but of which no store can know that */
    void followAndRequire(Map<Long, Map<String, Object>> confirmed, LongPredicate mayAppear) {
        for (long id : idsIn("deleted")) {
            world.trace().count("rows deleted again");
            world.complete(
                    "operator",
                    job -> new TableCorrector(job.context(), null)
                            .apply(List.of(Correction.deletion(Map.of(Column.KEY, id)))));
        }
        if (!idsIn("missing").isEmpty()) {
            world.trace().count("exports ingested");
            world.operate("ingest @ " + dir.resolve("missing")).require("ingesting the export");
        }
        Map<Long, Map<String, Object>> rebuilt = rows();
        NavigableSet<Long> ids = new TreeSet<>(confirmed.keySet());
        rebuilt.keySet().stream().filter(id -> !mayAppear.test(id)).forEach(ids::add);
        ids.stream()
                .filter(id -> !Objects.equals(confirmed.get(id), rebuilt.get(id)))
                .forEach(id -> requireNamed(id, confirmed.get(id), rebuilt.get(id)));

        Path last = newDirectory();
        world.operate("backup export @ " + last).require("the last export");
        world.operate("backup discard @ --yes --give-up " + LaterRows.read(last).size())
                .require("the discard");
        world.operate("backup release --yes").require("letting collectors go on");
        world.machine().runFor(world.retention().multipliedBy(2));
        world.operate("collector @ --once").require("the last collector");
        if (!rows().equals(rebuilt)) {
            throw new Violation("the discard and the collector have changed the table");
        }
    }

    /** Another version of a confirmed row is of no use, so {@code other} must have that very one. */
    private void requireNamed(long id, @Nullable Map<String, Object> confirmed, @Nullable Map<String, Object> found) {
        world.trace().count("rows in doubt");
        if (LaterRows.read(dir.resolve("other")).stream()
                .noneMatch(row -> LaterRows.idOf(row) == id
                        && (confirmed == null || row.entrySet().containsAll(confirmed.entrySet())))) {
            throw new Violation("row %s was %s, is %s after the export was followed, and is not named in 'other'"
                    .formatted(id, confirmed, found));
        }
    }

    private NavigableSet<Long> idsIn(String verdict) {
        return LaterRows.read(dir.resolve(verdict)).stream()
                .map(LaterRows::idOf)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private Map<Long, Map<String, Object>> rows() {
        Sighting seen = world.observer().readUnchecked();
        seen.failure().ifPresent(failure -> {
            throw new Violation("the rebuilt table cannot be read", failure);
        });
        return seen.rows();
    }

    private Path newDirectory() {
        return world.dir().resolve("export-" + world.model().nextNumber());
    }
}
