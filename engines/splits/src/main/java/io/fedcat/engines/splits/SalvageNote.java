package io.fedcat.engines.splits;

import static io.fedcat.client.Blocking.await;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.report.ProgressList;
import io.fedcat.model.table.TableName;

/** The note that every salvage sets in its commit. A cut does not show that its table has given up rows. */
public final class SalvageNote {
    public static final String ID = ProgressList.LAST_SALVAGE;

    private SalvageNote() {}

    /** It is 0 for a table that was never salvaged, and changes with each salvage. */
    public static long tagOf(FedcatClient client, TableName table) {
        return await(client.progress(table))
                .find(ID)
                .map(ProgressList.Entry::tag)
                .orElse(0L);
    }
}
