package io.fedcat.model.table;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import org.jspecify.annotations.Nullable;

/** A table's name, written {@code namespace.name}. */
public record TableName(String namespace, String name) implements Comparable<TableName> {
    public TableName {
        Limits.identifier("a namespace", namespace);
        Limits.identifier("a table name", name);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static TableName parse(String text) {
        int dot = text.indexOf('.');
        if (dot < 0) {
            throw ErrorCode.MALFORMED.exception("expected a table as namespace.name; found '%.200s'", text);
        }
        return new TableName(text.substring(0, dot), text.substring(dot + 1));
    }

    public static TableName read(ByteReader in) {
        return new TableName(in.commonText(), in.text());
    }

    public static ByteWriter write(ByteWriter out, TableName table) {
        return out.text(table.namespace).text(table.name);
    }

    /** Every commit and every cut compares names, and a record's own method is slow until it has been compiled. */
    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof TableName table && name.equals(table.name) && namespace.equals(table.namespace));
    }

    @Override
    public int hashCode() {
        return 31 * namespace.hashCode() + name.hashCode();
    }

    @Override
    public int compareTo(TableName other) {
        int byNamespace = namespace.compareTo(other.namespace);
        return byNamespace != 0 ? byNamespace : name.compareTo(other.name);
    }

    @JsonValue
    @Override
    public String toString() {
        return namespace + "." + name;
    }
}
