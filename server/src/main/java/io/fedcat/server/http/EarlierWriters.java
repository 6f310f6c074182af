package io.fedcat.server.http;

import io.fedcat.catalog.CatalogView;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SetUpsert;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Request;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Table;

/**
 * A table that was made plain notes its deletes, for when it is keyed again. Clients from before format level 15 neither write nor apply
 * those notes. Their commits look like any others, so only the node that they talk to can keep them away.
 */
final class EarlierWriters {
    private EarlierWriters() {}

    /** @throws io.fedcat.model.error.CatalogException if the request could lose a delete */
    static void requireHarmless(FormatLevel client, Request<?> request, CatalogView catalog) {
        if (client.has(FormatLevel.LEVEL_15)
                || !catalog.level().has(FormatLevel.LEVEL_15)
                || !(request instanceof Commit commit)) {
            return;
        }
        for (Change change : commit.changes()) {
            Table table = (change instanceof Publish || change instanceof SetUpsert) && catalog.covers(change.table())
                    ? catalog.find(change.table())
                    : null;
            if (table != null
                    && !table.keyed()
                    && table.edits().dead().stream().anyMatch(DeadFile::holdsNotedDeletes)) {
                client.requireOfClient(
                        FormatLevel.LEVEL_15, "the deletes of %s while it is not keyed".formatted(table.name()));
            }
        }
    }
}
