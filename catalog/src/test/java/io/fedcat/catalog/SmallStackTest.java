package io.fedcat.catalog;

import static io.fedcat.catalog.Fixture.EVENTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.model.Limits;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.DetachSource;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.RelocateSource;
import io.fedcat.model.change.SchemaEdit;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A request that overflowed the stack would halt every voter. These go as deep and as far as the limits allow, with a quarter of
 * the stack that a node has. So whatever calls itself once for each item of a request, or of the state, fails here.
 */
class SmallStackTest {
    private static final int STACK_BYTES = 256 << 10;
    private static final int MANY = 4000;
    private static final int LANES = 1000;

    private final Fixture f = new Fixture(LANES);

    @Test
    void theDeepestTypesAndTheLongestTextsFit() {
        String struct = "struct<a: ".repeat(31) + "struct<a: int%s>" + ">".repeat(31);
        String map = "map<string, ".repeat(32) + "date" + ">".repeat(32);
        String key = "epoch_days(" + "a(b).".repeat(200) + ")";
        onSmallStack(() -> {
            save(f.alter(
                    new SchemaEdit.Add("s", ColumnType.parse(struct.formatted(""))),
                    new SchemaEdit.Add("m", ColumnType.parse(map))));
            save(f.alter(Fixture.widen("s", struct.formatted(", b: int")), new SchemaEdit.Remap("m", "log", key)));
            save(new RelocateSource(EVENTS, f.schemaId(), "log", "/log?" + "a=b&".repeat(250)));
        });

        assertThat(f.table().schema().columns()).hasSize(6);
    }

    @Test
    void thousandsOfMarksManifestsClaimsAndChangesFit() {
        onSmallStack(() -> {
            f.claim(
                    "log",
                    ClaimKind.MOVE,
                    IntStream.range(0, LANES / 2).map(i -> 2 * i).toArray());
            for (int i = 1; i <= MANY; i++) {
                save(f.publication("log", 0, i));
                save(f.alter(Fixture.add("c" + i)));
                save(f.publication("rows", i % LANES, i));
                save(f.correction(i % LANES, 0L));
            }
            IntStream.rangeClosed(1, MANY).forEach(i -> save(f.copy("log", 0, i)));
            f.claim("rows", ClaimKind.WRITE);
            save(f.fold(f.claim("files", ClaimKind.WRITE), f.schemaId(), f.manifests()));
            save(new DetachSource(EVENTS, f.schemaId(), "log"));
            save(new DropTable(EVENTS, f.schemaId()));
            save(IntStream.range(0, Limits.CHANGES_PER_COMMIT)
                    .mapToObj(i -> Fixture.create(TableName.parse("t.t" + i), 1))
                    .toArray(Change[]::new));
            f.outwaitRetention();
        });

        assertThat(f.horizon()).isEqualTo(f.catalog.version());
    }

    private void save(Change... changes) {
        f.submit(Submission.of(new RequestId(0, "n"), Commit.of("test", changes))
                        .request())
                .orThrow();
    }

    private static void onSmallStack(Runnable work) {
        CompletableFuture.runAsync(work, task -> new Thread(null, task, "small", STACK_BYTES).start())
                .join();
    }
}
