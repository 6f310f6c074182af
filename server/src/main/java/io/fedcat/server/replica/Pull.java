package io.fedcat.server.replica;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.TableName;
import io.fedcat.server.state.Checkpoint;
import java.util.List;

/**
 * A replica's request for the changes up to a confirmed entry.
 *
 * @param series requests of one series may overlap: each is answered from where the reply before it ended
 * @param after the last entry that the replica had applied when it asked
 * @param countsQuorum whether the replica is asking the other voters for their terms, so that a leader need not
 * @param wanted the tables that its clients want, and that it has not cached
 */
record Pull(long series, Checkpoint after, boolean countsQuorum, List<TableName> wanted) {
    static Pull decode(byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        return new Pull(in.number(), Checkpoint.read(in), in.flag(), in.list(TableName::read));
    }

    byte[] encode() {
        return after.write(new ByteWriter().number(series))
                .flag(countsQuorum)
                .list(wanted, TableName::write)
                .toArray();
    }
}
