package io.fedcat.catalog.rules;

import io.fedcat.catalog.tables.RetiredKeys;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.change.Alter;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.Noticeable;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.codec.PackedList;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Refuses the {@link Noticeable} changes that lack their notice, in a catalog that has had a backup. */
final class NoticeRules {
    private NoticeRules() {}

    static boolean concern(Change change) {
        return change instanceof Noticeable || change instanceof DetachSource;
    }

    /** @param draft has had the change applied, so that any other refusal comes before a notice is written for nothing */
    static void apply(Draft draft, Table before, Change change) {
        TableState after = draft.get(change.table());
        boolean noticed = change instanceof Noticeable noticeable && noticeable.noticed();
        if (!(change instanceof RelocateSource relocation)) {
            RetiredKeys retired = retire(after.retiredKeys(), keysOnlyIn(before, after.table()));
            if (!noticed) {
                requireNoKeyOfAnother(retired, before, after.table(), change);
            }
            // Otherwise the keys stay, so that each one that is used again gets a notice which names it.
            draft.put(after.with(noticed && retired.overflowed() ? retired.afterANotice() : retired));
        } else if (!noticed && leaves(before.source(relocation.source()), relocation.location())) {
            throw needed("moves '%s' to a place that they do not know".formatted(relocation.source()));
        }
    }

    /** Nothing is written to an attached table, and a log's options lead nowhere else. */
    private static boolean leaves(Source source, String location) {
        return source.kind() == SourceKind.LOG
                ? !LogOverlap.withoutOptions(source.location()).equals(LogOverlap.withoutOptions(location))
                : !source.showsAttachedTable() && !source.location().equals(location);
    }

    private static RetiredKeys retire(RetiredKeys earlier, List<Field> left) {
        RetiredKeys retired = earlier;
        for (Field field : left) {
            // Editors may add and drop these by the thousand, so they are told by their form.
            retired = SchemaEdit.Add.isUnique(field.name()) ? retired : retired.plus(field);
        }
        return retired;
    }

    private static void requireNoKeyOfAnother(RetiredKeys retired, Table before, Table after, Change change) {
        if (change instanceof AttachSource attach && attach.source().kind() == SourceKind.LOG && retired.cleared()) {
            throw needed("attaches a log that may lack the notice of a key that was used again");
        }
        for (Field given : keysOnlyIn(after, before)) {
            boolean isNewAndUnique = change instanceof Alter
                    && SchemaEdit.Add.isUniqueOf(given.name(), after.schema().id());
            if (!isNewAndUnique && (SchemaEdit.Add.isUnique(given.name()) || retired.wasAnothers(given))) {
                throw needed("gives a column the key '%.200s', which they may read as another".formatted(given.name()));
            }
        }
    }

    /** The fields of one table's logs whose column has another key, or none, in the other's log of that name. */
    private static List<Field> keysOnlyIn(Table one, Table other) {
        return one.sources().stream()
                .filter(source -> source.kind() == SourceKind.LOG)
                .flatMap(log -> keysOnlyIn(
                        log.mapping(),
                        other.find(log.name()).map(Source::mapping).orElse(List.of())))
                .toList();
    }

    /** It reads only the chunks that differ, since a table may be wide. */
    private static Stream<Field> keysOnlyIn(List<Field> mapping, List<Field> otherMapping) {
        PackedList<Field> one = PackedList.of(Field.PACKING, mapping);
        PackedList<Field> other = PackedList.of(Field.PACKING, otherMapping);
        Set<Map.Entry<Integer, String>> shared =
                other.itemsBeyond(one).map(NoticeRules::meaning).collect(Collectors.toSet());
        return one.itemsBeyond(other).filter(field -> !shared.contains(meaning(field)));
    }

    private static Map.Entry<Integer, String> meaning(Field field) {
        return Map.entry(field.column(), field.name());
    }

    private static CatalogException needed(String what) {
        return ErrorCode.NOTICE_NEEDED.exception(
                "expected a notice in the stores for the earlier backups, since this change %s; found none."
                        + " The fedcat command leaves one. To take the risk, set 'noticed'",
                what);
    }
}
