package io.fedcat.server.http;

import io.fedcat.catalog.CatalogView;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.SetUpsert;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Request;

/**
 * Clients from before format level 18 key a plain table though deletes may be missing, and count on notes that nobody writes any more.
 * Their commits look like any others, so only the node that they talk to can keep them away.
 */
final class EarlierWriters {
    private EarlierWriters() {}

    /** @throws io.fedcat.model.error.CatalogException if the request could lose a delete */
    static void requireHarmless(FormatLevel client, Request<?> request, CatalogView catalog) {
        if (client.has(FormatLevel.LEVEL_18)
                || !catalog.level().has(FormatLevel.LEVEL_18)
                || !(request instanceof Commit commit)) {
            return;
        }
        for (Change change : commit.changes()) {
            if (change instanceof SetUpsert) {
                client.requireOfClient(FormatLevel.LEVEL_18, "changing how %s is keyed".formatted(change.table()));
            }
        }
    }
}
