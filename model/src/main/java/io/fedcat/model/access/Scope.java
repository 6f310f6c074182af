package io.fedcat.model.access;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.Limits;
import io.fedcat.model.table.TableName;

/** Some tables, present and future: all ({@code *}), those of a namespace, or the one called {@code namespace.name}. */
public record Scope(@JsonValue String text) {
    public static final Scope ALL = new Scope("*");

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Scope {
        if (text.contains(".")) {
            TableName.parse(text);
        } else if (!text.equals("*")) {
            Limits.identifier("*, a table or a namespace", text);
        }
    }

    @Override
    public String toString() {
        return text;
    }
}
