package io.fedcat.cli.cluster;

import io.fedcat.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** The list of locations that the services of a secured local cluster, and its shell, may open. The operator may edit it. */
final class LocationsFile {
    private LocationsFile() {}

    static Path of(LocalCluster cluster) {
        return cluster.dir().resolve("locations");
    }

    /** Its text. If it is missing, it is first created with a place for each table under the store directory, which only this user may enter. */
    static String read(LocalCluster cluster) {
        Path file = of(cluster);
        try {
            // Whoever can read the stores needs no grant.
            Files.setPosixFilePermissions(
                    Files.createDirectories(cluster.dir().resolve("stores")),
                    PosixFilePermissions.fromString("rwx------"));
            if (!Files.exists(file)) {
                Files.writeString(file, cluster.dir().resolve("stores") + "/{namespace}/{table}\n");
            }
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
