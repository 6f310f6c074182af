package io.fedcat.harness.simulation.steps;

import io.fedcat.harness.simulation.world.World;
import io.fedcat.local.Directories;
import io.fedcat.model.table.SourceKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A store is copied, and later replaced by that copy. Queries may then fail until an operator salvages it, but none may be wrong. */
final class StoreGoesBack implements Step {

    private record Copy(SourceKind kind, Path location, Path copy) {}

    private @Nullable Copy taken;

    @Override
    public int weight(World world) {
        return world.damage().isPresent() ? 15 : 3;
    }

    @Override
    public void take(World world) {
        if (world.damage().isPresent()) {
            Salvage.run(world);
        } else if (taken == null) {
            SourceKind kind = world.dice().oneOf(SourceKind.values());
            taken = new Copy(
                    kind, Path.of(world.sourceOf(kind).location()), world.dir().resolve("copy"));
            world.log("the %s store is copied".formatted(kind));
            replace(taken.copy, taken.location);
        } else if (taken.kind == SourceKind.FILES && world.damage().haveEditsBegun()) {
            taken = null;
        } else {
            world.log("the %s store goes back".formatted(taken.kind));
            world.trace().count("stores gone back");
            world.damage().storeGoesBack();
            replace(taken.location, taken.copy);
            taken = null;
            world.observer().look();
        }
    }

    static void replace(Path target, Path source) {
        Directories.delete(target);
        if (!Files.exists(source)) {
            return;
        }
        try (Stream<Path> entries = Files.walk(source)) {
            for (Path entry : entries.toList()) {
                Files.copy(entry, target.resolve(source.relativize(entry)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
