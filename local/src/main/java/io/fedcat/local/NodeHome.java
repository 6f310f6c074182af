package io.fedcat.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.codec.Json;
import io.fedcat.server.raft.RestoreChoices;
import io.fedcat.server.raft.Restoring;
import io.fedcat.server.runtime.ConfigFile;
import io.fedcat.server.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A node's directory. Only {@link #data} is the node's disk; the rest survives when that is erased or rolled back. */
record NodeHome(Path root) {
    private static final int TAIL_LINES = 15;

    Path config() {
        return root.resolve("config.yaml");
    }

    Path data() {
        return root.resolve("data");
    }

    Path log() {
        return root.resolve("node.log");
    }

    Path pid() {
        return root.resolve("pid");
    }

    /** Kept from founding, so that a node is restarted as it was started. */
    Path jvmOptions() {
        return root.resolve("jvm.options");
    }

    /** Written at each start. In a file, it keeps the command line short enough to be read back from the kernel. */
    Path classPath() {
        return root.resolve("classpath.options");
    }

    NodeConfig readConfig() {
        try {
            return ConfigFile.read(config());
        } catch (IOException e) {
            throw new LocalClusterException("Could not read " + config(), e);
        }
    }

    String readJvmOptions() {
        try {
            return Files.readString(jvmOptions());
        } catch (IOException e) {
            throw new LocalClusterException("Could not read " + jvmOptions(), e);
        }
    }

    /** Creates it as one of the first nodes. */
    void found(
            NodeConfig config,
            FormatLevel level,
            List<String> jvmFlags,
            @Nullable Path backup,
            RestoreChoices choices) {
        try {
            if (backup != null) {
                Restoring.found(config, backup, choices);
            } else if (!config.replica()) {
                DataDirectory.found(config, level);
            }
            create(config, Jvm.nodeOptions() + "\n" + quoted(jvmFlags));
        } catch (IOException e) {
            throw new LocalClusterException("Could not found " + config.member().name() + ": " + e.getMessage(), e);
        }
    }

    /** Creates it with no data, and with the JVM options of another. */
    void createLike(NodeHome other, NodeConfig config) {
        try {
            create(config, other.readJvmOptions());
        } catch (IOException e) {
            throw new LocalClusterException("Could not write to " + root, e);
        }
    }

    void change(UnaryOperator<NodeConfig> change) {
        try {
            write(change.apply(readConfig()));
        } catch (IOException e) {
            throw new LocalClusterException("Could not write " + config(), e);
        }
    }

    /** A node that starts waits to hear from its peers, and one whose directory was erased will never answer. */
    void forgetErasedPeers() {
        NodeConfig config = readConfig();
        List<Member> left = config.peers().stream()
                .filter(peer -> Files.exists(root.resolveSibling(peer.name())))
                .toList();
        try {
            if (!left.equals(config.peers())) {
                write(config.withPeers(left));
            }
        } catch (IOException e) {
            throw new LocalClusterException("Could not write " + config(), e);
        }
    }

    void writeClassPath(String entries, NodeJdk jdk) throws IOException {
        Files.writeString(classPath(), quoted(jdk.options()) + "\n" + quoted(List.of("-cp", entries)));
    }

    String logTail() {
        return tailOf(log());
    }

    static String tailOf(Path log) {
        try {
            List<String> lines =
                    new String(Files.readAllBytes(log), UTF_8).lines().toList();
            return log + " ends:\n    "
                    + String.join("\n    ", lines.subList(Math.max(0, lines.size() - TAIL_LINES), lines.size()));
        } catch (IOException e) {
            return "it has no log at " + log;
        }
    }

    private void create(NodeConfig config, String options) throws IOException {
        Files.createDirectories(data());
        Files.writeString(jvmOptions(), options);
        write(config);
    }

    /** By a rename, since its node may be starting. */
    private void write(NodeConfig config) throws IOException {
        Path draft = Files.write(
                root.resolve("config.tmp"), Json.mapper(new YAMLFactory()).writeValueAsBytes(config));
        Files.move(draft, config(), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Arguments as {@code java @file} reads them. */
    static String quoted(List<String> arguments) {
        return arguments.stream()
                .map(argument -> '"' + argument.replace("\\", "\\\\").replace("\"", "\\\"") + "\"\n")
                .collect(joining());
    }
}
