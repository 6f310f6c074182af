package io.fedcat.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.server.tls.ReloadingValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/**
 * A node's configuration. JSON is YAML too. A pipe can be read only once, so what it gave at the start stays in force.
 *
 * @param atStart what the node has read there
 */
public record ConfigFile(Path path, boolean isPipe, NodeConfig atStart) {
    public static ConfigFile open(Path path) throws IOException {
        // Asked first, since whoever writes a named pipe may remove it as soon as it is open.
        boolean isPipe = Files.exists(path) && !Files.isRegularFile(path);
        return new ConfigFile(path, isPipe, read(path));
    }

    public static NodeConfig read(Path file) throws IOException {
        return parse(Files.readAllBytes(file));
    }

    public static NodeConfig parse(byte[] content) {
        return Yaml.read(content, NodeConfig.class);
    }

    public NodeConfig readAgain() throws IOException {
        return isPipe ? atStart : read(path);
    }

    /** What it has held within the last second. The supplier never waits. */
    public Supplier<NodeConfig> follow() throws IOException {
        return isPipe
                ? () -> atStart
                : ReloadingValue.from(
                        List.of(path.toString()),
                        contents -> parse(contents.get(0).getBytes(UTF_8)))::get;
    }
}
