package io.fedcat.catalog.rules;

import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.history.Summaries;
import io.fedcat.catalog.tables.Marks;
import io.fedcat.catalog.tables.TableState;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.change.AddLanes;
import io.fedcat.model.change.AttachSource;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.LayoutSpec;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SetBadRecords;
import io.fedcat.model.change.SetLayout;
import io.fedcat.model.change.SetMovePolicy;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.History;
import io.fedcat.model.schema.Column;
import io.fedcat.model.schema.RowLayout;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.schema.Upsert;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.KeyedDefinition;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Creates and drops tables, and changes which sources and lanes they have. */
final class Definitions {
    private Definitions() {}

    static History.Note create(Draft draft, CreateTable create) {
        if (draft.has(create.table())) {
            throw ErrorCode.TABLE_EXISTS.exception("expected a name that no table has; found %s", create.table());
        }
        ColumnEditor editor = new ColumnEditor(List.of(), 0);
        create.columns().forEach(column -> editor.add(column.name(), column.type(), column.key()));
        Schema plain = new Schema(draft.version(), editor.build());
        Upsert upsert = create.upsert() == null ? null : create.upsert().in(plain);
        Table table = new Table(
                create.table(),
                draft.newTableId(),
                0,
                new Schema(
                        plain.id(),
                        plain.columns(),
                        upsert,
                        new LayoutSpec(create.partitionBy(), create.sortBy()).in(plain)),
                List.of(),
                draft.catalogId());
        for (SourceSpec spec : create.sources()) {
            table = attached(table, spec, draft);
            // Each source repeats the names of all columns, so the whole table may be many times the request.
            draft.requireRoomFor(
                    table.name(), TableState.of(table, editor.lastId()).estimatedBytes());
        }
        TableState state = TableState.of(table, editor.lastId());
        for (Source source : table.sources()) {
            state = withNewLanes(state.withAttached(source.name(), draft.version()), source, 0);
        }
        define(draft, state);
        return new History.Note(
                "create_table",
                0,
                Summaries.count(create.columns().size(), "column") + ", "
                        + Summaries.count(create.sources().size(), "source"));
    }

    static History.Note drop(Draft draft, DropTable drop) {
        Table table = draft.get(drop.table()).table();
        SchemaFit.requireCurrent(table, drop.schemaId());
        draft.remove(table.name());
        draft.endClaims(table.name(), claim -> true);
        return new History.Note("drop_table", 0, "table id " + table.id());
    }

    static History.Note attach(Draft draft, AttachSource attach) {
        TableState state = draft.get(attach.table());
        SchemaFit.requireReplaceable(state.table(), attach.schemaId(), draft.version());
        if (attach.replace()) {
            state = withoutReplaced(draft, state, attach.source().name());
        }
        requireOwnOrigins(state, attach.source());
        if (attach.source().kind() == SourceKind.ROWS) {
            requireUnusedRowStoreName(state, attach.source().name());
        }
        if (attach.source().kind() == SourceKind.LOG
                && (attach.source().mapping().isEmpty() || draft.level().has(FormatLevel.LEVEL_12))) {
            requireKeysAreNames(state, attach.source());
            requireNoAbandonedKey(state, attach.source());
        }
        state = state.with(attached(state.table(), attach.source(), draft));
        Source source = state.table().source(attach.source().name());
        state = state.withAttached(source.name(), draft.version());
        if (source.kind() == SourceKind.LOG) {
            // Checked here, so that detaching is never refused.
            long logs = state.table().sources().stream()
                    .filter(each -> each.kind() == SourceKind.LOG)
                    .count();
            Limits.atMost(
                    "logs in the life of a table", state.intake().detached().size() + logs, Limits.LOGS_EVER);
            state = state.with(state.tally().plusSkipped(source.name(), neverPublishedOf(state, source)));
            TableState unadmitted = state;
            state = LogOverlap.admit(state, source, attach, draft.hasEdited(attach.table()), draft.level());
            KeyedRules.requireResumable(unadmitted, state.table(), state.table().source(source.name()));
        }
        define(draft, state);
        return new History.Note(
                "attach_source",
                0,
                attach.source().name() + ", of the kind " + attach.source().kind()
                        + (attach.replace() ? ", replaced" : ""));
    }

