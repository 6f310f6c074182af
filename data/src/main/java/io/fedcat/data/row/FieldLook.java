package io.fedcat.data.row;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Is shown, as a log's records are decoded, those that may have a field which no column reads. Any number of threads may call it. */
public interface FieldLook {
    /** Whether it has not yet seen a record with a value at this key, inside the object whose path is the prefix. */
    boolean isNew(String prefix, String key);

    /** @param keys by their prefixes, those of the record that were new */
    void see(String record, List<Map.Entry<String, String>> keys);

    /** The paths that it has found. It is empty if it could not look at some record. */
    Optional<Set<String>> unread();
}
