package io.fedcat.data.row;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LogField;
import io.fedcat.model.table.NewFields;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which paths of a log's values the table's columns read, and which it leaves out on purpose. It is safe for any number of threads. */
public final class FieldUse {
    private static final String OWN_KEYS = "fedcat:";
    private static final String AFTER = "after";

    private final NewFields setting;
    private final boolean isDebezium;

    /** By path, the places of the columns that read it. */
    private final Map<String, List<Integer>> read = new HashMap<>();

    /** By the path of each object in which a column's path goes on, the names of the next step. */
    private final Map<String, Set<String>> steps = new HashMap<>();

    private final Set<String> withRest = new HashSet<>();
    private final List<ColumnType> types;
    private final FirstPositions firstPositions;

    public FieldUse(Table table, Source log) {
        this.setting = Objects.requireNonNullElse(log.newFields(), NewFields.DEFAULT);
        this.isDebezium = table.schema().recordFormat() == Upsert.Format.DEBEZIUM;
        this.types = table.schema().columns().stream().map(Column::type).toList();
        List<Field> fields = List.copyOf(log.mapping());
        this.firstPositions = new FirstPositions(log.marks(), fields);
        for (int place = 0; place < fields.size(); place++) {
            LogField field = LogField.of(table, fields.get(place));
            // A record may have a key of exactly the field's name.
            read.computeIfAbsent(fields.get(place).name(), first -> new ArrayList<>())
                    .add(place);
            if (field.part() == LogField.Part.VALUE) {
                String path = inEnvelope(field.path());
                if (field.format() == LogField.Format.RECORD_REST) {
                    withRest.add(path);
                } else {
                    read.computeIfAbsent(path, first -> new ArrayList<>()).add(place);
                }
                for (String rest = path; !rest.isEmpty(); rest = parentOf(rest)) {
                    steps.computeIfAbsent(parentOf(rest), first -> new HashSet<>())
                            .add(rest.substring(rest.lastIndexOf('.') + 1));
                }
            }
        }
    }

    public static String join(String parent, String name) {
        return parent.isEmpty() ? name : parent + "." + name;
    }

    /** The type of the columns that read exactly this path. One that takes the whole value goes first. */
    public Optional<ColumnType> typeAt(String path) {
        return read.getOrDefault(path, List.of()).stream()
                .map(types::get)
                .min(Comparator.comparing(type -> type instanceof NestedType));
    }

    /** The names inside this path at which columns' paths go on. */
    public Set<String> stepsFrom(String path) {
        return steps.getOrDefault(path, Set.of());
    }

    /** Whether it is left out on purpose, or is no data of the row, as the parts of an envelope are. */
    public boolean leavesOut(String path) {
        return path.startsWith(OWN_KEYS)
                || (isDebezium && !path.equals(AFTER) && !path.startsWith(AFTER + "."))
                || (path.equals("schema") && steps.containsKey(ConnectSchemas.PAYLOAD))
                || setting.leavesOut(path);
    }

    /** Whether a known field lies inside this path. */
    public boolean knowsPartOf(String path) {
        return setting.known().stream().anyMatch(known -> known.startsWith(path + "."));
    }

    /** Whether a path that was found unread under an earlier definition still is. */
    public boolean stillLacks(String path) {
        for (String above = path; ; above = parentOf(above)) {
            Optional<ColumnType> column = typeAt(above);
            if (column.isPresent()) {
                return !above.equals(path)
                        && !leavesOut(path)
                        && lacks(column.get(), path.substring(above.length() + (above.isEmpty() ? 0 : 1)));
            }
            if (above.isEmpty() || leavesOut(above)) {
                return above.isEmpty();
            }
        }
    }

    /** The struct that lies in a type, within any lists and as a map's values. */
    public static Optional<ColumnType> structIn(ColumnType type) {
        if (type instanceof NestedType.ListOf list) {
            return structIn(list.element());
        }
        return type instanceof NestedType.MapOf map
                ? structIn(map.value())
                : Optional.of(type).filter(NestedType.Struct.class::isInstance);
    }

