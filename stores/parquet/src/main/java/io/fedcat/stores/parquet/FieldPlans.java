package io.fedcat.stores.parquet;

import io.fedcat.data.row.BatchColumn;
import io.fedcat.data.row.NestedValues;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/** Finds how the chunks of another writer's field make the values of a column. */
final class FieldPlans {
    interface Chunks {
        ChunkDecoder of(SchemaElement leaf, int maxDefinition, int maxRepetition);
    }

    private final Chunks chunks;
    private final NestedValues.Scalars fitting;

    private final Predicate<String> isUnread;

    /** @param isUnread tells by its name whether an inner field may be passed over */
    FieldPlans(Chunks chunks, NestedValues.Scalars fitting, Predicate<String> isUnread) {
        this.isUnread = isUnread;
        this.chunks = chunks;
        this.fitting = fitting;
    }

    /** It is empty unless the two have the same shape. */
    Optional<FieldDecoder> of(StoredField field, ColumnType type) {
        return of(field, type, 0, 0);
    }

    /** The levels are those of what the field lies in. */
    private Optional<FieldDecoder> of(StoredField field, ColumnType type, int definition, int repetition) {
        if (field.isRepeated()) {
            return type instanceof NestedType.ListOf list
                    ? repeating(
                            definition,
                            repetition,
                            List.of(present(field, list.element(), definition + 1, repetition + 1)))
                    : Optional.empty();
        }
        boolean isOptional = field.element().getRepetition_type() == FieldRepetitionType.OPTIONAL;
        return present(field, type, definition + (isOptional ? 1 : 0), repetition);
    }

    /** The levels are those of one value of the field that is not null. */
    private Optional<FieldDecoder> present(StoredField field, ColumnType type, int definition, int repetition) {
        if (field.children().isEmpty()) {
            return Optional.of(field.element())
                    .filter(SchemaElement::isSetType)
                    .map(leaf -> FieldDecoder.ofLeaf(chunks.of(leaf, definition, repetition), setterOf(leaf, type)));
        }
        if (!field.isListOrMap()) {
            return type instanceof NestedType.Struct ? struct(field, type, definition, repetition) : Optional.empty();
        }
        StoredField entry = field.children().get(0);
        if (field.isList() && type instanceof NestedType.ListOf list) {
            return entry.wrapsElementOf(field)
                    ? repeating(
                            definition,
                            repetition,
                            List.of(of(entry.children().get(0), list.element(), definition + 1, repetition + 1)))
                    : of(entry, type, definition, repetition);
        }
        if (!field.isList() && entry.children().size() == 2 && type instanceof NestedType.MapOf map) {
            return repeating(
                    definition,
                    repetition,
                    List.of(
                            of(entry.children().get(0), map.key(), definition + 1, repetition + 1),
                            of(entry.children().get(1), map.value(), definition + 1, repetition + 1)));
        }
        return Optional.empty();
    }

    private Optional<FieldDecoder> struct(StoredField field, ColumnType type, int definition, int repetition) {
        Map<String, StoredField> unused = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        field.children().forEach(child -> unused.put(child.element().getName(), child));
        boolean hasDistinctNames = unused.size() == field.children().size();
        List<Optional<FieldDecoder>> children = new ArrayList<>();
        for (NestedType.Child child : type.children()) {
            StoredField stored = unused.remove(child.name());
            children.add(
                    stored == null
                            ? Optional.of(FieldDecoder.ofNulls())
                            : of(stored, child.type(), definition, repetition));
        }
        return all(children)
                .filter(found -> hasDistinctNames && unused.keySet().stream().allMatch(isUnread))
                .map(found -> unused.size() == field.children().size()
                        ? FieldDecoder.ofNullFields(
                                definition, repetition, found, firstChunkIn(field, definition, repetition))
                        : FieldDecoder.ofGroup(false, definition, repetition, found));
    }

    /** The levels are those of one value of the field that is not null. */
    private ChunkDecoder firstChunkIn(StoredField field, int definition, int repetition) {
        if (field.children().isEmpty()) {
            return chunks.of(field.element(), definition, repetition);
        }
        StoredField first = field.children().get(0);
        boolean mayLack = first.isRepeated() || first.element().getRepetition_type() == FieldRepetitionType.OPTIONAL;
        return firstChunkIn(first, definition + (mayLack ? 1 : 0), repetition + (first.isRepeated() ? 1 : 0));
    }

    private static Optional<FieldDecoder> repeating(
            int definition, int listsAbove, List<Optional<FieldDecoder>> children) {
        return all(children).map(found -> FieldDecoder.ofGroup(true, definition, listsAbove + 1, found));
    }

    static Optional<List<FieldDecoder>> all(List<Optional<FieldDecoder>> each) {
        return each.contains(Optional.empty())
                ? Optional.empty()
                : Optional.of(each.stream().map(Optional::orElseThrow).toList());
    }

    private FieldDecoder.Setter setterOf(SchemaElement leaf, ColumnType type) {
        StoredShortcut shortcut = StoredShortcut.of(leaf, type);
        PhysicalValues meaning = new PhysicalValues(leaf);
        return new FieldDecoder.Setter() {
            @Override
            public void set(ChunkDecoder chunk, BatchColumn column, int row) {
                if (!shortcut.trySet(chunk, column, row)) {
                    column.set(row, fitting.fit(meaning.valueOf(chunk.stored()), type));
                }
            }

            @Override
            public int setMany(ChunkDecoder chunk, BatchColumn column, int from, int to) {
                return shortcut.setMany(chunk, column, from, to);
            }
        };
    }
}
