package io.fedcat.stores;

import io.fedcat.data.file.DataFile;
import java.util.List;

/**
 * What a file store still has of some bounds.
 *
 * @param files the data files that the bounds still lead to
 * @param lost says, for people, what the store's listing lacks
 * @param lacksSnapshot whether the snapshot itself is lost, so that none of its files is among {@code files}
 */
public record FileRemains(List<DataFile> files, List<String> lost, boolean lacksSnapshot) {
    public FileRemains {
        files = List.copyOf(files);
        lost = List.copyOf(lost);
    }

    public long rows() {
        return files.stream().mapToLong(DataFile::rows).sum();
    }
}
