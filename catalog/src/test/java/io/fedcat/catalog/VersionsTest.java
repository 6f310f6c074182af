package io.fedcat.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.catalog.history.HistoryArchive;
import io.fedcat.catalog.history.Segment;
import io.fedcat.catalog.history.Versions;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.table.TableName;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionsTest {
    private static final TableName TABLE = TableName.parse("a.b");

    /** One node never archives. The other archives and restarts at random moments, and must not differ from the first. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void whereHistoryIsKeptChangesNeitherEntriesNorSnapshots(long seed) throws IOException {
        Random random = new Random(seed);
        List<byte[]> entries = new ArrayList<>(List.of(new byte[0]));
        HistoryArchive archive = (version, table) -> entries.get((int) version);
        Versions inHeap = Versions.EMPTY;
        Versions archiving = Versions.EMPTY;
        long horizon = 1;

        for (int step = 0; step < 300; step++) {
            for (int commits = random.nextInt(400); commits > 0; commits--) {
                byte[] entry = new byte[1 + random.nextInt(random.nextInt(2000) == 0 ? 2 << 20 : 40)];
                random.nextBytes(entry);
                entries.add(entry);
                inHeap = inHeap.plus(entry);
                archiving = archiving.plus(entry);
            }
            horizon = Math.max(horizon, inHeap.last() - random.nextInt(20_000));
            int segmentBytes = random.nextInt(40_000);
            inHeap = inHeap.forgetBelow(horizon).sealAt(segmentBytes);
            archiving = archiving.forgetBelow(horizon).sealAt(segmentBytes);
            if (random.nextInt(4) == 0) {
                archiving = random.nextBoolean() ? archiving : read(snapshot(archiving));
                archiving = archiving.archivedThrough(archiving.lastSealed(), archive);
            }

            assertThat(archiving.first()).isEqualTo(inHeap.first()).isLessThanOrEqualTo(horizon);
            assertThat(snapshot(archiving)).isEqualTo(snapshot(inHeap));
            for (long version = inHeap.first(); version <= inHeap.last(); version += 1 + random.nextInt(50)) {
                assertThat(inHeap.entry(version, TABLE).encoded()).isEqualTo(entries.get((int) version));
                assertThat(archiving.entry(version, TABLE).encoded()).isEqualTo(entries.get((int) version));
            }
        }

        for (Segment segment : inHeap.segments()) {
            List<byte[]> held = new ArrayList<>();
            inHeap.forEachEntryOf(segment, held::add);
            assertThat(held)
                    .containsExactlyElementsOf(entries.subList((int) segment.first(), (int) segment.last() + 1));
            assertThat(held.stream().mapToInt(entry -> entry.length).sum()).isEqualTo(segment.bytes());
        }
    }

    private static byte[] snapshot(Versions versions) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        FrameWriter out = new FrameWriter(bytes);
        versions.write(out);
        out.finish();
        return bytes.toByteArray();
    }

    private static Versions read(byte[] snapshot) throws IOException {
        return Versions.read(new FrameReader(new ByteArrayInputStream(snapshot)));
    }
}
