package io.fedcat.catalog.simulation;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.retention.Retention;
import io.fedcat.model.table.Field;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Little logs, row stores and file stores. They hold more than a cut shows, and fail on a read of what was collected. */
final class Stores {
    private static final int GAP_EVERY = 5;

    private record Lane(String location, int lane) {}

    private record File(String location, String path) {}

    /** @param row absent if the position was deleted */
    private record Revision(
            long revision, long position, @Nullable StoredRow row) {}

    private final Map<Lane, List<Revision>> revisions = new HashMap<>();
    private final Map<File, List<StoredRow>> files = new HashMap<>();
    private final Map<Lane, Long> firstPosition = new HashMap<>();

    /** The keys that producers have learnt from a mapping, each with the first position whose record has it. */
    private final Map<Lane, Map<String, Long>> learnt = new HashMap<>();

    private final Map<Lane, Long> firstRevision = new HashMap<>();
    private long names;

    /** A number for a location, file or row, that nothing else has. */
    long unique() {
        return ++names;
    }

    List<Row> scan(Table table) {
        return table.sources().stream()
                .flatMap(source -> visible(source).stream().map(row -> row.read(table.schema(), source)))
                .toList();
    }

    List<StoredRow> visible(Source source) {
        List<StoredRow> rows = new ArrayList<>();
        if (source.bounds() instanceof LaneBounds lanes) {
            for (int lane = 0; lane < lanes.count(); lane++) {
                long revision =
                        source.kind() == SourceKind.ROWS ? lanes.revision().get(lane) : 0;
                rows.addAll(read(
                        source,
                        new LaneRange(lane, lanes.start().get(lane), lanes.end().get(lane), revision)));
            }
        } else {
            Stream.ofNullable(source.files().snapshot())
                    .forEach(snapshot -> rows.addAll(read(source, snapshot.metadata())));
            source.files().manifests().forEach(manifest -> rows.addAll(read(source, manifest.path())));
        }
        return rows;
    }

    /** Every record that is published from now on has each key of this mapping. */
    void produceAsMapped(Source log) {
        for (int lane = 0; lane < log.lanes().count(); lane++) {
            Map<String, Long> keys = learnt.computeIfAbsent(new Lane(log.location(), lane), unused -> new HashMap<>());
            for (Field field : log.mapping()) {
                keys.putIfAbsent(field.name(), log.lanes().end().get(lane));
            }
        }
    }

    /** A log has records at nearly every position, published or not. */
    List<StoredRow> read(Source source, LaneRange range) {
        Lane lane = new Lane(source.location(), range.lane());
        if (range.from() < firstPosition.getOrDefault(lane, 0L)
                || range.revision() < firstRevision.getOrDefault(lane, 0L)) {
            throw new AssertionError("The collector has deleted " + range + " of " + source.location());
        }
        if (source.kind() == SourceKind.LOG) {
            return LongStream.range(range.from(), range.to())
                    .filter(position -> position % GAP_EVERY != 0)
                    .mapToObj(position -> StoredRow.record(
                            source.location(), range.lane(), position, learnt.getOrDefault(lane, Map.of())))
                    .toList();
        }
        Map<Long, StoredRow> rows = new TreeMap<>();
        for (Revision each : revisions.getOrDefault(lane, List.of())) {
            if (each.revision <= range.revision() && each.position >= range.from() && each.position < range.to()) {
                rows.compute(each.position, (position, older) -> each.row);
            }
        }
        return List.copyOf(rows.values());
    }

    List<StoredRow> read(Source source, String path) {
        List<StoredRow> rows = files.get(new File(source.location(), path));
        if (rows == null) {
            throw new AssertionError("There is no file " + path + " in " + source.location());
        }
        return rows;
    }

    void revise(Source source, int lane, long revision, long position, @Nullable Row row) {
        revisions
                .computeIfAbsent(new Lane(source.location(), lane), unused -> new ArrayList<>())
                .add(new Revision(
                        revision,
                        position,
                        row == null ? null : StoredRow.written(row, source, lane, position, revision)));
    }

    void write(Source source, String path, List<Row> rows) {
        files.put(
                new File(source.location(), path),
                rows.stream()
                        .map(row -> StoredRow.written(row, source, 0, 0, path.hashCode()))
                        .toList());
    }

    /** Deletes all that the catalog says may go. */
    void collect(Retention retention) {
        for (Retention.Store store : retention.stores()) {
            for (int lane = 0; lane < store.start().size(); lane++) {
                firstPosition.merge(
                        new Lane(store.location(), lane), store.start().get(lane), Math::max);
            }
            for (int lane = 0; lane < store.revision().size(); lane++) {
                firstRevision.merge(
                        new Lane(store.location(), lane), store.revision().get(lane), Math::max);
            }
            Set<String> listed = new HashSet<>(store.manifests());
            store.snapshots().forEach(snapshot -> listed.add(snapshot.metadata()));
            files.keySet()
                    .removeIf(file -> file.location.equals(store.location())
                            && !listed.contains(file.path)
                            && FileToken.of(file.path).stream().anyMatch(retention::hasEnded));
        }
    }
}
