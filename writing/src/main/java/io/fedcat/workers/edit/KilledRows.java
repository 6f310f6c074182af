package io.fedcat.workers.edit;

import io.fedcat.engines.splits.Split;
import io.fedcat.engines.splits.TableScan;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.stores.Stores;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds an edit's rows again in the few files that they were read from. The edit then stores where they are, and no reader searches the rest. */
public final class KilledRows {
    /** A statement that has read very many files leaves the others to the folder. */
    private static final Duration LONGEST = Duration.ofMinutes(1);

    private KilledRows() {}

    /** @param scans all by which the changes were worked out, of any tables */
    public static void note(Stores stores, RowChanges changes, List<TableScan> scans) {
        List<TableScan> own = scans.stream()
                .filter(scan -> scan.table().id() == changes.read().id())
                .toList();
        if (!own.isEmpty()) {
            note(
                    stores,
                    changes,
                    source -> own.stream()
                            .map(scan -> scan.fileSplitsThroughCache(stores, source))
                            .reduce(Stream.empty(), Stream::concat));
        }
    }

    /** @param read gives all the splits of a file store that the rows may have come from */
    public static void note(Stores stores, RowChanges changes, Function<Source, Stream<Split>> read) {
        long until = System.nanoTime() + LONGEST.toNanos();
        for (Source source : changes.read().sources()) {
            if (!changes.killed().isEmpty()
                    && source.kind() == SourceKind.FILES
                    && !source.showsAttachedTable()
                    && source.files().snapshot() != null) {
                try (Stream<Split> splits = read.apply(source)) {
                    stores.deadRows()
                            .stored()
                            .noteKilled(
                                    changes.read(),
                                    source,
                                    changes.killed(),
                                    splits.map(split -> ((Split.OfFile) split).file()),
                                    () -> System.nanoTime() - until < 0);
                }
            }
        }
    }
}
