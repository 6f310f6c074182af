package io.fedcat.recovery;

import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.recovery.salvage.Losses;
import io.fedcat.recovery.salvage.Salvager;
import io.fedcat.recovery.salvage.TableSalvager;
import io.fedcat.workers.WorkerContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What a table's stores have lost, and the order in which that is given up. Making one reads the stores, and changes nothing. */
public final class Salvage {
    private final WorkerContext context;
    private final TableSalvager whole;
    private final Losses losses;
    private final boolean replacesDeadFiles;
    private final List<Source> sources;
    private final List<BrokenStore> broken;

    /** @param lanes those that cannot be read, each with the reason */
    public record BrokenStore(String source, Salvager salvager, SortedMap<Integer, String> lanes) {}

    Salvage(WorkerContext context, @Nullable String source) {
        this.context = context;
        this.whole = new TableSalvager(context, source);
        this.losses = whole.findLosses();
        this.replacesDeadFiles = whole.canReplaceDeadFiles(losses);
        this.sources = losses.table().sources().stream()
                .filter(some -> (source == null || some.name().equals(source)) && !some.showsAttachedTable())
                .toList();
        this.broken = sources.stream()
                .filter(some -> some.kind() == SourceKind.ROWS)
                .map(rows -> {
                    Salvager salvager = new Salvager(context, rows.name());
                    return new BrokenStore(rows.name(), salvager, salvager.findBrokenLanes());
                })
                .filter(store -> !store.lanes().isEmpty())
                .toList();
        if (!isNeeded()) {
            losses.requireDeadFiles();
        }
    }

    /** Those that were looked at. */
    public List<Source> sources() {
        return sources;
    }

    public Losses losses() {
        return losses;
    }

    public List<BrokenStore> brokenStores() {
        return broken;
    }

    public boolean isNeeded() {
        return !losses.isEmpty() || replacesDeadFiles || !broken.isEmpty();
    }

    /** Says, for people, what would be given up, and where it may still be. */
    public List<String> describe() {
        List<String> lines = new ArrayList<>(losses.describe());
        for (BrokenStore store : broken) {
            store.lanes().forEach((lane, reason) -> {
                lines.add(reason);
                lines.addAll(store.salvager().unwantedRows(lane));
            });
        }
        lines.addAll(lastWritesInDoubt());
        broken.stream().limit(1).forEach(store -> lines.addAll(store.salvager().movedRecords()));
        if (replacesDeadFiles) {
            lines.add(
                    "dead files of the backup were collected after it. Later ones take their place, so the rows that were deleted or updated since leave the table too. The export has the updated ones");
        } else if (!losses.deadFiles().isEmpty()) {
            lines.add("giving that up only lets the table be exported, because " + losses.lostDeaths());
        }
        return lines;
    }

    /** Says, for people, about which writes the operator must decide. */
    public List<String> lastWritesInDoubt() {
        List<String> lines = new ArrayList<>();
        for (BrokenStore store : broken) {
            for (int lane : store.lanes().keySet()) {
                store.salvager()
                        .lastWriteInDoubt(lane)
                        .ifPresent(write -> lines.add(
                                "the last write that reached lane %d changed %d row%s. The history does not show whether it was saved or refused"
                                        .formatted(lane, write.changes(), write.changes() == 1 ? "" : "s")));
            }
        }
        return lines;
    }

    /**
     * Gives it all up, and returns how many positions that was in each broken row store. The files and logs come first, since a lane's
     * salvage reads them.
     *
     * @param keepLastWrite what becomes of the {@link #lastWritesInDoubt}
     */
    public Map<String, Long> run(boolean keepLastWrite) {
        if (isNeeded() && whole.wasSalvagedBefore(losses.table())) {
            new EarlierDiscards(context.stores(), losses.table()).noteIfAny();
        }
        if (replacesDeadFiles) {
            whole.replaceDeadFiles(losses);
        }
        if (!losses.isEmpty()) {
            whole.salvage();
        }
        Map<String, Long> givenUp = new LinkedHashMap<>();
        for (BrokenStore store : broken) {
            store.lanes()
                    .keySet()
                    .forEach(lane ->
                            givenUp.merge(store.source(), store.salvager().salvage(lane, keepLastWrite), Long::sum));
        }
        if (!replacesDeadFiles) {
            losses.requireDeadFiles();
        }
        return givenUp;
    }
}
