package io.fedcat.engines.flight.server;

import io.fedcat.client.ClientOptions;
import io.fedcat.engines.flight.walls.Walls;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.location.AllowedLocations;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * What is kept from code that has broken out of a query.
 *
 * @param secrets files and directories, besides the stores' settings and the server's private key
 * @param isWaived whether runners see and may do all that the server can
 */
public record Confinement(List<Path> secrets, boolean isWaived) {
    /** @throws IOException if a secured catalog's runners cannot be confined on this system */
    Optional<Walls> walls(ClientOptions catalog, AllowedLocations locations, Listener listener)
            throws IOException, InterruptedException {
        List<Path> all = Stream.of(
                        secrets.stream(),
                        StoreSettings.fileOfThisProcess().stream(),
                        Stream.ofNullable(listener.tls()).map(Listener.Tls::privateKey))
                .flatMap(paths -> paths)
                .toList();
        if (isWaived || (all.isEmpty() && !catalog.isSecured())) {
            return Optional.empty();
        }
        Walls walls = new Walls(all, readable(catalog), writable(locations));
        Optional<String> obstacle = walls.obstacle();
        if (obstacle.isEmpty()) {
            return Optional.of(walls);
        }
        if (catalog.isSecured()) {
            throw new IOException(
                    ("expected a system that gives a process user and mount namespaces, to hide this server's secrets from the processes that run"
                                    + " queries; found that %s. Allow those, or give --unconfined-runners")
                            .formatted(obstacle.get()));
        }
        LoggerFactory.getLogger(Confinement.class).info("Runners are not confined: {}", obstacle.get());
        return Optional.empty();
    }

    private static List<Path> readable(ClientOptions catalog) {
        return Stream.concat(
                        Stream.ofNullable(catalog.credentials().authority()),
                        Stream.concat(
                                        Stream.of(System.getProperty("java.home")),
                                        Stream.of(System.getProperty("java.class.path")
                                                .split(File.pathSeparator, -1)))
                                .map(Path::of))
                .toList();
    }

    /** A place that came later could not be opened to a runner, so each is made now. */
    private static Optional<List<Path>> writable(AllowedLocations locations) {
        return locations.localPlaces().map(places -> {
            places.forEach(place -> place.toFile().mkdirs());
            return Stream.concat(
                            places.stream(), Stream.of(Path.of("/tmp"), Path.of(System.getProperty("java.io.tmpdir"))))
                    .toList();
        });
    }
}
