package io.fedcat.acceptance.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.Limits;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Requests that are each within the limits must not add up to a catalog that no replica can hold. */
class FullHeapIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void commitsAreTurnedAwayBeforeMemoryRunsOutAndCutsGoOn() {
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(1).heap("256m"));
        FedcatClient client = testbed.client(cluster);
        client.submit(largeTable(0)).join().orThrow();
        FedcatClient impatient = testbed.client(cluster.node(0).clientOptions());

        // Each takes a megabyte and a half, so together they are twice the heap.
        List<CompletableFuture<Outcome<Receipt.Committed>>> outcomes = IntStream.range(1, 350)
                .mapToObj(i -> impatient.submit(largeTable(i)))
                .toList();

        assertThat(outcomes.stream().map(CompletableFuture::join).toList())
                .hasAtLeastOneElementOfType(Outcome.Saved.class)
                .hasAtLeastOneElementOfType(Outcome.Unknown.class);
        assertThat(cluster.node(0).exitCode()).isEmpty();
        assertThat(client.cut(TableName.parse("a.t0"))
                        .join()
                        .table()
                        .source("rows")
                        .lanes()
                        .count())
                .isEqualTo(Limits.LANES_PER_SOURCE);
    }

    private static Commit largeTable(int number) {
        return Commit.of(
                "ana",
                new CreateTable(
                        TableName.parse("a.t" + number),
                        List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                        List.of(SourceSpec.rows("rows", "/rows", Limits.LANES_PER_SOURCE))));
    }
}