    static History.Note detach(Draft draft, DetachSource detach) {
        TableState state = draft.get(detach.table());
        Table table = state.table();
        SchemaFit.requireReplaceable(table, detach.schemaId(), draft.version());
        Source source = table.source(detach.source());
        boolean empty = source.bounds() instanceof LaneBounds lanes
                ? lanes.start().equals(lanes.end())
                : source.bounds().equals(FileBounds.NONE);
        if (detach.discard() && !source.showsAttachedTable()) {
            Continuity.requireKind(source, SourceKind.LOG);
        } else if (!detach.discard() && !empty) {
            throw ErrorCode.SOURCE_NOT_EMPTY.exception(
                    "expected '%s' to show no rows; found that it does. %s",
                    source.name(),
                    source.showsAttachedTable()
                            ? "To let them leave the table, detach it with --discard"
                            : "Hand them off first");
        }
        if (draft.level().has(FormatLevel.LEVEL_18)
                && table.editStore().filter(source::equals).isPresent()
                && table.sources().stream().anyMatch(Source::hasFileOfSums)) {
            throw ErrorCode.SOURCE_NOT_EMPTY.exception(
                    "expected '%s' to hold nothing; found the checksums of an attached table's files. Detach that first, or attach it again with --replace --no-checksums",
                    source.name());
        }
        List<Source> others = table.sources().stream()
                .filter(other -> !other.name().equals(source.name()))
                .map(other ->
                        other.move() != null && other.move().to().equals(source.name()) ? other.moving(null) : other)
                .toList();
        TableState rest = state.with(
                        redefined(table, draft.version(), table.schema().columns(), others))
                .withMarks(source.name(), Marks.NONE)
                .withDetached(source.name());
        define(
                draft,
                switch (source.kind()) {
                    case LOG -> withoutLog(rest, source, table, draft.level());
                    case ROWS ->
                        (draft.level().has(FormatLevel.LEVEL_15)
                                        ? rest.with(rest.tally().detaching(source, draft.version()))
                                        : rest)
                                .withoutRowStore(source.name());
                    case FILES -> rest;
                });
        draft.endClaims(table.name(), claim -> claim.source().equals(source.name()));
        return new History.Note("detach_source", 0, source.name() + (empty ? "" : ", discarding its rows"));
    }

    static History.Note relocate(Draft draft, RelocateSource relocate) {
        TableState state = draft.get(relocate.table());
        Table table = state.table();
        SchemaFit.requireReplaceable(table, relocate.schemaId(), draft.version());
        Source before = table.source(relocate.source());
        if (relocate.bounds() != null && !relocate.bounds().equals(before.bounds())) {
            throw ErrorCode.BOUND_BEHIND.exception(
                    "expected '%s' to have the bounds that were checked at its new location; found that it has changed since",
                    before.name());
        }
        Source after = reidentified(state, before, relocate.identity()).at(relocate.location());
        requirePlainUrl(after.name(), after.kind(), after.location());
        // A source that has no marker may be given one where it is.
        boolean getsMarker = before.marker() == null && after.marker() != null;
        for (Source other : table.sources()) {
            if (other.kind() == after.kind()
                    && other.location().equals(after.location())
                    && !(getsMarker && other.name().equals(after.name()))) {
                throw ErrorCode.SOURCE_EXISTS.exception(
                        "expected a location that no source has; found that %s has '%s' at '%s'",
                        table.name(), other.name(), other.location());
            }
        }
        if (after.kind() == SourceKind.LOG) {
            requireRecognizable(state, before, after);
            LogOverlap.requireNone(state, after);
            if (draft.level().has(FormatLevel.LEVEL_14)
                    && !Objects.equals(before.lanes().identity(), after.lanes().identity())) {
                LogOverlap.requireNothingToResume(state, after, draft.level());
            }
        }
        define(
                draft,
                state.with(redefined(
                        table,
                        draft.version(),
                        table.schema().columns(),
                        table.with(after).sources())));
        // A mover writes to a file store under a claim on another source.
        draft.endClaims(
                table.name(),
                claim -> after.kind() == SourceKind.FILES || claim.source().equals(after.name()));
        return new History.Note("relocate_source", 0, after.name() + ", to " + after.location());
    }

