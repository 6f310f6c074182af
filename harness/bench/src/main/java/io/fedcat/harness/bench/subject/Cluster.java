package io.fedcat.harness.bench.subject;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/** Nodes that the benchmark started, numbered from 0. One thread at a time harms them; any may look at them. */
public interface Cluster extends AutoCloseable {
    List<URI> urls();

    /** Where clients start. With its read replicas among them, no node has to greet more clients than it can hold. */
    default List<URI> bootstrapUrls() {
        return urls();
    }

    /** How many of the nodes vote. They come first, and the rest are read replicas. */
    default int voters() {
        return urls().size();
    }

    /** The node that orders commits, if one of {@code candidates} does now. */
    Optional<Integer> leader(Set<Integer> candidates);

    /** A node's process id, unless it is dead. */
    OptionalLong pid(int node);

    Path dataDir(int node);

    /** Whether its nodes answer {@link Subject#usage}. */
    default boolean reportsUsage() {
        return false;
    }

    /** What a process must have in its environment to be their client. */
    default Map<String, String> clientEnvironment() {
        return Map.of();
    }

    void kill(int node);

    /** Launches a dead node, on whatever its disk holds, without waiting for it to serve. */
    void restart(int node);

    /** Erases a dead node's data. The next {@link #restart} brings it back by the system's own procedure. */
    void erase(int node);

    void pause(int node);

    void resume(int node);

    /** Silently drops the traffic between each of these nodes and every other node. All other links work again. */
    void isolate(Set<Integer> nodes);

    @Override
    void close();
}
