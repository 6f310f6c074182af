package io.fedcat.stores.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.data.disk.Disk;
import io.fedcat.model.table.CatalogId;
import io.fedcat.model.table.LaneBounds;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.TableName;
import io.fedcat.stores.hold.Holds;
import io.fedcat.stores.hold.MirroredFloors;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.location.Tenancy;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MirroredFloorsTest {
    @Test
    void aTableLearnsOfATrimUnderWayThoughTheHoldsAreLost(@TempDir Path dir) throws IOException {
        Holds holds = new Holds(
                new MirroredFloors(new DirectoryBoard(dir.resolve("holds")), new DirectoryBoard(dir.resolve("floors"))),
                new DirectoryBoard(dir.resolve("roster")),
                new CatalogId(1));
        TableName trimming = new TableName("t", "trimming");
        holds.take(trimming, 1, 1);
        holds.permitTrimming(all -> true);
        holds.move(trimming, 2, LaneVector.of(3), LaneBounds.NONE);
        assertThat(holds.trimmable(LaneVector.of(3))).isEqualTo(LaneVector.of(3));
        LocalLog joining = new LocalLog(
                new Tenancy(
                        new CatalogId(1),
                        new TableName("t", "joining"),
                        3,
                        "log",
                        SourceKind.LOG,
                        new Location(dir.toString())),
                1 << 20);
        joining.append(0, Collections.nCopies(3, new byte[1]));

        Disk.deleteTree(dir.resolve("holds"));

        assertThat(joining.join(3, 1)).isEqualTo(LaneVector.of(3));
    }
}
