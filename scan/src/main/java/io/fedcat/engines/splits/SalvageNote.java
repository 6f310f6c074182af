package io.fedcat.engines.splits;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.table.TableName;

/** The note that every salvage sets in its commit. A cut does not show that its table has given up rows. */
public final class SalvageNote {
    public static final String ID = ProgressList.LAST_SALVAGE;

    private SalvageNote() {}

    /** It is 0 for a table that was never salvaged, and changes with each salvage. In quarantine it is 0 too, since the catalog gives no notes then. */
    public static long tagOf(FedcatClient client, TableName table) {
        try {
            return await(client.progress(table))
                    .find(ID)
                    .map(ProgressList.Entry::tag)
                    .orElse(0L);
        } catch (CatalogException e) {
            if (e.code() != ErrorCode.QUARANTINED) {
                throw e;
            }
            return 0;
        }
    }
}
