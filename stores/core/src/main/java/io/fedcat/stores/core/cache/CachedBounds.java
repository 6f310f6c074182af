package io.fedcat.stores.core.cache;

import io.fedcat.stores.cached.CacheDirectory;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Indexes, their pages, heads and a front's manifests have the least and greatest values of the files that they name. */
public final class CachedBounds {
    private CachedBounds() {}

    /**
     * Deletes those that may name a file which is gone.
     *
     * @param oldestRetained the version at which the table had last changed in its oldest retained cut
     */
    public static void eraseStale(CacheDirectory directory, long oldestRetained) {
        directory.deleteHeads(directory.listHeads());
        List<String> indexes = directory.listIndexes();
        Set<String> files = directory.listFiles().keySet();
        Set<String> inUse = new HashSet<>();
        for (String name : indexes) {
            Index.read(directory, name, Index.NONE)
                    .map(Index::fileNames)
                    .filter(files::containsAll)
                    .ifPresentOrElse(inUse::addAll, () -> directory.deleteIndex(name));
        }
        directory.deleteFiles(files.stream()
                .filter(name -> name.endsWith(".page")
                        ? !inUse.contains(name)
                        : isOfAnEarlierSnapshot(directory, name, oldestRetained))
                .toList());
    }

    public static boolean isOfAnEarlierSnapshot(CacheDirectory directory, String name, long oldestRetained) {
        return isOfAFront(name) && directory.versionOf(name) < oldestRetained;
    }

    public static boolean isOfAFront(String name) {
        return name.endsWith(".avro") || name.endsWith(".json");
    }
}
