package io.fedcat.stores.cached;

import io.fedcat.data.util.Sha256;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The store that a chunk's rows came from, and the columns and mappings under which they were read.
 *
 * @param store the source's location and identity, and the envelope of a log's records
 * @param columns by column id
 */
public record ChunkSchema(String source, String store, long schemaId, Map<Integer, Mapped> columns) {
    /**
     * @param field the name of the column's field in the log or row store
     * @param since the id of the schema that set that field
     * @param fileField the column's field id in the cached file
     */
    public record Mapped(ColumnType type, String field, long since, String fileField) {
        public Mapped {
            // An index keeps a type's text, which has no ids.
            type = type.numbered(() -> 0);
        }

        boolean readsTheSameAs(Mapped now) {
            // A float or a struct that is widened is a new field, so its `since` differs. Polars fails on a narrower
            // decimal.
            return field.equals(now.field)
                    && since == now.since
                    && fileField.equals(now.fileField)
                    && (type.equals(now.type) || (type.widensTo(now.type) && type.kind() != ColumnType.Kind.DECIMAL));
        }
    }

    public ChunkSchema {
        columns = Map.copyOf(columns);
    }

    public static ChunkSchema of(Table table, Source source, Source home) {
        Map<Integer, Mapped> columns = new HashMap<>();
        Iterator<Field> fields = source.mapping().iterator();
        Iterator<Field> fileFields = home.mapping().iterator();
        for (Column column : table.schema().columns()) {
            Field field = fields.next();
            columns.put(
                    column.id(),
                    new Mapped(
                            column.type(),
                            field.name(),
                            field.since(),
                            fileFields.next().name()));
        }
        String store = source.location() + "\n" + source.lanes().identity()
                + (source.kind() == SourceKind.LOG && table.schema().recordFormat() == Upsert.Format.DEBEZIUM
                        ? "\ndebezium"
                        : "");
        return new ChunkSchema(source.name(), store, table.schema().id(), columns);
    }

    /** It is the same for two schemas with the same source, store and columns, and for no others. */
    public String identity() {
        ByteWriter out = new ByteWriter().text(source).text(store);
        new TreeMap<>(columns).forEach((id, column) -> CacheCodec.writeColumn(out, id, column));
        return HexFormat.of().formatHex(Sha256.of(out.toArray()));
    }

    /** Whether the rows came from this source, which may have been relocated since, and not from an earlier one with its name. */
    public boolean isOf(ChunkSchema cut, Source cutSource) {
        return source.equals(cut.source)
                && (store.equals(cut.store)
                        || cutSource.mapping().stream()
                                .anyMatch(field -> field.choice().since() <= schemaId));
    }

    /**
     * Compares this schema with that of a cut.
     *
     * @return the ids of the columns that were added since, which the file reads as null; or empty if some column
     *     would not read as it does in the store
     */
    public Optional<List<Integer>> columnsAddedIn(ChunkSchema cut, Source cutSource) {
        if (!source.equals(cut.source) || !store.equals(cut.store)) {
            return Optional.empty();
        }
        Set<String> fileFields =
                columns.values().stream().map(Mapped::fileField).collect(Collectors.toSet());
        List<Integer> added = new ArrayList<>();
        for (Field field : cutSource.mapping()) {
            Mapped now = Objects.requireNonNull(cut.columns.get(field.column()));
            Mapped then = columns.get(field.column());
            if (then == null && field.since() > schemaId && !field.exposed() && !fileFields.contains(now.fileField())) {
                added.add(field.column());
            } else if (then == null || !then.readsTheSameAs(now)) {
                return Optional.empty();
            }
        }
        return Optional.of(added);
    }
}
