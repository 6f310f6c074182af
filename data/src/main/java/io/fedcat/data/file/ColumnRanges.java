package io.fedcat.data.file;

import org.jspecify.annotations.Nullable;

/** The least and greatest values of the columns of a file, or of a group of files. A filter tests them to skip files. */
@FunctionalInterface
public interface ColumnRanges {
    /** Returns null if the column may hold any value. */
    DataFile.@Nullable Range rangeOf(int columnId);
}
