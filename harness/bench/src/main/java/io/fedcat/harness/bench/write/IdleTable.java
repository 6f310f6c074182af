package io.fedcat.harness.bench.write;

import io.fedcat.harness.bench.check.Fingerprint;
import io.fedcat.harness.bench.check.Sighting;
import io.fedcat.model.table.Table;

/**
 * All that is kept of a table that has no publisher or mover, until something is first done to it. The rest of its record follows from
 * the seed, and would take a hundred objects.
 *
 * @param filledAt the version that gave its row store the first rows
 * @param token of the claim on its row store
 */
record IdleTable(long id, long createdAt, long filledAt, long token, long fingerprint, WritingClients.Client client) {
    static IdleTable of(TableWriters filled, WritingClients.Client client) {
        Table table = filled.desk.record.table();
        return new IdleTable(
                table.id(),
                table.schema().id(),
                table.changedAt(),
                filled.rows.retire(),
                Fingerprint.of(table).value(),
                client);
    }

    boolean explains(Sighting sighting) {
        return sighting.version() >= filledAt && sighting.fingerprint() == fingerprint;
    }
}
