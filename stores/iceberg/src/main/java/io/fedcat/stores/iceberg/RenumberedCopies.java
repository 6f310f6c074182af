package io.fedcat.stores.iceberg;

import io.fedcat.stores.iceberg.parquet.RenumberedFile;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The copies that snapshots list in place of attached files which hold a column under another id than the table's own files do. They
 * lie in the cache, under the version of the table's schema, so all fronts share them. One thread at a time may call it.
 */
final class RenumberedCopies {
    /** Each export checks this many copies, in turn. */
    private static final int CHECKED_PER_EXPORT = 4;

    private final Set<String> damaged = new HashSet<>();
    private long checks;

    /** The path of a copy of each file. It writes those that are missing, unfinished or damaged. */
    Map<RenumberedFile, String> of(List<RenumberedFile> files, IcebergStore home, long schemaId) {
        Map<RenumberedFile, String> paths = new HashMap<>();
        if (files.isEmpty()) {
            return paths;
        }
        Map<String, Long> present = home.icebergCache().listRenumbered(schemaId);
        damaged.retainAll(present.keySet());
        Map<String, RenumberedFile> bySuffix = new HashMap<>();
        files.forEach(file -> bySuffix.put(suffixOf(file), file));
        present.forEach((path, bytes) -> {
            RenumberedFile file = bySuffix.get(path.substring(path.lastIndexOf('_') + 1));
            if (file != null && file.bytes() == bytes && !damaged.contains(path)) {
                paths.putIfAbsent(file, path);
            }
        });
        for (int i = 0; i < Math.min(CHECKED_PER_EXPORT, files.size()); i++) {
            long round = checks / files.size();
            RenumberedFile file = files.get((int) (checks++ % files.size()));
            String path = paths.get(file);
            if (path != null && !file.isCopiedBy(home.io().newInputFile(path), round)) {
                damaged.add(path);
                paths.remove(file);
            }
        }
        for (RenumberedFile file : files) {
            if (!paths.containsKey(file)) {
                String path = home.icebergCache().newRenumbered(schemaId, "_" + suffixOf(file));
                file.writeTo(home.io().newOutputFile(path));
                paths.put(file, path);
            }
        }
        return paths;
    }

    private static String suffixOf(RenumberedFile file) {
        return file.digest() + ".parquet";
    }
}
