package io.fedcat.stores.attach;

import io.fedcat.data.error.StoreException;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.schema.NestedType;
import io.fedcat.model.table.UnreadField;
import io.fedcat.stores.attach.ExistingTable.ExistingField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Matches one column to an owner's field at every depth. An inner field is found by its name, in any case, and from then on by its id. */
final class InnerFields {
    private static final String ADVICE = "To go by the present names, give the column with --map";

    /** Begins the noted name of a dropped field, so that no reader takes its values. */
    private static final String DROPPED = "\6";

    private final ExistingField top;
    private final Function<ExistingField, Set<String>> earlierNames;
    private final Map<String, Integer> notes = new HashMap<>();
    private boolean renames;

    /** The table's names for the fields that the owner has dropped. Those from before the earlier snapshot begin with {@link #DROPPED}. */
    private final Map<Integer, String> dropped = new HashMap<>();

    /** @param earlierNames those by which the table may have known a field so far */
    private InnerFields(ExistingField top, Function<ExistingField, Set<String>> earlierNames) {
        this.top = top;
        this.earlierNames = earlierNames;
    }

    /**
     * Returns the {@link FieldNotes} for the column's readers.
     *
     * @param earlier those of the snapshot in which the column had this field, if there is one
     * @throws StoreException if the column cannot be read from the field
     */
    static Map<String, Integer> match(ColumnType column, ExistingField top, Optional<FieldNotes> earlier) {
        Map<Integer, String> noted = earlier.map(some -> some.namesIn(top.id())).orElse(Map.of());
        InnerFields fields = new InnerFields(
                top,
                field -> earlier.isPresent() && noted.isEmpty()
                        ? Stream.concat(Stream.of(field.name()), field.formerNames().stream())
                                .collect(Collectors.toSet())
                        : Stream.ofNullable(noted.get(field.id())).collect(Collectors.toSet()));
        fields.dropped.putAll(noted);
        fields.keepAllIn(top);
        fields.match(top, column, "");
        if (fields.renames) {
            // A release that goes by the names in the files then fails, where it would read another field or null.
            top.children().stream()
                    .flatMap(child -> Stream.concat(Stream.of(child.name()), child.formerNames().stream()))
                    .forEach(name -> fields.notes.put(
                            FieldNotes.keyOfMisleading(top.id(), List.of(top.name(), name)),
                            ManifestListPointer.NO_FIELD));
        }
        return fields.notes;
    }

    /** The notes for a column that may be remapped to a field. It needs none if the files' names will do. */
    static Map<String, Integer> ofUnread(ExistingField top) {
        InnerFields fields = new InnerFields(top, field -> Set.of());
        if (top.children().stream().anyMatch(InnerFields::hasRenames)) {
            fields.noteAllIn(top);
        }
        return fields.notes;
    }

    private void keepAllIn(ExistingField field) {
        dropped.remove(field.id());
        field.children().forEach(this::keepAllIn);
    }

    private static boolean hasRenames(ExistingField field) {
        return !field.formerNames().isEmpty() || field.children().stream().anyMatch(InnerFields::hasRenames);
    }

    private void match(ExistingField theirs, ColumnType own, String path) {
        String where = path.isEmpty() ? "" : "at '%s' ".formatted(path.substring(1));
        ColumnType type = theirs.type();
        if (type == null
                || !(own instanceof NestedType
                        ? type.getClass() == own.getClass()
                        : type.equals(own) || type.widensTo(own))) {
            throw new StoreException(
                    "%sneeds a field of type %s or narrower; found %s".formatted(where, own, theirs.typeName()));
        }
        if (theirs.misfit() != null) {
            throw new StoreException("%sneeds its field as a %s in every file, but %s. Have the owner rewrite that file"
                    .formatted(where, theirs.typeName(), theirs.misfit()));
        }
        Map<String, ExistingField> byName = namesOf(theirs, own, where);
        if (own instanceof NestedType && own.children().stream().noneMatch(child -> byName.containsKey(child.name()))) {
            throw new StoreException(
                    "%sneeds a field that shares some part with %s; found %s".formatted(where, own, theirs.typeName()));
        }
        byName.forEach((name, child) -> {
            note(child, name);
            own.children().stream()
                    .filter(wanted -> wanted.name().equalsIgnoreCase(name))
                    .findAny()
                    .ifPresentOrElse(wanted -> match(child, wanted.type(), path + "." + name), () -> {
                        noteAllIn(child);
                        noteTypes(child, path + "." + name, theirs);
                    });
        });
        // A reader must know of all namesakes in order to refuse a field that is added for one of them.
        theirs.children().stream()
                .filter(child -> !byName.containsValue(child)
                        && own.children().stream()
                                .noneMatch(wanted -> wanted.name().equalsIgnoreCase(child.name())))
                .forEach(child -> note(child, child.name()));
        renames |= theirs.children().stream()
                .anyMatch(child -> !child.formerNames().isEmpty() || !child.equals(byName.get(child.name())));
    }

