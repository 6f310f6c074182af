package io.fedcat.stores.iceberg;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;

/** Chooses the files that a compaction makes into one. */
final class SmallFiles {
    private static final int MAX_FILES = 1000;

    private SmallFiles() {}

    /**
     * The smallest files, as many as fit the target. The largest is left out while it is over twice all the others
     * together. So a row's file grows by half each time that it is rewritten, and that happens only a few times.
     *
     * @param files the newest first
     * @return two files or more, the oldest first, so that neighbours in time stay together; or none
     */
    static List<DataFile> choose(Stream<DataFile> files, long targetBytes) {
        List<DataFile> small = files.filter(file -> file.fileSizeInBytes() <= targetBytes / 2)
                .limit(MAX_FILES)
                .toList();
        List<DataFile> bySize = small.stream()
                .sorted(Comparator.comparingLong(DataFile::fileSizeInBytes))
                .toList();
        int chosen = 0;
        long total = 0;
        for (int i = 0; i < bySize.size() && total + bySize.get(i).fileSizeInBytes() <= targetBytes; i++) {
            if (bySize.get(i).fileSizeInBytes() <= 2 * total) {
                chosen = i + 1;
            }
            total += bySize.get(i).fileSizeInBytes();
        }
        return bySize.subList(0, chosen).stream()
                .sorted(Comparator.<DataFile>comparingInt(small::indexOf).reversed())
                .toList();
    }
}
