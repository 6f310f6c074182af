package io.fedcat.harness.peers.nodes;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Asks Linux which process a socket belongs to. */
final class SocketOwner {
    private static final int INODE_COLUMN = 9;

    private SocketOwner() {}

    /** Whether a process has the TCP connection from one local port to another. */
    static boolean is(long pid, int fromPort, int toPort) {
        Pattern ports = Pattern.compile(":%04X \\w+:%04X ".formatted(fromPort, toPort));
        Set<Path> names = Stream.of("tcp6", "tcp")
                .flatMap(SocketOwner::table)
                .filter(line -> ports.matcher(line).find())
                .map(line -> Path.of("socket:[" + line.strip().split("\\s+", -1)[INODE_COLUMN] + "]"))
                .collect(Collectors.toSet());
        File[] open = new File("/proc/" + pid + "/fd").listFiles();
        return open != null && Arrays.stream(open).anyMatch(file -> names.contains(targetOf(file.toPath())));
    }

    private static Stream<String> table(String name) {
        try {
            return Files.readAllLines(Path.of("/proc/net", name)).stream();
        } catch (IOException noSuchProtocol) {
            return Stream.empty();
        }
    }

    private static Path targetOf(Path link) {
        try {
            return Files.readSymbolicLink(link);
        } catch (IOException closedMeanwhile) {
            return link;
        }
    }
}
