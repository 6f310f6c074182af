package io.fedcat.model.report;

import io.fedcat.model.table.TableName;
import java.util.List;

/**
 * The restores that this catalog has been through, oldest first, and a page of the tables that are still in quarantine.
 *
 * @param more whether further tables follow that page
 */
public record RestoreList(List<Restore> restores, List<TableName> quarantined, boolean more) {
    public RestoreList {
        restores = List.copyOf(restores);
        quarantined = List.copyOf(quarantined);
    }

    /**
     * Whatever had a version between these two is lost.
     *
     * @param cluster the id of the cluster that was backed up
     * @param version the one at which the restored catalog began
     */
    public record Restore(String cluster, long backupVersion, long version) {
        public boolean hasLost(long other) {
            return backupVersion < other && other < version;
        }
    }
}
