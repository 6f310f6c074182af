package io.fedcat.harness.bench.check;

import io.fedcat.model.change.Alter;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Correct;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.Destination;
import io.fedcat.model.change.Fold;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.change.Seal;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.FileBounds;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.MarkChain;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * One table, as the benchmark's own commits must leave it. It shares no code with the catalog's state machine, and knows
 * only the changes that workloads make. Claims are not its concern.
 */
public final class Replay {
    /** The last revision that corrected each row that is still in the row store. */
    private final NavigableMap<Long, Long> corrected = new TreeMap<>();

    /** By log and column, the marks that cuts must show. They are plain here, and are chained afresh at each alter. */
    private Map<String, NavigableMap<Integer, LaneVector>> marks = Map.of();

    private final Set<String> droppedKeys = new HashSet<>();
    private Table table;
    private int freeColumnId;

    public Replay(CreateTable definition, long id, long version) {
        table = Layouts.created(definition, id, version);
        freeColumnId = definition.columns().size() + 1;
    }

    public Table table() {
        return table;
    }

    /**
     * The table after a change, which is not applied yet.
     *
     * @throws CatalogException if it would lose, double or revert a row
     */
    public Table decide(Change change, long version) {
        Table next;
        if (change instanceof Publish publish) {
            next = table.with(published(table.source(publish.source()), publish));
        } else if (change instanceof Correct correct) {
            next = table.with(corrected(table.source(correct.source()), correct));
        } else if (change instanceof HandOff handOff) {
            next = handedOff(handOff);
        } else if (change instanceof Fold fold) {
            next = table.with(folded(table.source(fold.source()), fold));
        } else if (change instanceof Alter alter) {
            require(alter.schemaId() == table.schema().id(), ErrorCode.SCHEMA_CHANGED, change);
            next = Layouts.altered(table, alter.edits().get(0), freeColumnId, droppedKeys, version);
            for (Map.Entry<String, NavigableMap<Integer, LaneVector>> each :
                    marksAfter(alter.edits().get(0)).entrySet()) {
                Source log = next.source(each.getKey());
                next = next.with(log.with(log.mapping(), MarkChain.of(each.getValue())));
            }
        } else if (change instanceof Seal) {
            next = table;
        } else {
            throw new IllegalArgumentException("No workload makes " + change);
        }
        return new Table(next.name(), next.id(), version, next.schema(), next.sources());
    }

    /** Applies a change, given what {@link #decide} made of it. */
    public void apply(Change change, Table next) {
        if (change instanceof Alter alter) {
            marks = marksAfter(alter.edits().get(0));
            if (alter.edits().get(0) instanceof SchemaEdit.Drop drop) {
                int place = table.schema().columns().indexOf(table.schema().column(drop.column()));
                table.sources().stream()
                        .filter(source -> source.kind() == SourceKind.LOG)
                        .map(log -> log.mapping().get(place).name())
                        .filter(key -> !SchemaEdit.Add.isUnique(key))
                        .forEach(droppedKeys::add);
            }
        }
        table = next;
        if (change instanceof Correct correct) {
            correct.positions()
                    .forEach(row -> corrected.put(row, LaneBounds.revisionAfter(correct.revision(), correct.token())));
        } else if (change instanceof HandOff handOff
                && table.source(handOff.source()).kind() == SourceKind.ROWS) {
            corrected.headMap(handOff.ranges().get(0).to()).clear();
        } else if (change instanceof Alter alter && alter.edits().get(0) instanceof SchemaEdit.Add) {
            freeColumnId++;
        }
    }

    private Map<String, NavigableMap<Integer, LaneVector>> marksAfter(SchemaEdit edit) {
        Map<String, NavigableMap<Integer, LaneVector>> after = new HashMap<>();
        for (Source source : table.sources()) {
            if (source.kind() != SourceKind.LOG) {
                continue;
            }
            NavigableMap<Integer, LaneVector> own = new TreeMap<>(marks.getOrDefault(source.name(), new TreeMap<>()));
            own.values().removeIf(source.lanes().start()::hasReached);
            if (edit instanceof SchemaEdit.Add add && !add.uniqueField()) {
                own.put(freeColumnId, source.lanes().end());
            } else if (edit instanceof SchemaEdit.Drop) {
                own.remove(table.schema().column(edit.column()).id());
            }
            after.put(source.name(), own);
        }
        return after;
    }

    private static Source published(Source source, Publish publish) {
        LaneBounds lanes = source.lanes();
        LaneVector.Editor end = lanes.end().edit(lanes.count());
        LaneVector revision = lanes.revision();
        for (LaneRange range : publish.ranges()) {
            require(range.from() == end.get(range.lane()), ErrorCode.BOUND_BEHIND, range);
            end.set(range.lane(), range.to());
            if (source.kind() == SourceKind.ROWS) {
                revision = raised(revision, range.lane(), range.revision(), publish.token(), range);
            }
        }
        return source.with(new LaneBounds(lanes.start(), end.build(), revision));
    }

    private static Source corrected(Source source, Correct correct) {
        LaneBounds lanes = source.lanes();
        long start = lanes.start().get(correct.lane());
        require(correct.positions().stream().allMatch(row -> row >= start), ErrorCode.ROW_LEFT, correct);
        return source.with(new LaneBounds(
                lanes.start(),
                lanes.end(),
                raised(lanes.revision(), correct.lane(), correct.revision(), correct.token(), correct)));
    }

    private Table handedOff(HandOff handOff) {
        Source source = table.source(handOff.source());
        LaneBounds lanes = source.lanes();
        LaneRange range = handOff.ranges().get(0);
        require(range.from() == lanes.start().get(range.lane()), ErrorCode.BOUND_BEHIND, range);
        require(range.to() <= lanes.end().get(range.lane()), ErrorCode.BOUND_AHEAD, range);
        if (source.kind() == SourceKind.ROWS) {
            Collection<Long> revisions = corrected.headMap(range.to()).values();
            require(
                    revisions.stream().allMatch(revision -> revision <= range.revision()),
                    ErrorCode.RANGE_CORRECTED,
                    range);
        }
        Destination.ToFiles into = (Destination.ToFiles) handOff.into();
        Source files = table.source(into.source());
        List<Manifest> manifests = new ArrayList<>(files.files().manifests());
        manifests.add(new Manifest(into.manifest(), into.rows(), handOff.schemaId()));
        return table.with(source.with(
                        new LaneBounds(lanes.start().with(range.lane(), range.to()), lanes.end(), lanes.revision())))
                .with(files.with(new FileBounds(files.files().snapshot(), manifests)));
    }

    private static Source folded(Source source, Fold fold) {
        FileBounds files = source.files();
        Set<String> taken = Set.copyOf(fold.manifests());
        List<Manifest> left = files.manifests().stream()
                .filter(manifest -> !taken.contains(manifest.path()))
                .toList();
        Snapshot base = files.snapshot();
        require(
                Objects.equals(fold.base(), base == null ? null : base.id())
                        && left.size() + taken.size() == files.manifests().size(),
                ErrorCode.SNAPSHOT_MOVED,
                fold.metadata());
        return source.with(new FileBounds(new Snapshot(fold.snapshotId(), fold.metadata(), fold.schemaId()), left));
    }

    private static LaneVector raised(LaneVector revision, int lane, long expected, long token, Object change) {
        require(revision.get(lane) == expected, ErrorCode.BOUND_BEHIND, change);
        return revision.with(lane, LaneBounds.revisionAfter(expected, token));
    }

    private static void require(boolean holds, ErrorCode code, Object change) {
        if (!holds) {
            throw code.exception("%s does not fit the table", change);
        }
    }
}
