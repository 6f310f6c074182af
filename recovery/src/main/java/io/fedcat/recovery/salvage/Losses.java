package io.fedcat.recovery.salvage;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.row.Projection;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.stores.FileRemains;
import io.fedcat.stores.FileStore;
import io.fedcat.stores.LogStore;
import io.fedcat.workers.WorkerContext;
import io.fedcat.workers.origin.FittingRows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What a table's file stores and logs lack of a cut. Finding it out changes nothing, and any read that fails ends the search.
 *
 * @param files what is left in each of the file stores that were looked at
 * @param floors for each of the logs that were looked at, the first position of each of its lanes that a table may still show
 * @param firsts for the same lanes, the first position that can still be read. It may be below the floor.
 * @param deadFiles those of origins that are lost
 * @param graves the files of graves that are lost
 * @param badRecords the files of them that are lost
 */
public record Losses(
        Table table,
        Map<String, FileRemains> files,
        Map<String, LaneVector> floors,
        Map<String, LaneVector> firsts,
        List<DeadFile> deadFiles,
        List<DeadFile> graves,
        List<String> badRecords) {
    static Losses find(WorkerContext context, Table table, Predicate<Source> wanted) {
        Map<String, FileRemains> files = new LinkedHashMap<>();
        Map<String, LaneVector> floors = new LinkedHashMap<>();
        Map<String, LaneVector> firsts = new LinkedHashMap<>();
        List<DeadFile> deadFiles = new ArrayList<>();
        List<String> badRecords = new ArrayList<>();
        for (Source source : table.sources().stream().filter(wanted).toList()) {
            if (source.kind() == SourceKind.LOG) {
                LogStore log = context.stores().log(table, source);
                LaneVector first =
                        log.firstPositions(log.ends(source.lanes().count()).size());
                // Only a lost beginning can be salvaged. For anything else, the error says how to go on.
                log.check(from(first, source.lanes()));
                firsts.put(source.name(), first);
                floors.put(source.name(), log.floor(first.size()));
            } else if (source.kind() == SourceKind.FILES && !source.showsAttachedTable()) {
                // On an empty mount point, every file would seem lost.
                context.stores().requireMarker(table, source);
                files.put(source.name(), remains(context.stores().files(table, source), source));
                deadFiles.addAll(context.stores()
                        .files(table, source)
                        .deadFiles()
                        .lost(source.files().edits()));
                badRecords.addAll(
                        context.stores().files(table, source).badRecords().lost());
            }
        }
        return new Losses(
                table,
                files,
                floors,
                firsts,
                deadFiles.stream().filter(file -> !file.holdsGraves()).toList(),
                deadFiles.stream().filter(DeadFile::holdsGraves).toList(),
                badRecords);
    }

    /** Reads what the logs should still have, since a log's own check looks only at the two ends of each lane. */
    void requireWholeLogs(WorkerContext context) {
        firsts.forEach((name, first) -> {
            Source source = table.source(name);
            LogStore log = context.stores().log(table, source);
            Projection none = Projection.of(table, source, List.of());
            for (int lane = 0; lane < source.lanes().count(); lane++) {
                try {
                    FittingRows.readAll(
                            LaneRange.shownBy(source, lane).onFrom(first.get(lane)), range -> log.read(range, none));
                } catch (MissingDataException e) {
                    throw new MissingDataException(
                            ("lane %d of '%s' lacks records in its middle, which a salvage cannot leave out. Put them back from a copy,"
                                            + " or move the records before them and hand the missing positions off to nowhere")
                                    .formatted(lane, name),
                            e);
                }
            }
        });
    }

    public boolean isEmpty() {
        return describe().isEmpty();
    }

    /** For people. */
    public List<String> describe() {
        List<String> lines = new ArrayList<>();
        files.forEach((source, remains) ->
                remains.lost().forEach(what -> lines.add("in '%s', %s".formatted(source, what))));
        badRecords.forEach(name -> lines.add("the file of bad records %s is lost".formatted(name)));
        for (String log : floors.keySet()) {
            trimmed(log)
                    .forEach(range -> lines.add("lane %d of '%s' no longer has the positions %d to %d"
                            .formatted(range.lane(), log, range.from(), range.to())));
            endangered(log)
                    .forEach(range -> lines.add(
                            "lane %d of '%s' still has the positions %d to %d, but a collector has let them go. A salvage keeps them in the table"
                                    .formatted(range.lane(), log, range.from(), range.to())));
        }
        graves.forEach(file ->
                lines.add("the remembered deletes in %s are lost. Without them, a replay can bring those keys back"
                        .formatted(file.path())));
        return lines;
    }

    /** A dead file may name any row, so without it none is known to be alive. It stays in the table, and fails every reader. */
    public void requireDeadFiles() {
        if (!deadFiles.isEmpty()) {
            throw new MissingDataException(lostDeaths());
        }
    }

    /** For people, if there are {@link #deadFiles}. */
    public String lostDeaths() {
        return ("a salvage cannot give up the lost dead file %s: up to %s deleted rows, or old versions of updated ones, would come"
                        + " back. Put it back from a copy. If there is none, ingest what you want into a new table, from:"
                        + " fedcat backup export %s DIR")
                .formatted(
                        deadFiles.stream().map(DeadFile::path).collect(Collectors.joining(" and ")),
                        deadFiles.stream().mapToLong(DeadFile::origins).sum(),
                        table.name());
    }

    /** The positions of a log that the table shows, or has yet to publish, and that a salvage takes out of it. */
    List<LaneRange> trimmed(String log) {
        return between(log, LaneBounds::start, firstOf(log));
    }

    /** The positions below the floor that no publisher would take. */
    List<LaneRange> unpublished(String log) {
        return between(log, LaneBounds::end, floorOf(log));
    }

    /** The records below the floor that can still be read, and that a salvage must publish. */
    List<LaneRange> endangered(String log) {
        LaneVector first = firstOf(log);
        return unpublished(log).stream()
                .filter(range -> first.get(range.lane()) < range.to())
                .map(range -> range.onFrom(Math.max(range.from(), first.get(range.lane()))))
                .toList();
    }

    LaneVector firstOf(String log) {
        return Objects.requireNonNull(firsts.get(log));
    }

    /** What is left of a log's bounds without the positions below these. */
    static LaneBounds from(LaneVector first, LaneBounds shown) {
        LaneVector.Editor start = shown.start().edit(shown.count());
        LaneVector.Editor end = shown.end().edit(shown.count());
        LaneVector.Editor marks = shown.revision().edit(shown.count());
        for (int lane = 0; lane < shown.count(); lane++) {
            start.set(lane, Math.max(start.get(lane), first.get(lane)));
            if (first.get(lane) > end.get(lane)) {
                end.set(lane, first.get(lane));
                marks.set(lane, 0);
            }
        }
        return new LaneBounds(start.build(), end.build(), marks.build(), shown.identity());
    }

    private LaneVector floorOf(String log) {
        return Objects.requireNonNull(floors.get(log));
    }

    private List<LaneRange> between(String log, Function<LaneBounds, LaneVector> bound, LaneVector limit) {
        // The table takes the lanes that the log has gained from their first positions on.
        LaneVector from =
                bound.apply(table.source(log).lanes()).edit(limit.size()).build();
        return IntStream.range(0, limit.size())
                .filter(lane -> from.get(lane) < limit.get(lane))
                .mapToObj(lane -> LaneRange.of(lane, from.get(lane), limit.get(lane)))
                .toList();
    }

    private static FileRemains remains(FileStore store, Source source) {
        try {
            return store.remains(source.files());
        } catch (MissingDataException e) {
            throw new MissingDataException(
                    ("could not tell what '%s' has lost. If a file is damaged for good, and not just out of reach, move it out of"
                                    + " the store and run this again")
                            .formatted(source.name()),
                    e);
        }
    }
}