    public static Optional<ColumnType> childOf(ColumnType struct, String name) {
        return struct.children().stream()
                .filter(child -> child.name().equals(name))
                .map(NestedType.Child::type)
                .findFirst();
    }

    /** Whether a column keeps the other keys of the JSON object at this path. */
    public boolean keepsRestOf(String path) {
        return withRest.contains(path);
    }

    /** Whether a top-level key of JSON only wraps the record. */
    public boolean isWrapper(String path) {
        return isDebezium && path.equals(ConnectSchemas.PAYLOAD);
    }

    /**
     * The keys of a JSON object that no column reads in this record, or null if there are none. A column that was added later has
     * no value in it, so its key stays.
     */
    @Nullable
    String restOf(Object value, String path, int lane, long position) {
        if (!(value instanceof String text) || !text.startsWith("{")) {
            return null;
        }
        long[] first = firstPositions.in(lane);
        try (JsonParser json = JsonRecords.parsersFor(text.length()).createParser(text.toCharArray())) {
            json.nextToken();
            String rest =
                    restOf(json, text, inEnvelope(path), inner -> isRead(inner, first, position) || leavesOut(inner));
            return rest == null || rest.equals("{}") ? null : rest;
        } catch (IOException e) {
            throw new IllegalArgumentException("expected JSON; found other text", e);
        }
    }

    /** It is null if the object had keys, and all of them go. */
    private @Nullable String restOf(JsonParser json, String text, String parent, Predicate<String> goes)
            throws IOException {
        StringBuilder kept = new StringBuilder();
        boolean hadKeys = false;
        for (String key = json.nextFieldName(); key != null; key = json.nextFieldName()) {
            hadKeys = true;
            String path = join(parent, key);
            JsonToken token = json.nextToken();
            if (goes.test(path)) {
                json.skipChildren();
                continue;
            }
            String value = token == JsonToken.START_OBJECT ? restOf(json, text, path, goes) : valueOf(json, text, path);
            if (value != null) {
                kept.append(kept.isEmpty() ? "\"" : ",\"")
                        .append(JsonStringEncoder.getInstance().quoteAsString(key))
                        .append("\":")
                        .append(value);
            }
        }
        return hadKeys && kept.isEmpty() ? null : "{" + kept + "}";
    }

    /** As it was written, but for the objects in a list. No column's path leads into those, so they lose only what is left out. */
    private String valueOf(JsonParser json, String text, String path) throws IOException {
        if (json.currentToken() != JsonToken.VALUE_STRING && json.currentToken() != JsonToken.START_ARRAY) {
            return json.getText();
        }
        StringBuilder kept = new StringBuilder();
        int from = (int) json.currentTokenLocation().getCharOffset();
        for (int open = json.currentToken() == JsonToken.START_ARRAY ? 1 : 0; open > 0; ) {
            switch (json.nextToken()) {
                case START_ARRAY -> open++;
                case END_ARRAY -> open--;
                case START_OBJECT -> {
                    kept.append(text, from, (int) json.currentTokenLocation().getCharOffset());
                    kept.append(Objects.requireNonNullElse(restOf(json, text, path, this::leavesOut), "{}"));
                    from = (int) json.currentLocation().getCharOffset();
                }
                default -> {}
            }
        }
        json.finishToken();
        return kept.append(text, from, (int) json.currentLocation().getCharOffset())
                .toString();
    }

    private boolean isRead(String path, long[] first, long position) {
        for (int place : read.getOrDefault(path, List.of())) {
            if (position >= first[place]) {
                return true;
            }
        }
        return false;
    }

    private static boolean lacks(ColumnType type, String inner) {
        int dot = inner.indexOf('.');
        return structIn(type)
                .map(struct -> childOf(struct, dot < 0 ? inner : inner.substring(0, dot))
                        .map(child -> dot >= 0 && lacks(child, inner.substring(dot + 1)))
                        .orElse(true))
                .orElse(false);
    }

    private String inEnvelope(String path) {
        return isDebezium ? ConnectSchemas.withinPayload(path) : path;
    }

    public static String parentOf(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('.')));
    }
}