    static History.Note setMovePolicy(Draft draft, SetMovePolicy set) {
        TableState state = draft.get(set.table());
        Table table = state.table();
        SchemaFit.requireReplaceable(table, set.schemaId(), draft.version());
        List<Source> sources =
                table.with(table.source(set.source()).moving(set.move())).sources();
        define(
                draft,
                state.with(redefined(table, draft.version(), table.schema().columns(), sources)));
        return new History.Note(
                "set_move_policy", 0, set.source() + ", " + (set.move() == null ? "not moved" : set.move()));
    }

    static History.Note setLayout(Draft draft, SetLayout set) {
        TableState state = draft.get(set.table());
        Table table = state.table();
        Schema old = table.schema();
        SchemaFit.requireReplaceable(table, set.schemaId(), draft.version());
        RowLayout layout = new LayoutSpec(set.partitionBy(), set.sortBy()).in(old);
        define(
                draft,
                state.with(table.with(
                        table.changedAt(),
                        new Schema(draft.version(), old.columns(), old.upsert(), layout),
                        table.sources())));
        return new History.Note("set_layout", 0, "partition by " + set.partitionBy() + ", sort by " + set.sortBy());
    }

    static History.Note setBadRecords(Draft draft, SetBadRecords set) {
        TableState state = draft.get(set.table());
        Table table = state.table();
        SchemaFit.requireReplaceable(table, set.schemaId(), draft.version());
        List<Source> sources =
                table.with(table.source(set.source()).with(set.badRecords())).sources();
        define(
                draft,
                state.with(redefined(table, draft.version(), table.schema().columns(), sources)));
        // A publish that is under way may not have been screened.
        draft.endClaims(
                table.name(),
                claim -> claim.kind() == ClaimKind.WRITE && claim.source().equals(set.source()));
        return new History.Note("set_bad_records", 0, set.source() + ", " + set.badRecords());
    }

    private static Source reidentified(TableState state, Source source, @Nullable String identity) {
        if (identity == null) {
            return source;
        }
        SourceSpec.requireIdentity(source.kind(), identity);
        if (source.kind() == SourceKind.LOG
                && !identity.equals(source.lanes().identity())
                && !source.lanes().end().equals(state.intake().attachedAt(source))) {
            throw ErrorCode.WRONG_LOG.exception(
                    "expected '%s' to stay the log that its records were published from; found another, %s",
                    source.name(), identity);
        }
        return source.identifiedAs(identity);
    }

    /** Without an identity, readers could not tell that a new location leads to another log with as many records. */
    private static void requireRecognizable(TableState state, Source before, Source after) {
        if (before.lanes().identity() == null
                && !before.lanes().end().equals(state.intake().attachedAt(before))
                && !LogOverlap.withoutOptions(before.location()).equals(LogOverlap.withoutOptions(after.location()))) {
            throw ErrorCode.WRONG_LOG.exception(
                    "expected '%s' to have an identity, by which it can be recognized at another location; found none."
                            + " Run 'fedcat publisher --once' first, which records it",
                    before.name());
        }
    }

    static History.Note addLanes(Draft draft, AddLanes add) {
        TableState state = draft.get(add.table());
        SchemaFit.requireCurrent(state.table(), add.schemaId());
        Source source = state.table().source(add.source());
        int count = source.lanes().count();
        if (add.firstLane() != count) {
            throw (add.firstLane() < count ? ErrorCode.BOUND_BEHIND : ErrorCode.BOUND_AHEAD)
                    .exception(
                            "expected the first new lane of '%s' to be %d; found %d",
                            source.name(), count, add.firstLane());
        }
        Source wider = Sources.withLanes(source, add.start());
        draft.define(withNewLanes(state.with(wider), wider, count));
        return new History.Note(
                "add_lanes",
                0,
                source.name() + ", " + Summaries.count(add.start().size(), "lane") + " from " + count + " on");
    }

    /** Checks and notes where the lanes of a source begin, from {@code firstLane} on. Only a log needs that. */
    private static TableState withNewLanes(TableState state, Source source, int firstLane) {
        if (source.kind() == SourceKind.ROWS) {
            return state.with(state.tally().plusNotIngested(source.name(), startsOf(source, firstLane)));
        }
        if (source.kind() != SourceKind.LOG) {
            return state;
        }
        LogOverlap.requireNone(state, source);
        return state.with(state.intake().withNewLanes(source, firstLane))
                .with(state.tally().plusSkipped(source.name(), startsOf(source, firstLane)));
    }

