package io.fedcat.stores.propose;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.fedcat.data.error.MisfitException;
import io.fedcat.data.error.SchemaAwaitedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Batch;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.FieldUse;
import io.fedcat.data.row.Projection;
import io.fedcat.data.row.RawRecord;
import io.fedcat.data.row.Stamp;
import io.fedcat.data.row.Undecodable;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the fields of a log's records that no column reads. A reader that {@linkplain #columns asks} it shows it each writer's
 * schema, and decodes no record that has one. One thread at a time may use it.
 */
public final class FieldWatch implements Undecodable {
    /** Keys of JSON may be data, and so without number. */
    private static final int MOST_UNREAD = NewFields.MOST_NAMED;

    private static final JsonFactory JSON = new JsonFactory();

    private final Table table;
    private final Source log;
    private final FieldUse use;
    private final boolean wantsJson;
    private final Map<String, Shape> addable = new LinkedHashMap<>();
    private final Set<String> unread = new ConcurrentSkipListSet<>();

    /** Whether a field was dropped that is neither known nor in the schema at hand. */
    private boolean hasUnplacedDrop;

    public FieldWatch(Table table, Source log, boolean wantsJson) {
        this.table = table;
        this.log = log;
        this.use = new FieldUse(table, log);
        this.wantsJson = wantsJson;
    }

    public Projection columns() {
        return Projection.ofJsonText(table, log).asking(this);
    }

    public boolean wantsJson() {
        return wantsJson;
    }

    /** By their paths, those that a schema declares and that can have a column of their own. */
    public Map<String, Shape> addable() {
        return addable;
    }

    /** The paths of all, up to a limit. */
    public Set<String> unread() {
        return unread;
    }

    @Override
    public boolean passesOver(int lane, long position, StoreException why, Supplier<RawRecord> raw) {
        return why instanceof MisfitException && (wantsJson || !SchemaAwaitedException.isBehind(why));
    }

    /** Reads records with its {@link #columns} to their end. */
    public void read(BatchReader records) {
        try (records) {
            for (Batch batch = records.next(); batch != null; batch = records.next()) {
                for (int row = 0; row < batch.size(); row++) {
                    // An ingest sends only the keys that columns had then.
                    if (batch.column(0).get(row) instanceof String text && !text.contains('"' + Stamp.KEY + '"')) {
                        see(text);
                    }
                }
            }
        }
    }

    public void see(DeclaredFields written) {
        if (use.typeAt("").isEmpty()) {
            Map<String, Shape> shapes = written.shapes();
            NewFields setting = log.newFields();
            hasUnplacedDrop = setting != null && log.addsFields() && setting.hasDroppedOtherThan(pathsIn(shapes, ""));
            see(written, shapes, List.of(), "");
        }
    }

    private static Stream<String> pathsIn(Map<String, Shape> fields, String parent) {
        return fields.entrySet().stream().flatMap(field -> {
            String path = FieldUse.join(parent, field.getKey());
            return Stream.concat(
                    Stream.of(path),
                    field.getValue() instanceof Shape.Fields inner ? pathsIn(inner.byName(), path) : Stream.empty());
        });
    }

    /** The catalog keeps only a digest of a dropped path, so one that no schema declares may lie in any value with keys of its own. */
    private boolean mayHoldADrop(DeclaredFields written, Shape shape, List<String> own) {
        if (!hasUnplacedDrop) {
            return false;
        }
        if (shape instanceof Shape.Fields fields) {
            return fields.byName().entrySet().stream()
                    .anyMatch(field -> mayHoldADrop(written, field.getValue(), with(own, field.getKey())));
        }
        return shape instanceof Shape.Entries
                || ((shape == Shape.Vague.MIXED || shape.equals(Shape.TEXT)) && written.hasKeysAt(own));
    }

    private void see(DeclaredFields written, Map<String, Shape> fields, List<String> own, String parent) {
        List<String> wanted = use.stepsFrom(parent).stream()
                .filter(name -> !fields.containsKey(name))
                .toList();
        fields.forEach((name, shape) -> {
            List<String> inner = with(own, name);
            String path = FieldUse.join(parent, name);
            if (!isKnown(path)) {
                path = written.otherNames(inner, wanted)
                        .map(other -> FieldUse.join(parent, other))
                        .filter(this::isKnown)
                        .findFirst()
                        .orElse(path);
            }
            Optional<ColumnType> column = use.typeAt(path);
            if (column.isPresent()) {
                seeInside(written, shape, inner, path, column.get());
            } else if (use.leavesOut(path) || shape == Shape.Vague.ONLY_NULLS) {
                return;
            } else if (use.stepsFrom(path).isEmpty() && !leavesOutPartOf(shape, path)) {
                if (!mayHoldADrop(written, shape, inner)) {
                    addable.merge(path, shape, Shape::or);
                    note(path);
                } else if (shape instanceof Shape.Fields nested) {
                    see(written, nested.byName(), inner, path);
                } else {
                    note(path);
                }
            } else if (shape instanceof Shape.Fields nested) {
                see(written, nested.byName(), inner, path);
            }
        });
    }

