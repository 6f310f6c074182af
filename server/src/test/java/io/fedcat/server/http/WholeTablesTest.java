package io.fedcat.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.schema.Schema;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WholeTablesTest {
    /** The ring grows twice and is then lapped many times, while tables change and share slots. */
    @Test
    void itGivesTheBytesOfThatVeryVersionOrNone() {
        WholeTables wholes = new WholeTables(256 << 10);
        Random random = new Random(1);
        long[] changedAt = new long[400];
        int hits = 0;
        for (int ask = 0; ask < 20_000; ask++) {
            int id = 1 + random.nextInt(1 + random.nextInt(changedAt.length - 1));
            changedAt[id] += changedAt[id] == 0 || random.nextInt(10) == 0 ? 1 : 0;
            Table table = new Table(new TableName("a", "t"), id, changedAt[id], new Schema(1, List.of()), List.of());
            Random content = new Random(id + 1000 * changedAt[id]);
            byte[] encoding = new byte[1 + content.nextInt(id % 50 == 0 ? 2 * WholeTables.MAX_TABLE_BYTES : 3000)];
            content.nextBytes(encoding);

            ByteWriter out = new ByteWriter();
            if (wholes.copyTo(out, table)) {
                assertThat(out.toArray()).isEqualTo(encoding);
                hits++;
            } else {
                wholes.keep(table, out.number(1).raw(encoding), 1);
            }
        }
        assertThat(hits).isGreaterThan(4000);
    }
}
