package io.fedcat.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Says that a cluster's founding has not finished. Some of its founders are missing then, so it could never serve. */
record FoundingMark(Path dir) {
    boolean isSet() {
        return Files.exists(file());
    }

    /** What an interrupted founding made is moved aside. Anything else stays in the way, and fails the founding. */
    void begin() {
        try {
            List<Path> earlier = madeByFounding();
            if (isSet() && !earlier.isEmpty()) {
                Path aside = Files.createTempDirectory(dir, "interrupted-");
                for (Path path : earlier) {
                    Files.move(path, aside.resolve(path.getFileName()));
                }
            } else if (earlier.isEmpty()) {
                Files.writeString(file(), "");
            }
        } catch (IOException e) {
            throw new LocalClusterException("Could not write to " + dir, e);
        }
    }

    void end() {
        try {
            Files.deleteIfExists(file());
        } catch (IOException e) {
            throw new LocalClusterException("Could not write to " + dir, e);
        }
    }

    private List<Path> madeByFounding() throws IOException {
        Path secrets = LocalCluster.keyringIn(dir).dir();
        try (Stream<Path> entries = Files.list(dir)) {
            return entries.filter(entry -> entry.equals(secrets)
                            || entry.getFileName().toString().matches(LocalCluster.NODE_NAME))
                    .toList();
        }
    }

    private Path file() {
        return dir.resolve("founding");
    }
}
