package io.fedcat.model.report;

import io.fedcat.model.codec.Omittable;
import io.fedcat.model.table.TableName;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * The restores that this catalog has been through, oldest first, and a page of the tables that are still in quarantine.
 *
 * @param more whether further tables follow that page
 * @param unnoticed whether the quarantined tables come from a catalog that required no notices when it was backed up
 */
public record RestoreList(
        List<Restore> restores,
        List<TableName> quarantined,
        boolean more,
        @Omittable boolean unnoticed) {
    public RestoreList {
        restores = List.copyOf(restores);
        quarantined = List.copyOf(quarantined);
    }

    /**
     * A time at which a restore gives higher numbers than this one. It leaves room for those that its catalog may have given out
     * since, which are millions at most, and not billions.
     */
    public static Instant clockAbove(long number) {
        return Instant.ofEpochMilli(number / 1000).plus(Duration.ofHours(1)).truncatedTo(ChronoUnit.SECONDS);
    }

    /**
     * Whatever had a version between these two is lost.
     *
     * @param cluster the id of the cluster that was backed up
     * @param version the one at which the restored catalog began
     * @param voters the URLs of that cluster's voters, if its backup names them
     */
    public record Restore(
            String cluster,
            long backupVersion,
            long version,
            @Omittable List<String> voters) {
        public Restore {
            voters = List.copyOf(voters);
        }

        public boolean hasLost(long other) {
            return backupVersion < other && other < version;
        }
    }
}
