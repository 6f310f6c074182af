package io.fedcat.model.report;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Grant;
import java.util.List;

/** The keys and grants that are the asker's own, or that it may change. */
public record AccessList(List<AccessKey> keys, List<Grant> grants) {
    public AccessList {
        keys = List.copyOf(keys);
        grants = List.copyOf(grants);
    }

    /** Refuses a client that does not know one of the privileges. */
    public AccessList readableBy(FormatLevel client) {
        grants.forEach(grant -> client.requireOfClient(grant.privilege().level(), "these grants"));
        return this;
    }
}
