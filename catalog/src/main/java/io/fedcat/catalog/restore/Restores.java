package io.fedcat.catalog.restore;

import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.report.RestoreList.Restore;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePSet;

/**
 * What restoring from a backup leaves behind: versions that are lost, and tables in quarantine.
 *
 * <p>A restored table is behind its stores. If they have moved on, the only copy of some rows may be in files that it does
 * not list, which a collector would take for orphans, or above a revision, which a writer would erase. So the table takes
 * no commit but its drop, and gives out no claim and no retention, until somebody has checked the stores.
 *
 * @param plainKeysThrough see {@link io.fedcat.model.report.Clock}. It is kept here because backups need it too.
 * @param inheritedThrough likewise
 */
public record Restores(
        List<Restore> past, TreePSet<TableName> quarantined, long plainKeysThrough, long inheritedThrough) {
    public static final Restores NONE = new Restores(List.of(), TreePSet.empty(), 0, 0);

    public Restores plus(Restore restore, List<TableName> tables) {
        return new Restores(
                Stream.concat(past.stream(), Stream.of(restore)).toList(),
                quarantined.plusAll(tables),
                plainKeysThrough,
                inheritedThrough);
    }

    /** The version with which the last restore began, or 0 if there has been none. */
    public long lastVersion() {
        return past.isEmpty() ? 0 : past.get(past.size() - 1).version();
    }

    public Restores lift(List<TableName> tables) {
        return new Restores(past, quarantined.minusAll(tables), plainKeysThrough, inheritedThrough);
    }

    public Restores withPlainKeysThrough(long version) {
        return new Restores(past, quarantined, version, inheritedThrough);
    }

    public Restores withInheritedThrough(long tableId) {
        return new Restores(past, quarantined, plainKeysThrough, tableId);
    }

    public void requireNotLost(long version) {
        // By index, since this runs for every cut and must allocate nothing.
        for (int i = 0; i < past.size(); i++) {
            Restore restore = past.get(i);
            if (restore.hasLost(version)) {
                throw ErrorCode.RESTORED.exception(
                        "expected a version that this catalog has had; found %d. It was restored from a backup of version %d,"
                                + " and what was saved after that is lost. Read a new cut",
                        version, restore.backupVersion());
            }
        }
    }

    public void requireNotQuarantined(TableName table) {
        if (!quarantined.isEmpty() && quarantined.contains(table)) {
            throw ErrorCode.QUARANTINED.exception(
                    "expected a table whose stores have been checked; found %s, which was restored from a backup."
                            + " Run: fedcat backup check",
                    table);
        }
    }

    public RestoreList report(@Nullable TableName after, int limit, boolean unnoticed) {
        TreePSet<TableName> rest = after == null ? quarantined : quarantined.tailSet(after, false);
        return new RestoreList(
                past, rest.stream().limit(limit).toList(), rest.size() > limit, unnoticed && !quarantined.isEmpty());
    }

    public void write(FrameWriter out) throws IOException {
        out.items(past, (item, restore) -> {
            item.text(restore.cluster()).number(restore.backupVersion()).number(restore.version());
            if (out.level().has(FormatLevel.LEVEL_15)) {
                item.list(restore.voters(), ByteWriter::text);
            }
        });
        out.items(quarantined, TableName::write);
        if (out.level().has(FormatLevel.LEVEL_15)) {
            out.item().number(plainKeysThrough);
        }
        if (out.level().has(FormatLevel.LEVEL_18)) {
            out.item().number(inheritedThrough);
        }
    }

    public static Restores read(FrameReader in) throws IOException {
        return new Restores(
                List.copyOf(in.items(item -> new Restore(
                        item.text(),
                        item.number(),
                        item.number(),
                        in.level().has(FormatLevel.LEVEL_15) ? item.list(ByteReader::text) : List.of()))),
                TreePSet.from(in.items(TableName::read)),
                in.level().has(FormatLevel.LEVEL_15) ? in.item().number() : 0,
                in.level().has(FormatLevel.LEVEL_18) ? in.item().number() : 0);
    }
}
