package io.fedcat.model.request;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.access.AccessKey;
import io.fedcat.model.access.Grant;
import io.fedcat.model.codec.Omittable;
import java.util.List;
import java.util.stream.Stream;

/**
 * Changes keys and grants, all together or not at all. What is removed goes first, and must exist.
 *
 * @param removeKeys by {@link AccessKey#id}
 */
public record ChangeAccess(
        @Omittable List<AccessKey> addKeys,
        @Omittable List<String> removeKeys,
        @Omittable List<Grant> addGrants,
        @Omittable List<Grant> removeGrants)
        implements Request<Receipt.AccessChanged> {
    public ChangeAccess {
        int edits = addKeys.size() + removeKeys.size() + addGrants.size() + removeGrants.size();
        Limits.between("keys and grants", edits, 1, Limits.CHANGES_PER_COMMIT);
        removeKeys.forEach(id -> Limits.text("the id of a key", id));
        addKeys = List.copyOf(addKeys);
        removeKeys = List.copyOf(removeKeys);
        addGrants = List.copyOf(addGrants);
        removeGrants = List.copyOf(removeGrants);
    }

    public static ChangeAccess addKey(AccessKey key, Grant... grants) {
        return new ChangeAccess(List.of(key), List.of(), List.of(grants), List.of());
    }

    public static ChangeAccess removeKey(String id) {
        return new ChangeAccess(List.of(), List.of(id), List.of(), List.of());
    }

    public static ChangeAccess addGrants(Grant... grants) {
        return new ChangeAccess(List.of(), List.of(), List.of(grants), List.of());
    }

    public static ChangeAccess removeGrants(Grant... grants) {
        return new ChangeAccess(List.of(), List.of(), List.of(), List.of(grants));
    }

    @Override
    public FormatLevel level() {
        return Stream.concat(addGrants.stream(), removeGrants.stream())
                .map(grant -> grant.privilege().level())
                .reduce(FormatLevel.OLDEST, FormatLevel::max);
    }
}
