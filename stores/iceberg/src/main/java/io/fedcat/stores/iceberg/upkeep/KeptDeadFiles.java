package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.model.claim.FileToken;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.dead.KeptDeaths;
import io.fedcat.stores.iceberg.io.Layout;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sorts the dead files that a restore has kept by the catalog that wrote them, and by whether its {@link EditNotes} vouch for them. */
record KeptDeadFiles(IcebergDeadFiles files, EditNotes notes, BiConsumer<String, String> unreadable) {
    Map<Long, KeptDeaths> below(long token) {
        Layout layout = files.layout();
        NavigableSet<Long> restores = new RestoreFence(files.io(), layout).all();
        restores.add(0L);
        Map<Long, List<String>> byRestore = new DataFileCensus(files.io(), layout)
                .lengthsIn(layout.metadataDirectory()).entrySet().stream()
                        // A killed writer leaves an empty file. If a note names one, it is read all the same.
                        .filter(file -> IcebergDeadFiles.holdsOrigins(file.getKey()) && file.getValue() > 0)
                        .map(Map.Entry::getKey)
                        .filter(name -> tokenOf(name) < token)
                        .sorted()
                        .collect(Collectors.groupingBy(name -> restores.floor(tokenOf(name))));
        Map<Long, KeptDeaths> all = new TreeMap<>();
        for (long restoredAt : restores.headSet(token)) {
            List<String> names = byRestore.getOrDefault(restoredAt, List.of());
            // Earlier releases left no notes.
            all.put(
                    restoredAt,
                    notes.lastOf(restoredAt)
                            .map(last -> judge(names, last))
                            .orElseGet(() -> new KeptDeaths(0, DeadSet.NONE, read(names.stream()))));
        }
        return all;
    }

    private KeptDeaths judge(List<String> names, Edits last) {
        List<String> saved = last.ofOrigins().stream()
                .map(file -> Layout.nameOf(file.path()))
                .toList();
        // Edits take turns, so an older file was either absorbed or never saved.
        long newest = saved.stream()
                .filter(KeptDeadFiles::tookTurns)
                .mapToLong(KeptDeadFiles::tokenOf)
                .max()
                .orElse(0);
        return new KeptDeaths(
                last.written(),
                read(saved.stream().filter(KeptDeadFiles::tookTurns)),
                read(names.stream().filter(name -> tookTurns(name) && tokenOf(name) > newest)));
    }

    private DeadSet read(Stream<String> names) {
        return names.map(this::read).reduce(DeadSet.NONE, DeadSet::plus);
    }

    private DeadSet read(String name) {
        try {
            return files.read(files.layout().metadataDirectory() + name);
        } catch (MissingDataException e) {
            unreadable.accept(
                    name,
                    "it is lost or damaged, so some rows of the table or of 'missing' may have been deleted or replaced");
            return DeadSet.NONE;
        }
    }

    /** The others hold bad records, which never were rows. */
    private static boolean tookTurns(String name) {
        return !new DeadFile(name, 1).wasScreened();
    }

    private static long tokenOf(String name) {
        return FileToken.of(name).orElse(0);
    }
}
