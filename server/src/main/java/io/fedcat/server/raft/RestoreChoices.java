package io.fedcat.server.raft;

import io.fedcat.catalog.Backup;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the operator tells a restore. A backup cannot know which of its keys and grants were revoked after it was taken, so one that
 * has any is restored only if it is said what becomes of them.
 *
 * @param clock the restore goes by this time if the machine's clock is behind it
 */
public record RestoreChoices(
        @Nullable Fate keys,
        @Nullable Fate grants,
        @Nullable Instant clock) {
    public static final RestoreChoices NONE = new RestoreChoices(null, null, null);

    public enum Fate {
        KEEP,
        DROP
    }

    /** It first calls {@link #requireMadeFor}. */
    public Backup applyTo(Backup backup) {
        requireMadeFor(backup.outline());
        Backup chosen = keys == Fate.DROP ? backup.withoutKeys() : backup;
        return grants == Fate.DROP ? chosen.withoutGrants() : chosen;
    }

    /** @throws IllegalArgumentException if the backup has keys or grants whose fate was not chosen */
    public void requireMadeFor(Backup.Outline backup) {
        List<String> unanswered = new ArrayList<>();
        if (keys == null && backup.keyCount() > 0) {
            unanswered.add("--keys keep or --keys drop");
        }
        if (grants == null && !backup.grants().isEmpty()) {
            unanswered.add("--grants keep or --grants drop");
        }
        if (!unanswered.isEmpty()) {
            throw new IllegalArgumentException(
                    ("expected %s; found neither. The backup's access keys (%d) and grants (%d) include any that were revoked"
                                    + " after %s, which would work again. The operator's key works either way."
                                    + " To list the grants: fedcat backup show")
                            .formatted(
                                    String.join(", and ", unanswered),
                                    backup.keyCount(),
                                    backup.grants().size(),
                                    Instant.ofEpochMilli(backup.label().takenAtMs())));
        }
    }

    public long nowMs() {
        return Math.max(System.currentTimeMillis(), clock == null ? 0 : clock.toEpochMilli());
    }
}