    /** The positions below a new log's start that no earlier log of its name has published, or has counted as skipped. */
    private static LongStream neverPublishedOf(TableState state, Source log) {
        LaneVector start = log.lanes().start();
        LaneVector reached = state.intake().detached().stream()
                .filter(namesake -> namesake.source().equals(log.name()))
                .reduce((earlier, later) -> later)
                .map(last -> last.former() == null
                        ? last.takenBelow()
                        : last.former().log().lanes().end())
                .orElse(LaneVector.EMPTY);
        return IntStream.range(0, start.size())
                .mapToLong(lane -> Math.max(0, start.get(lane) - (lane < reached.size() ? reached.get(lane) : 0)));
    }

    private static LongStream startsOf(Source source, int firstLane) {
        return LongStream.of(source.lanes().start().toArray()).skip(firstLane);
    }

    /** A log's count stays while the table may have rows from it, since a namesake's rows are counted with those. */
    private static TableState withoutLog(TableState rest, Source log, Table before, FormatLevel level) {
        boolean keepsName =
                before.edits().any() || (level.has(FormatLevel.LEVEL_14) && LogOverlap.hasReturned(rest, log));
        TableState after = rest.with(rest.intake().without(log, before, keepsName));
        return hasHadLog(after, log.name()) ? after : after.with(after.tally().without(log.name()));
    }

    private static boolean hasHadLog(TableState state, String name) {
        return state.intake().detached().stream().anyMatch(log -> log.source().equals(name));
    }

    /** Only an attached table can be replaced, because only its rows are also kept by somebody else. */
    private static TableState withoutReplaced(Draft draft, TableState state, String name) {
        Table table = state.table();
        if (!table.source(name).showsAttachedTable()) {
            throw ErrorCode.WRONG_SOURCE_KIND.exception(
                    "expected to replace an attached Iceberg table; found '%s', which is fedcat's own", name);
        }
        draft.endClaims(table.name(), claim -> claim.source().equals(name));
        List<Source> others = table.sources().stream()
                .filter(other -> !other.name().equals(name))
                .toList();
        return state.with(table.with(table.changedAt(), table.schema(), others)).withMarks(name, Marks.NONE);
    }

    /** An alter is spared this check, which reads the whole table. */
    private static void define(Draft draft, TableState defined) {
        TableState state = NewFieldRules.withDropped(defined);
        KeyedDefinition.require(state.table());
        for (Source source : state.table().sources()) {
            if (source.move() != null) {
                source.move().requireIn(state.table(), source);
            }
            if (source.setsAside()) {
                Continuity.requireKind(source, SourceKind.LOG);
                if (state.table().editStore().isEmpty()) {
                    throw ErrorCode.WRONG_SOURCE_KIND.exception(
                            "expected %s to have a file store of its own, to keep the bad records of '%s' in; found none",
                            state.table().name(), source.name());
                }
            }
        }
        draft.define(state);
        try {
            state.verify();
        } catch (BrokenInvariant broken) {
            // Only the draft is at fault, and every voter finds the same. One that does not is halted for its running
            // hash.
            throw draft.level().has(FormatLevel.LEVEL_14)
                    ? ErrorCode.INTERNAL.exception(
                            "a bug in fedcat: %s. Please report it", String.valueOf(broken.getMessage()))
                    : broken;
        }
    }

    /** A row's origin is its source's name, lane and position, whatever the source's kind, and no two rows may share one. */
    private static void requireOwnOrigins(TableState state, SourceSpec spec) {
        boolean taken = switch (spec.kind()) {
            case LOG -> state.detachedRowStores().contains(spec.name());
            case ROWS -> hasHadLog(state, spec.name());
            case FILES -> false;
        };
        if (taken) {
            throw ErrorCode.SOURCE_EXISTS.exception(
                    "expected a new name; found '%s', under which %s may have rows from a source of another kind. Choose another",
                    spec.name(), state.table().name());
        }
    }

