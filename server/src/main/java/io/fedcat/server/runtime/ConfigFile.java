package io.fedcat.server.runtime;

import io.fedcat.model.cluster.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a node's configuration. JSON is YAML too. */
public final class ConfigFile {
    private ConfigFile() {}

    public static NodeConfig read(Path file) throws IOException {
        return parse(Files.readAllBytes(file));
    }

    public static NodeConfig parse(byte[] content) {
        return Yaml.read(content, NodeConfig.class);
    }
}
