package io.fedcat.catalog.retention;

import io.fedcat.model.retention.PinnedRows;
import io.fedcat.model.retention.PinnedRows.End;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Gathers {@link PinnedRows} on a walk through a table's history. */
public final class PinnedEnds {
    private static final int MOST_VERSIONS = 16;

    private final List<Long> versions;
    private final boolean more;
    private final LongConsumer gathered;
    private final Map<Long, List<End>> ends = new HashMap<>();

    /** @param gathered is told of the heap that the answer takes */
    public PinnedEnds(Pins pins, LongConsumer gathered) {
        List<Long> oldest = pins.oldestVersions(MOST_VERSIONS + 1);
        this.more = oldest.size() > MOST_VERSIONS;
        this.versions = more ? oldest.subList(0, MOST_VERSIONS) : oldest;
        this.gathered = gathered;
    }

    /** Takes each of the table's values, the newest first. */
    public void add(Table table) {
        for (long version : versions) {
            if (table.changedAt() <= version) {
                ends.computeIfAbsent(version, first -> endsOf(table));
            }
        }
    }

    /** @param since the version at which the walk ended */
    public PinnedRows result(long since, long retentionMs) {
        return new PinnedRows(
                retentionMs,
                versions.stream()
                        .map(version -> new PinnedRows.Version(
                                version,
                                version >= since || ends.containsKey(version),
                                ends.getOrDefault(version, List.of())))
                        .toList(),
                more);
    }

    private List<End> endsOf(Table table) {
        List<End> all = table.sources().stream()
                .filter(source -> source.kind() != SourceKind.FILES)
                .map(source -> new End(source.name(), source.lanes().end()))
                .toList();
        all.forEach(each -> gathered.accept((long) Long.BYTES * each.end().size()));
        return all;
    }
}
