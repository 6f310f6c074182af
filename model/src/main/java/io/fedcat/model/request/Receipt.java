package io.fedcat.model.request;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.retention.Pin;
import java.util.List;

/** What a saved request did. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Receipt.Committed.class, name = "committed"),
    @JsonSubTypes.Type(value = Receipt.Granted.class, name = "granted"),
    @JsonSubTypes.Type(value = Receipt.Renewed.class, name = "renewed"),
    @JsonSubTypes.Type(value = Receipt.Pinned.class, name = "pinned"),
    @JsonSubTypes.Type(value = Receipt.Released.class, name = "released"),
    @JsonSubTypes.Type(value = Receipt.AccessChanged.class, name = "access_changed")
})
public sealed interface Receipt {
    record Committed(long version) implements Receipt {}

    record Granted(Claim claim) implements Receipt {}

    /** The claims were renewed, except for those that had {@code ended}. */
    record Renewed(List<Long> ended) implements Receipt {
        public Renewed {
            ended = List.copyOf(ended);
        }
    }

    record Pinned(Pin pin) implements Receipt {}

    record Released() implements Receipt {}

    record AccessChanged() implements Receipt {}
}
