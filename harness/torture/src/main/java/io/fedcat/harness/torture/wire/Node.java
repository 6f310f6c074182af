package io.fedcat.harness.torture.wire;

import java.net.URI;

/** A node, as its clients know it. */
public record Node(String name, URI url) {
    boolean isSecured() {
        return url.getScheme().equals("https");
    }
}
