package io.fedcat.model.report;

import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Grant;
import java.util.List;

/** The keys and grants that are the asker's own, or that it may change. */
public record AccessList(List<AccessKey> keys, List<Grant> grants) {
    public AccessList {
        keys = List.copyOf(keys);
        grants = List.copyOf(grants);
    }
}
