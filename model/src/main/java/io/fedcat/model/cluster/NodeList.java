package io.fedcat.model.cluster;

import io.fedcat.model.codec.Omittable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes that one node knows of, and what each has just told it. */
public record NodeList(List<Entry> nodes) {
    public NodeList {
        nodes = List.copyOf(nodes);
    }

    /** @param status absent if the node did not answer in time */
    public record Entry(Member member, @Omittable @Nullable NodeStatus status) {}
}