    /**
     * A row store keeps rows by table id and source name. A namesake would count its revisions from zero again, and its
     * writer would stage over rows that pinned cuts still read.
     */
    private static void requireUnusedRowStoreName(TableState state, String name) {
        if (state.detachedRowStores().contains(name)) {
            throw ErrorCode.SOURCE_EXISTS.exception(
                    "expected a name that no row store of %s has had; found '%s', which was detached. Choose another",
                    state.table().name(), name);
        }
        // Checked here, so that detaching is never refused.
        long attached = state.table().sources().stream()
                .filter(source -> source.kind() == SourceKind.ROWS)
                .count();
        Limits.atMost(
                "row stores in the life of a table",
                state.detachedRowStores().size() + attached + 1,
                Limits.ROW_STORES_EVER);
    }

    /**
     * A log reads each column that its mapping leaves out from the key of its name. After a rename or a remap, producers send
     * another key, so the column would be null in every record, and hand-offs would make that permanent.
     */
    private static void requireKeysAreNames(TableState state, SourceSpec log) {
        Set<String> named = namedBy(log);
        Map<Integer, String> keys = state.intake().keysIn(state.table());
        String others = state.table().schema().columns().stream()
                .filter(column -> !named.contains(ColumnEditor.key(column.name())))
                .filter(column -> !keys.getOrDefault(column.id(), column.name()).equals(column.name()))
                .map(column -> "\"%s\": \"%s\"".formatted(column.name(), keys.get(column.id())))
                .collect(Collectors.joining(", "));
        if (!others.isEmpty()) {
            throw ErrorCode.BAD_MAPPING.exception(
                    "expected '%s' to have a 'mapping' with a key for %s. Another log of the table read"
                            + " these columns from other keys than their names: {%.2000s}",
                    log.name(),
                    log.mapping().isEmpty() ? "every column; found none" : "more columns; found too few",
                    others);
        }
    }

    /** A column that was added while the table had no log has no key yet, and its name may be that of a dropped one. */
    private static void requireNoAbandonedKey(TableState state, SourceSpec log) {
        Set<String> named = namedBy(log);
        Map<Integer, String> keys = state.intake().keysIn(state.table());
        for (Column column : state.table().schema().columns()) {
            if (!named.contains(ColumnEditor.key(column.name()))
                    && !keys.containsKey(column.id())
                    && state.retiredKeys().abandoned().mayContain(column.name())) {
                throw ErrorCode.BAD_MAPPING.exception(
                        "expected '%s' to have a 'mapping' with a key for '%s'; found none. Producers may still send that name"
                                + " for a dropped column. Map it to a new key, or to its name if they do not",
                        log.name(), column.name());
            }
        }
    }

    private static Set<String> namedBy(SourceSpec log) {
        return log.mapping().keySet().stream().map(ColumnEditor::key).collect(Collectors.toSet());
    }

    /** An object store's client drops all that follows '?' or '#', so each of the source's paths would name its root. */
    private static void requirePlainUrl(String source, SourceKind kind, String location) {
        boolean local = location.startsWith("/") || location.startsWith("file:");
        if (kind == SourceKind.FILES && !local && (location.contains("?") || location.contains("#"))) {
            throw ErrorCode.MALFORMED.exception(
                    "expected the URL of the file store '%s' to have no '?' or '#'; found '%s'."
                            + " Put options in the file that FEDCAT_STORES_FILE names",
                    source, location);
        }
    }

    private static Table attached(Table table, SourceSpec spec, Draft draft) {
        requirePlainUrl(spec.name(), spec.kind(), spec.location());
        for (Source other : table.sources()) {
            // Two sources on one store could show a row twice, and collecting for one would delete from the other.
            if (other.name().equals(spec.name())
                    || (other.kind() == spec.kind() && other.location().equals(spec.location()))) {
                throw ErrorCode.SOURCE_EXISTS.exception(
                        "expected a source with a name and a location of its own; found that %s has '%s' at '%s'",
                        table.name(), other.name(), other.location());
            }
        }
        List<Source> sources = new ArrayList<>(table.sources());
        sources.add(Sources.of(spec, table, draft.version(), draft.level()).with(spec.badRecords()));
        return redefined(table, draft.version(), table.schema().columns(), sources);
    }

    /** The table under a new schema. */
    static Table redefined(Table table, long version, List<Column> columns, List<Source> sources) {
        Limits.atMost("sources", sources.size(), Limits.SOURCES_PER_TABLE);
        RowLayout layout = table.schema().layout();
        return table.with(
                table.changedAt(),
                new Schema(version, columns, table.schema().upsert(), layout == null ? null : layout.within(columns)),
                sources);
    }
}
