package io.fedcat.model.stream;

import io.fedcat.model.Limits;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.TableName;
import java.util.Collection;
import java.util.List;

/**
 * A table that a cut is asked of.
 *
 * @param held the {@code changed_at} of the copy that the client holds, or 0
 */
public record Wanted(TableName table, long held) {
    public static byte[] encode(Collection<Wanted> tables) {
        return new ByteWriter()
                .list(tables, (out, each) -> TableName.write(out, each.table).number(each.held))
                .toArray();
    }

    public static List<Wanted> decode(byte[] bytes) {
        Limits.atMost("tables", new ByteReader(bytes).upTo(Integer.MAX_VALUE), Limits.TABLES_PER_CUT);
        return new ByteReader(bytes).list(in -> new Wanted(TableName.read(in), in.number()));
    }
}
