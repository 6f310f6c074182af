package io.fedcat.server.runtime;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a node's configuration. JSON is YAML too. */
public final class ConfigFile {
    private static final ObjectMapper YAML = Json.mapper(new YAMLFactory());

    private ConfigFile() {}

    public static NodeConfig read(Path file) throws IOException {
        return parse(Files.readAllBytes(file));
    }

    public static NodeConfig parse(byte[] content) {
        return Json.read(YAML, content, NodeConfig.class);
    }
}
