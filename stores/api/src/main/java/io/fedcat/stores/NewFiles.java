package io.fedcat.stores;

import io.fedcat.data.file.DataFile;
import io.fedcat.data.row.BatchReader;
import io.fedcat.data.row.Origin;
import io.fedcat.model.table.Manifest;
import io.fedcat.model.table.Snapshot;
import java.util.List;

/** Data files that any threads write under one token, and that are then listed together. Each method that writes one returns its path. */
public interface NewFiles {
    /** Writes exactly one file. It does not close the reader. */
    String write(BatchReader rows);

    /** Writes one file with all the rows of some of the store's, in their order. */
    String merge(List<DataFile> files);

    /** Copies a {@linkplain ParquetFiles#stage staged} file, and gives its rows the origins of an edit's, from one on. */
    String copyNumbered(DataFile staged, Origin first);

    Manifest manifestOf(List<String> written);

    /** Writes a snapshot in which these files stand for others, which have the same rows. */
    Snapshot replacing(Snapshot base, List<DataFile> replaced, List<String> written);
}