    /** The fields that the table reads keep their names. The others have the owner's, as far as those are free. */
    private Map<String, ExistingField> namesOf(ExistingField theirs, ColumnType own, String where) {
        Map<String, ExistingField> byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        List<ExistingField> left = new ArrayList<>(theirs.children());
        for (Function<ExistingField, Set<String>> names :
                List.<Function<ExistingField, Set<String>>>of(earlierNames, field -> Set.of(field.name()))) {
            for (NestedType.Child wanted : own.children()) {
                List<ExistingField> found = left.stream()
                        .filter(field -> !byName.containsKey(wanted.name())
                                && names.apply(field).stream().anyMatch(wanted.name()::equalsIgnoreCase))
                        .toList();
                List<ExistingField> best = found.size() < 2
                        ? found
                        : found.stream()
                                .filter(field -> names.apply(field).contains(wanted.name()))
                                .toList();
                boolean isReplaced = best.size() == 1
                        && earlierNames.apply(best.get(0)).stream().noneMatch(wanted.name()::equalsIgnoreCase)
                        && (wasDropped(wanted.name())
                                || (wasDropped(DROPPED + wanted.name())
                                        && !best.get(0).formerNames().isEmpty()));
                if (isReplaced) {
                    throw new StoreException("%sfinds another field in place of the dropped '%s'. %s"
                            .formatted(where, wanted.name(), ADVICE));
                } else if (best.size() == 1) {
                    byName.put(wanted.name(), best.get(0));
                    left.remove(best.get(0));
                } else if (!found.isEmpty()) {
                    throw new StoreException("%sfinds several fields for '%s': %s. %s"
                            .formatted(
                                    where,
                                    wanted.name(),
                                    found.stream().map(ExistingField::name).toList(),
                                    ADVICE));
                }
            }
        }
        own.children().stream()
                .map(NestedType.Child::name)
                .filter(name -> !byName.containsKey(name))
                .forEach(this::noteIfDropped);
        left.forEach(field -> byName.putIfAbsent(field.name(), field));
        return byName;
    }

    private boolean wasDropped(String name) {
        return dropped.values().stream().anyMatch(name::equalsIgnoreCase);
    }

    /** The owner may give its name to another field in any later snapshot. */
    private void noteIfDropped(String name) {
        dropped.forEach((id, noted) -> {
            if (noted.equalsIgnoreCase(name) || noted.equalsIgnoreCase(DROPPED + name)) {
                notes.put(FieldNotes.keyOfName(id, DROPPED + name), top.id());
            }
        });
    }

    /** See {@link UnreadField}. No field of a table has a dot in its name. */
    private void noteTypes(ExistingField unread, String path, ExistingField parent) {
        if (unread.name().contains(".")) {
            return;
        }
        boolean hasNamesake = parent.children().stream()
                        .filter(other -> other.name().equalsIgnoreCase(unread.name()))
                        .count()
                > 1;
        String type = UnreadField.textOf(hasNamesake || unread.misfit() != null ? null : unread.type());
        notes.put(
                new UnreadField(
                                Integer.toString(top.id()),
                                List.of(path.substring(1).split("\\.", -1)),
                                type)
                        .key(),
                ManifestListPointer.NO_FIELD);
        unread.children().forEach(child -> noteTypes(child, path + "." + child.name(), unread));
    }

    /** The table may gain such a field at any time. */
    private void noteAllIn(ExistingField unread) {
        unread.children().forEach(child -> {
            note(child, child.name());
            noteAllIn(child);
        });
    }

    private void note(ExistingField field, String name) {
        notes.put(FieldNotes.keyOfName(field.id(), name), top.id());
    }
}
