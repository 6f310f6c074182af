package io.fedcat.stores.dead;

import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Snapshot;
import java.util.List;

/**
 * What folders and editors have {@linkplain SettledDeaths settled}, so that no reader need search for it. Each such file is named after a
 * snapshot or a dead file, and is collected with it. One that is missing or damaged reads as none, which costs only time.
 */
public interface MaskFiles {
    /** Replaces what is stored for its snapshot. */
    void write(SettledDeaths settled);

    List<SettledDeaths> of(Snapshot snapshot);

    /** @param file one that {@linkplain DeadFile#hasMasks says so} */
    void write(DeadFile file, List<SettledDeaths> settled);

    List<SettledDeaths> of(DeadFile file);
}
