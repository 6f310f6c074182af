package io.fedcat.stores.dead;

import io.fedcat.data.file.DataFile;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Snapshot;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Where some origins lie among the files of one snapshot. Neither files nor snapshots change, so this never becomes false, whichever
 * origins are dead in a cut. It relies on the catalog's rule that no two rows of a table share an origin.
 *
 * @param source the file store's name
 * @param files by path, those that have any of the origins
 * @param elsewhere the origins that no file of the snapshot has
 * @param all those of both kinds
 * @param unmoved for each log that the table was created with, the positions from which on no record is in the snapshot
 */
public record SettledDeaths(
        String source,
        Snapshot snapshot,
        Map<String, InFile> files,
        DeadSet elsewhere,
        DeadSet all,
        Map<String, LaneVector> unmoved) {

    /** @param rows the numbers of the rows that have these origins. Nobody changes them. */
    public record InFile(DataFile file, RoaringBitmap rows, DeadSet origins) {
        public InFile {
            file = new DataFile(file.path(), file.rows(), file.bytes(), Map.of());
        }

        InFile plus(InFile other) {
            return new InFile(file, RoaringBitmap.or(rows, other.rows), origins.plus(other.origins));
        }
    }

    /** @param table a cut that is no older than the snapshot's rows */
    public static SettledDeaths none(Table table, String source, Snapshot snapshot) {
        Map<String, LaneVector> unmoved = new TreeMap<>();
        for (Source log : table.sources()) {
            // One that was attached later may share its name with an earlier log, whose rows have any positions.
            if (log.kind() == SourceKind.LOG && log.mapping().stream().anyMatch(field -> field.since() <= table.id())) {
                unmoved.put(log.name(), log.lanes().start());
            }
        }
        return new SettledDeaths(source, snapshot, Map.of(), DeadSet.NONE, DeadSet.NONE, unmoved);
    }

    public static DeadSet originsIn(Collection<InFile> files) {
        return DeadSet.union(files.stream().map(InFile::origins).toList());
    }

    /** With some that were found in its files, and some that are in none. */
    public SettledDeaths with(Collection<InFile> found, DeadSet inNone) {
        if (found.isEmpty() && inNone.isEmpty()) {
            return this;
        }
        Map<String, InFile> more = found.isEmpty() ? files : new HashMap<>(files);
        found.forEach(some -> more.merge(some.file.path(), some, InFile::plus));
        return new SettledDeaths(
                source,
                snapshot,
                more,
                elsewhere.plus(inNone),
                all.plus(originsIn(found)).plus(inNone),
                unmoved);
    }

    /** With those of these origins that had not left their logs. */
    public SettledDeaths withUnmoved(DeadSet origins) {
        List<DeadSet> inLogs = unmoved.entrySet().stream()
                .map(log -> origins.from(log.getKey(), log.getValue()))
                .toList();
        return with(List.of(), DeadSet.union(inLogs));
    }

    /** With what another knows of the same snapshot. */
    public SettledDeaths plus(SettledDeaths other) {
        return with(other.files.values(), other.elsewhere);
    }

    /** Without what says nothing of these origins. A file that has one keeps its others too. */
    public SettledDeaths about(DeadSet origins) {
        return new SettledDeaths(source, snapshot, Map.of(), DeadSet.NONE, DeadSet.NONE, unmoved)
                .with(
                        all.hasAnyOf(origins)
                                ? files.values().stream()
                                        .filter(some -> some.origins.hasAnyOf(origins))
                                        .toList()
                                : List.of(),
                        elsewhere.among(origins));
    }

    /** Those of its files that are not among these. */
    public List<InFile> filesBut(Set<String> paths) {
        return files.values().stream()
                .filter(some -> !paths.contains(some.file.path()))
                .toList();
    }

    public long heapBytes() {
        return elsewhere.heapBytes()
                + all.heapBytes()
                + files.values().stream()
                        .mapToLong(some -> 400 + some.rows.getLongSizeInBytes() + some.origins.heapBytes())
                        .sum();
    }

    public void write(ByteWriter out) {
        out.text(source).signed(snapshot.id()).text(snapshot.metadata()).number(snapshot.schemaId());
        out.list(
                unmoved.entrySet(),
                (same, log) -> same.text(log.getKey())
                        .list(LongStream.of(log.getValue().toArray()).boxed().toList(), ByteWriter::number));
        out.bytes(elsewhere.encode());
        out.list(new TreeMap<>(files).values(), (same, some) -> {
            ByteBuffer rows = ByteBuffer.allocate(some.rows.serializedSizeInBytes());
            some.rows.serialize(rows);
            same.text(some.file.path()).number(some.file.rows()).number(some.file.bytes());
            same.bytes(rows.array()).bytes(some.origins.encode());
        });
    }

    public static SettledDeaths read(ByteReader in) throws IOException {
        String source = in.text();
        Snapshot snapshot = new Snapshot(in.signed(), in.text(), in.number());
        Map<String, LaneVector> unmoved = new TreeMap<>();
        for (long left = in.number(); left > 0; left--) {
            unmoved.put(
                    in.text(),
                    LaneVector.of(in.list(ByteReader::number).stream()
                            .mapToLong(Long::longValue)
                            .toArray()));
        }
        DeadSet elsewhere = DeadSet.decode(in.bytes());
        Map<String, InFile> files = new HashMap<>();
        for (long left = in.number(); left > 0; left--) {
            DataFile file = new DataFile(in.text(), in.number(), in.number(), Map.of());
            RoaringBitmap rows = new RoaringBitmap();
            rows.deserialize(ByteBuffer.wrap(in.bytes()));
            files.put(file.path(), new InFile(file, rows, DeadSet.decode(in.bytes())));
        }
        return new SettledDeaths(
                source, snapshot, files, elsewhere, originsIn(files.values()).plus(elsewhere), unmoved);
    }
}
