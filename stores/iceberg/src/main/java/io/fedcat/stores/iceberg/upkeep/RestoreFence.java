package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.FencedException;
import io.fedcat.data.error.StoreException;
import io.fedcat.model.claim.FileToken;
import io.fedcat.stores.iceberg.io.Layout;
import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/**
 * Two empty files that a restored catalog leaves in a table's directory. A restored catalog has the id of the one that was
 * backed up, and each would take the other's files for orphans. The names carry a token above all of the old one's.
 *
 * <p>The <b>fence</b> shuts the old catalog out for good. The <b>keep mark</b> holds the new one's collector back from every
 * file with a lower token, until an operator removes it: such a file may be the only copy of rows that were saved after the backup.
 */
public record RestoreFence(SupportsPrefixOperations io, Layout layout) {
    /** The mark comes first, since a fence shows that the work is done. */
    void raise(long token) {
        keepBelow(token);
        write(layout.newFence(token));
    }

    /** A salvage writes only the mark. */
    public void keepBelow(long token) {
        write(layout.newKeepMark(token));
    }

    /** Fails if a catalog that gave out this token or version has been succeeded by a restored one. */
    public void admit(long number) {
        if (highest() > number) {
            throw FencedException.byRestore(layout.home());
        }
    }

    /** The token of the newest restore that took the store over, or 0. */
    public long highest() {
        return highestIn(layout.fences());
    }

    /** The tokens of all the restores that took the store over. */
    NavigableSet<Long> all() {
        return paths(layout.fences()).map(RestoreFence::tokenOf).collect(Collectors.toCollection(TreeSet::new));
    }

    /** No file with a token below this one may be deleted. */
    public long keptBelow() {
        return highestIn(layout.keepMarks());
    }

    /** Only a salvage leaves a mark that has no fence. */
    boolean hasMarkOfSalvage() {
        List<Long> marks = paths(layout.keepMarks()).map(RestoreFence::tokenOf).toList();
        return !marks.isEmpty()
                && !paths(layout.fences()).map(RestoreFence::tokenOf).toList().containsAll(marks);
    }

    /** A mark above the version belongs to a later restore, which is about to raise its fence. */
    void removeKeepMarks(long version) {
        admit(version);
        paths(layout.keepMarks())
                .filter(mark -> tokenOf(mark) <= version)
                .toList()
                .forEach(io::deleteFile);
    }

    private long highestIn(String directory) {
        return paths(directory).mapToLong(RestoreFence::tokenOf).max().orElse(0);
    }

    private Stream<String> paths(String directory) {
        return StreamSupport.stream(io.listPrefix(directory).spliterator(), false)
                .map(FileInfo::location);
    }

    private static long tokenOf(String path) {
        return FileToken.of(path).orElse(0);
    }

    private void write(String path) {
        try {
            io.newOutputFile(path).create().close();
        } catch (IOException e) {
            throw new StoreException("could not write " + path, e);
        }
    }

    /** For a former location, whose files the present one's mark keeps. */
    void raiseWithoutMark(long token) {
        write(layout.newFence(token));
    }
}
