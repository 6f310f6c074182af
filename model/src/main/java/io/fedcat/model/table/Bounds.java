package io.fedcat.model.table;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** Which of a store's contents belong to the table. Whatever else the store holds is invisible. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
    @JsonSubTypes.Type(value = LaneBounds.class, name = "lanes"),
    @JsonSubTypes.Type(value = FileBounds.class, name = "files")
})
public sealed interface Bounds permits LaneBounds, FileBounds {}