    private void seeInside(DeclaredFields written, Shape shape, List<String> own, String parent, ColumnType type) {
        if (shape instanceof Shape.Elements list) {
            seeInside(written, list.element(), own, parent, type);
        } else if (shape instanceof Shape.Entries map) {
            seeInside(written, map.value(), own, parent, type);
        } else if (shape instanceof Shape.Fields fields) {
            FieldUse.structIn(type).ifPresent(struct -> {
                List<String> wanted = struct.children().stream()
                        .map(NestedType.Child::name)
                        .filter(name -> !fields.byName().containsKey(name))
                        .toList();
                fields.byName().forEach((name, inner) -> {
                    String path = FieldUse.join(parent, name);
                    Optional<ColumnType> child = FieldUse.childOf(struct, name)
                            .or(() -> written.otherNames(with(own, name), wanted)
                                    .flatMap(other -> FieldUse.childOf(struct, other).stream())
                                    .findFirst());
                    if (child.isPresent()) {
                        seeInside(written, inner, with(own, name), path, child.get());
                    } else if (!isKnown(path)) {
                        note(path);
                    }
                });
            });
        }
    }

    private boolean isKnown(String path) {
        return use.typeAt(path).isPresent() || !use.stepsFrom(path).isEmpty() || use.leavesOut(path);
    }

    private boolean leavesOutPartOf(Shape shape, String path) {
        if (shape instanceof Shape.Fields fields) {
            for (Map.Entry<String, Shape> field : fields.byName().entrySet()) {
                String inner = FieldUse.join(path, field.getKey());
                if (use.leavesOut(inner) || leavesOutPartOf(field.getValue(), inner)) {
                    return true;
                }
            }
        }
        return use.knowsPartOf(path);
    }

    /** Any number of threads may call this at once. */
    public void see(String record) {
        if (use.typeAt("").isPresent()) {
            return;
        }
        try (JsonParser json = JSON.createParser(record)) {
            json.nextToken();
            seeKeys(json, "", false);
        } catch (IOException pastALimitOfTheParser) {
            // The next record may show the same keys.
        }
    }

    private void seeKeys(JsonParser json, String parent, boolean isParentKept) throws IOException {
        boolean isKept = isParentKept || use.keepsRestOf(parent);
        for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
            String path = FieldUse.join(parent, key);
            JsonToken token = json.nextToken();
            Optional<ColumnType> column = use.typeAt(path);
            if (column.isPresent()) {
                seeInside(json, path, column.get());
            } else if (token == JsonToken.START_OBJECT && use.isWrapper(path)) {
                seeKeys(json, "", isKept);
            } else if (token == JsonToken.START_OBJECT
                    && (!use.stepsFrom(path).isEmpty() || use.keepsRestOf(path))
                    && !use.leavesOut(path)) {
                seeKeys(json, path, isKept);
            } else {
                if (!isKept && token != JsonToken.VALUE_NULL && !unread.contains(path) && !isKnown(path)) {
                    note(path);
                }
                json.skipChildren();
            }
        }
    }

    private void seeInside(JsonParser json, String parent, ColumnType type) throws IOException {
        if (json.currentToken() == JsonToken.START_ARRAY && type instanceof NestedType.ListOf list) {
            while (json.nextToken() != JsonToken.END_ARRAY) {
                seeInside(json, parent, list.element());
            }
        } else if (json.currentToken() == JsonToken.START_OBJECT
                && type instanceof NestedType
                && !(type instanceof NestedType.ListOf)) {
            for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
                boolean isNull = json.nextToken() == JsonToken.VALUE_NULL;
                String path = type instanceof NestedType.MapOf ? parent : FieldUse.join(parent, key);
                Optional<ColumnType> inner =
                        type instanceof NestedType.MapOf map ? Optional.of(map.value()) : FieldUse.childOf(type, key);
                if (inner.isPresent()) {
                    seeInside(json, path, inner.get());
                } else if (!isNull && !isKnown(path)) {
                    note(path);
                }
                json.skipChildren();
            }
        } else {
            json.skipChildren();
        }
    }

    private void note(String path) {
        if (unread.size() < MOST_UNREAD) {
            unread.add("%.1024s".formatted(path));
        }
    }

    private static List<String> with(List<String> path, String name) {
        return Stream.concat(path.stream(), Stream.of(name)).toList();
    }
}
