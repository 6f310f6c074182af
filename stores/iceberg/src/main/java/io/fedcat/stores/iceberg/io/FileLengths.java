package io.fedcat.stores.iceberg.io;

import io.fedcat.data.error.StoreException;
import io.fedcat.data.util.Futures;
import io.fedcat.data.util.SharedThreads;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Looks for some files of a directory, at a cost that does not grow with the number of its other files. */
public final class FileLengths {
    /** One page of S3's. A busy table's cache holds dozens of those, for as long as old cuts are pinned. */
    private static final int ALWAYS_LISTED = 1000;

    /** A request for one file costs about as much as so many entries of a listing. */
    private static final int LISTED_PER_FILE = 64;

    private static final int FEW_FILES = 128;
    private static final Executor ASKERS = new SharedThreads("cache-lengths", 16);

    private FileLengths() {}

    /** The lengths of those of the files that exist, by their names. */
    public static Map<String, Long> of(SupportsPrefixOperations io, String directory, Set<String> names) {
        Map<String, Long> lengths = new ConcurrentHashMap<>();
        try {
            long left = ALWAYS_LISTED + (long) LISTED_PER_FILE * Math.max(0, names.size() - FEW_FILES);
            for (Iterator<FileInfo> files = io.listPrefix(directory).iterator(); left > 0 && files.hasNext(); left--) {
                FileInfo file = files.next();
                if (names.contains(Layout.nameOf(file.location()))) {
                    lengths.put(Layout.nameOf(file.location()), file.size());
                }
            }
            if (left == 0) {
                names.stream()
                        .filter(name -> !lengths.containsKey(name))
                        .map(name -> CompletableFuture.runAsync(
                                () -> ask(io.newInputFile(directory + name), name, lengths), ASKERS))
                        .toList()
                        .forEach(Futures::await);
            }
            return lengths;
        } catch (RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new StoreException("could not list " + directory, e);
        }
    }

    private static void ask(InputFile file, String name, Map<String, Long> lengths) {
        if (file.exists()) {
            lengths.put(name, file.getLength());
        }
    }
}
