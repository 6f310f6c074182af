package io.fedcat.harness.peers.nodes;

import java.io.IOException;
import java.net.URI;
import java.util.List;

/** How to run one system's nodes. */
public interface Recipe {
    /** How many ports a node needs for its peers. */
    int peerPorts();

    /** Writes whatever files a node needs, and returns its command. It is called before each start. */
    List<String> prepare(Layout layout, int node) throws IOException;

    /** What a node says of itself. It throws if it does not serve. */
    boolean leads(URI node) throws IOException;

    /** Whether an erased node rejoins by merely being started. */
    default boolean rejoinsEmpty() {
        return true;
    }
}
