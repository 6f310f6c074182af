package io.fedcat.stores.propose;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The fields of a writer's schema. */
public interface DeclaredFields {
    Map<String, Shape> shapes();

    /** Whether the field at this path of records may be a record or a map, though its shape does not say so. */
    boolean hasKeysAt(List<String> path);

    /**
     * The other names that a field has had or will have.
     *
     * @param path of the field, by the writer's names, without any steps for lists and maps
     * @param wanted names that columns read beside it, and that the writer lacks
     */
    Stream<String> otherNames(List<String> path, Collection<String> wanted);
}
