package io.fedcat.catalog.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.model.FormatLevel;
import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.Field;
import java.util.zip.CRC32C;
import org.pcollections.TreePMap;

/**
 * The keys that have left the mappings of a table's logs, and which a backup may therefore still read. Two keys
 * with one hash only cost a needless notice.
 *
 * @param columns by the hash of a key, the id of the column that had it
 * @param overflowed whether there were too many to keep, so that any key may be one of them
 * @param cleared whether a notice has ever ended an overflow. That notice is only beside the logs that it had then.
 * @param abandoned from format level 15 on. These are kept with or without a backup, and no notice ends them.
 */
public record RetiredKeys(
        TreePMap<Integer, Integer> columns, boolean overflowed, boolean cleared, AbandonedKeys abandoned) {
    public static final RetiredKeys NONE = new RetiredKeys(TreePMap.empty(), false, false, AbandonedKeys.NONE);

    /** No column has this id. */
    private static final int SEVERAL = 0;

    private static final long KEY_BYTES = 72;

    public RetiredKeys plus(Field left) {
        if (overflowed) {
            return this;
        }
        int hash = hashOf(left.name());
        TreePMap<Integer, Integer> more = columns.plus(hash, wasAnothers(left) ? SEVERAL : left.column());
        return more.size() > Limits.RETIRED_KEYS
                ? new RetiredKeys(TreePMap.empty(), true, cleared, abandoned)
                : new RetiredKeys(more, false, cleared, abandoned);
    }

    public RetiredKeys afterANotice() {
        return new RetiredKeys(TreePMap.empty(), false, true, abandoned);
    }

    public RetiredKeys abandoning(String key) {
        return new RetiredKeys(columns, overflowed, cleared, abandoned.plus(key));
    }

    /** Whether producers may still send this key for a column that has lost it. */
    public boolean mayStillBeSent(String key) {
        return abandoned.mayContain(key) || (!columns.isEmpty() && columns.containsKey(hashOf(key)));
    }

    int size() {
        return columns.size() + abandoned.digests().size();
    }

    /** Whether another column may have had this field's key. */
    public boolean wasAnothers(Field field) {
        return overflowed || columns.getOrDefault(hashOf(field.name()), field.column()) != field.column();
    }

    long bytes() {
        return KEY_BYTES * columns.size() + abandoned.bytes();
    }

    private static int hashOf(String key) {
        CRC32C crc = new CRC32C();
        crc.update(key.getBytes(UTF_8));
        return (int) crc.getValue();
    }

    void write(ByteWriter out) {
        out.flag(overflowed).flag(cleared).number(columns.size());
        columns.forEach(
                (hash, column) -> out.number(Integer.toUnsignedLong(hash)).number(column));
        if (out.level().has(FormatLevel.LEVEL_15)) {
            abandoned.write(out);
        }
    }

    static RetiredKeys read(ByteReader in) {
        boolean overflowed = in.flag();
        boolean cleared = in.flag();
        TreePMap<Integer, Integer> columns = TreePMap.empty();
        for (int left = in.upTo(Limits.RETIRED_KEYS); left > 0; left--) {
            columns = columns.plus((int) in.number(), in.upTo(Integer.MAX_VALUE));
        }
        AbandonedKeys abandoned = in.level().has(FormatLevel.LEVEL_15) ? AbandonedKeys.read(in) : AbandonedKeys.NONE;
        RetiredKeys read = new RetiredKeys(columns, overflowed, cleared, abandoned);
        return read.size() == 0 && !overflowed && !cleared ? NONE : read;
    }
}
