package io.fedcat.catalog.restore;

import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import java.io.IOException;

/**
 * What the catalog knows of its backups. Collectors free nothing while the horizon is above {@code version}, so every version from
 * that one on is whole in the stores. Unlike a pin it keeps no history, so a backup that fails costs the voters nothing.
 *
 * @param version of the newest backup, or of the catalog when its first was begun; {@link #UNSET} if none is protected
 * @param exist whether one was ever begun. A release does not undo that, since a released backup can still be restored.
 * @param unnoticed whether the last restore was of a backup that {@link #requireNotices} did not hold for
 */
public record Backups(long version, boolean exist, boolean unnoticed) {
    public static final long UNSET = -1;
    public static final Backups NONE = new Backups(UNSET, false, false);

    /** A restored catalog frees nothing until its own first backup, since the one that it came from is still the newest. */
    public static Backups afterRestoreOf(long backupVersion, boolean noticesRequired) {
        return new Backups(backupVersion, true, !noticesRequired);
    }

    /** Whether every change that would outdate a backup of the catalog as it is now leaves a notice, or has left one. */
    public boolean requireNotices(Restores restores) {
        return exist && (!unnoticed || restores.quarantined().isEmpty());
    }

    public boolean isSet() {
        return version != UNSET;
    }

    public boolean pauseAt(long horizon) {
        return isSet() && version < horizon;
    }

    /** The number never falls, however late the word of an older backup comes. */
    public Backups recorded(long backupVersion) {
        return new Backups(Math.max(version, backupVersion), true, unnoticed);
    }

    public Backups copied() {
        return new Backups(version, true, unnoticed);
    }

    public Backups released() {
        return new Backups(UNSET, exist, unnoticed);
    }

    public void write(FrameWriter out) throws IOException {
        if (out.level().has(FormatLevel.LEVEL_12)) {
            out.item().number(version - UNSET).flag(exist).flag(unnoticed);
        }
    }

    public static Backups read(FrameReader in) throws IOException {
        if (!in.level().has(FormatLevel.LEVEL_12)) {
            return NONE;
        }
        ByteReader item = in.item();
        return new Backups(item.number() + UNSET, item.flag(), item.flag());
    }
}
