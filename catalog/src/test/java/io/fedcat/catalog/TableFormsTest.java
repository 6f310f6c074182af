package io.fedcat.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.tables.PackedCut;
import io.fedcat.catalog.tables.PublishedTable;
import io.fedcat.model.change.Publish;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.delta.Lineage;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** The catalog is large enough for layers and slabs, and its tables are in every form. */
class TableFormsTest {
    private final Fixture f = new Fixture();
    private final PartsInMemory disk = new PartsInMemory();

    @Test
    void theyLoadAsTheyWereAndServeTheSameCuts() throws IOException {
        FleetWriters writers =
                new FleetWriters(28_000, request -> f.submit(request).orThrow());
        disk.write(f.catalog);
        for (int round = 0; round < 3; round++) {
            for (int i = 0; i < 20_000; i++) {
                save(writers.next());
            }
            disk.write(f.catalog);
            byte[] whole = Snapshots.of(f.catalog);
            SnapshotLayout.Loaded loaded = disk.read();
            f.catalog = loaded.catalog();
            disk.layout = loaded.layout();

            assertThat(Arrays.mismatch(Snapshots.of(f.catalog), whole)).isEqualTo(-1);
            assertCutsAreThoseOf(loaded.catalog());
        }

        Catalog beforeSweep = f.catalog;
        for (int tick = 0; tick < 120; tick++) {
            f.tick(1);
        }
        assertCutsAreThoseOf(beforeSweep);
    }

    private void save(Commit commit) {
        f.submit(commit).orThrow();
        if (commit.changes().get(0) instanceof Publish publish) {
            assertThat(requireNonNull(f.catalog.find(publish.table()))
                            .source("log")
                            .lanes()
                            .end()
                            .get(0))
                    .isEqualTo(publish.ranges().get(0).to());
        }
    }

    private void assertCutsAreThoseOf(Catalog expected) {
        int published = 0;
        for (TableName name : expected.state().tables().names()) {
            PackedCut packed = requireNonNull(f.catalog.lookUp(name)).packed();
            if (packed != null) {
                Table table = requireNonNull(expected.find(name));
                ByteWriter out = new ByteWriter();
                packed.writeCut(0, out);
                assertThat(out.toArray())
                        .isEqualTo(Lineage.of(table).forHolderOf(0).encode(new ByteWriter()))
                        .hasSizeLessThanOrEqualTo(packed.cutBytes());
                published += packed instanceof PublishedTable ? 1 : 0;
            }
        }
        assertThat(published).isGreaterThan(100);
    }
}
