package io.fedcat.catalog.rules;

import io.fedcat.catalog.tables.Marks;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.schema.Column;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Makes new sources and new lanes. */
final class Sources {
    private Sources() {}

    /** Every field is exposed, so that no work done before the source was attached can apply to it. */
    static Source of(SourceSpec spec, Table table, long version, FormatLevel level) {
        Source unmapped = NewFieldRules.defined(withBounds(spec, version), spec);
        Map<String, String> named = new TreeMap<>();
        spec.mapping().forEach((column, field) -> {
            if (named.put(ColumnEditor.key(column), field) != null) {
                throw badMapping(spec, "two for", column);
            }
        });
        MappingEditor mapping = new MappingEditor(unmapped, Marks.NONE, version);
        Set<String> besideAttached = idsBesideAttached(table);
        for (Column column : table.schema().columns()) {
            String usual = defaultField(unmapped, column, besideAttached);
            usual = spec.kind() == SourceKind.LOG
                    ? table.schema().recordFormat().pathOf(usual)
                    : usual;
            String field = spec.mapping().isEmpty() ? usual : named.remove(ColumnEditor.key(column.name()));
            if (field == null && !(spec.kind() == SourceKind.LOG && level.has(FormatLevel.LEVEL_12))) {
                throw badMapping(spec, "none for", column.name());
            }
            mapping.map(column, field == null ? usual : field, level);
        }
        if (!named.isEmpty()) {
            throw badMapping(
                    spec,
                    "one for the unknown column",
                    named.keySet().iterator().next());
        }
        return mapping.build();
    }

    /** A stock engine needs one id for a column in all file stores, also if it was added beside attached history. */
    private static String defaultField(Source source, Column column, Set<String> besideAttached) {
        String lifted = source.fieldBesideAttached(column);
        return besideAttached.contains(lifted)
                ? lifted
                : Source.freshField(source.kind(), source.fieldOffset(), column);
    }

    /** The table's first own file store has no other to follow. It lifts the columns that the attached files lack. */
    private static Set<String> idsBesideAttached(Table table) {
        boolean isFirst = table.sources().stream()
                .noneMatch(source -> source.kind() == SourceKind.FILES && !source.showsAttachedTable());
        return table.sources().stream()
                .filter(source -> source.kind() == SourceKind.FILES && (isFirst || !source.showsAttachedTable()))
                .flatMap(source -> source.mapping().stream())
                .filter(field -> Long.parseLong(field.name()) > Source.LAST_OWNER_FIELD)
                .map(field -> isFirst ? Integer.toString(Source.LAST_OWNER_FIELD + field.column()) : field.name())
                .collect(Collectors.toSet());
    }

    private static CatalogException badMapping(SourceSpec spec, String found, String column) {
        return ErrorCode.BAD_MAPPING.exception(
                "expected one field for each column in the mapping of '%s'; found %s '%s'", spec.name(), found, column);
    }

    private static Source withBounds(SourceSpec spec, long version) {
        Source bare = new Source(
                        spec.name(), spec.kind(), spec.location(), spec.fieldOffset(), List.of(), LaneBounds.NONE)
                .moving(spec.move())
                .identifiedAs(spec.identity());
        if (spec.kind() != SourceKind.FILES) {
            return withLanes(bare, spec.start().size() == 0 ? LaneVector.zeros(spec.lanes()) : spec.start());
        }
        SourceSpec.ExistingSnapshot existing = spec.snapshot();
        if (existing != null && FileToken.of(existing.metadata()).isPresent()) {
            throw ErrorCode.MALFORMED.exception(
                    "expected a snapshot that fedcat did not write, since its table's collector would delete it; found '%s'",
                    existing.metadata());
        }
        return bare.with(
                existing == null
                        ? FileBounds.NONE
                        : new FileBounds(new Snapshot(existing.id(), existing.metadata(), version), List.of()));
    }

    /** Appends empty lanes at these positions. */
    static Source withLanes(Source source, LaneVector positions) {
        LaneBounds old = source.lanes();
        int count = old.count() + positions.size();
        Limits.atMost("lanes", count, Limits.LANES_PER_SOURCE);
        LaneVector revision = old.revision()
                .edit(source.kind() == SourceKind.ROWS || old.revision().size() > 0 ? count : 0)
                .build();
        return source.with(
                new LaneBounds(append(old.start(), positions), append(old.end(), positions), revision, old.identity()));
    }

    private static LaneVector append(LaneVector head, LaneVector tail) {
        if (head.size() == 0) {
            return tail;
        }
        LaneVector.Editor joined = head.edit(head.size() + tail.size());
        for (int lane = 0; lane < tail.size(); lane++) {
            joined.set(head.size() + lane, tail.get(lane));
        }
        return joined.build();
    }
}
