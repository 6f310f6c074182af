package io.fedcat.harness.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fedcat.catalog.Catalog;
import io.fedcat.catalog.CatalogSnapshot;
import io.fedcat.catalog.error.BrokenInvariant;
import io.fedcat.catalog.snapshot.FrameWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.provider.MethodSource;

/** A snapshot is either read or called damaged. Each input is also given true checksums, to reach what lies behind them. */
class SnapshotFuzzTest {
    /** The contents of the snapshot after each line of the tour. */
    static List<byte[]> seeds() {
        List<byte[]> seeds = new ArrayList<>();
        Catalog catalog = Catalog.EMPTY;
        for (String line : Script.tour()) {
            catalog = catalog.apply(Script.proposal(catalog, line, seeds.size())
                            .orElseThrow()
                            .command())
                    .catalog();
            byte[] framed = Script.snapshot(catalog);
            seeds.add(Arrays.copyOfRange(
                    framed,
                    Integer.BYTES,
                    Integer.BYTES + ByteBuffer.wrap(framed).getInt()));
        }
        return seeds;
    }

    @MethodSource("seeds")
    @FuzzTest
    void isReadOrCalledDamaged(byte[] contents) throws IOException {
        ByteArrayOutputStream framed = new ByteArrayOutputStream();
        FrameWriter out = new FrameWriter(framed);
        out.item().raw(contents);
        out.finish();

        read(contents);
        read(framed.toByteArray());
    }

    private static void read(byte[] snapshot) throws IOException {
        try {
            Script.snapshot(CatalogSnapshot.read(new ByteArrayInputStream(snapshot)));
        } catch (BrokenInvariant damaged) {
            assertThat(damaged).message().isNotBlank();
        }
    }
}
