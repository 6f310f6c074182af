package io.fedcat.acceptance.api;

import static io.fedcat.acceptance.support.Checks.assertRefused;
import static io.fedcat.acceptance.support.Checks.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.Limits;
import io.fedcat.model.access.Grant;
import io.fedcat.model.access.Privilege;
import io.fedcat.model.access.Scope;
import io.fedcat.model.change.Change;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.DropTable;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SetProgress;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.error.Problem;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.ChangeAccess;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.Receipt;
import io.fedcat.model.request.RenewClaims;
import io.fedcat.model.request.Request;
import io.fedcat.model.request.TakePin;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests that are each within the limits must not add up to a catalog that no replica can hold. */
class FullHeapIT {
    private static final ColumnType LONG = ColumnType.parse("long");
    private static final String LONG_TEXT = "\u4e00".repeat(Limits.TEXT_LENGTH - 10);
    private static final String LONG_NAME = "n".repeat(Limits.NAME_LENGTH - 10);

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
                .hasAtLeastOneElementOfType(Outcome.Refused.class)
                .filteredOn(Outcome.Refused.class::isInstance)
                .allSatisfy(refused -> assertRefused(refused, ErrorCode.OVER_BUDGET));
        assertThat(cluster.node(0).exitCode()).isEmpty();
        assertThat(client.cut(TableName.parse("a.t0"))
                        .join()
                        .table()
                        .source("rows")
                        .lanes()
                        .count())
                .isEqualTo(Limits.LANES_PER_SOURCE);
    }

    /** The second garbage collector is the one that nodes ship with. Fewer drops leave more room for live tables. */
    @ParameterizedTest
    @CsvSource({"-XX:+UseSerialGC, 12", "-XX:-UseSerialGC, 8"})
    void whatTheLeaderAdmitsEveryVoterCanSnapshotAndLoadAgain(String garbageCollector, int roundsOfDrops) {
        LocalCluster cluster = testbed.cluster(builder ->
                builder.nodes(3).heap("128m").jvmFlags(garbageCollector).secured());
        FedcatClient client = testbed.client(cluster);
        fillWithEachKindOfRequest(client, roundsOfDrops);
        long version = client.clock().join().version();

        // A voter keeps its log back to the snapshot before the last. So the one that lags must load a snapshot beside
        // its own catalog.
        LocalNode lagging = cluster.followers().get(0);
        eventually("a snapshot")
                .ignoreExceptions()
                .until(() -> client.cluster().snapshot(lagging.url()).join() != null);
        lagging.kill();
        for (int round = 0; round < 2; round++) {
            client.submit(new RenewClaims(List.of(1L))).join().orThrow();
            for (LocalNode node :
                    cluster.nodes().stream().filter(LocalNode::isRunning).toList()) {
                eventually("a snapshot")
                        .ignoreExceptions()
                        .until(() -> client.cluster().snapshot(node.url()).join() != null);
            }
        }
        lagging.start();
        lagging.awaitServing();
        cluster.nodes().forEach(LocalNode::kill);
        cluster.start();
        LocalNode emptied = cluster.followers().get(0);
        emptied.kill();
        emptied.wipe();
        emptied.start();
        cluster.awaitServing();
        LocalNode added = cluster.addNode();
        eventually("an empty voter is added")
                .ignoreExceptions()
                .until(() -> client.cluster().addVoter(added.member()).join() != null);
        added.awaitServing();

        for (LocalNode node : cluster.nodes()) {
            assertThat(testbed.client(node).clock().join().version()).isEqualTo(version);
        }
    }

    private static void fillWithEachKindOfRequest(FedcatClient client, int roundsOfDrops) {
        client.submit(largeTable(0)).join().orThrow();
        TableName name = TableName.parse("a.t0");
        Table table = client.cut(name).join().table();
        long schemaId = table.schema().id();
        long token = client.submit(claim(name, LaneSet.parse("10000-65535")))
                .join()
                .orThrow()
                .claim()
                .token();

        fill(client, i -> claim(name, LaneSet.of(i)));
        fill(client, i -> new TakePin(i + LONG_TEXT, null, LONG_TEXT, Limits.TTL_MS));
        fill(
                client,
                i -> ChangeAccess.addGrants(IntStream.range(0, 20)
                        .mapToObj(j ->
                                new Grant("group:" + (20 * i + j) + LONG_TEXT.substring(10), Privilege.READ, Scope.ALL))
                        .toArray(Grant[]::new)));
        leaveWhatIsNeverRefused(client, roundsOfDrops);
        fill(client, i -> wideTables(i, 1, 200));
        fill(client, i -> largeTable(i + 1));
        fill(
                client,
                i -> Commit.of(
                        "ana",
                        new Publish(
                                name,
                                "rows",
                                token,
                                schemaId,
                                IntStream.range(0, 100)
                                        .mapToObj(j -> LaneRange.of(10_000 + 100 * i + j, 0, 1))
                                        .toList())));
        fill(client, i -> Commit.of("ana", new SetProgress(name, table.id(), "note" + i, 0, 1, LONG_TEXT)));
        for (Commit huge : List.of(wideTables(1000, 40, 200), wideTables(2000, 1, 8000))) {
            assertRefused(client.submit(huge).join(), ErrorCode.OVER_BUDGET);
        }
        for (Commit tooHuge : List.of(wideTables(3000, 120, 200), wideTables(4000, 1, 20_000))) {
            assertThat(Problem.of(catchThrowable(client.submit(tooHuge)::join)).code())
                    .isEqualTo(ErrorCode.TOO_LARGE);
        }
    }

    /** Dropped sources that take most of the definitions' room, and refused commits of the most tables, which each node lists. */
    private static void leaveWhatIsNeverRefused(FedcatClient client, int roundsOfDrops) {
        List<ColumnSpec> columns = List.of(new ColumnSpec("id", LONG, true));
        for (int round = 0; round < roundsOfDrops; round++) {
            long schemaId = client.submit(commitOf(
                            25, i -> new CreateTable(new TableName("gone", "t" + i), columns, logsAt("/" + LONG_TEXT))))
                    .join()
                    .orThrow()
                    .version();
            client.submit(commitOf(25, i -> new DropTable(new TableName("gone", "t" + i), schemaId)))
                    .join()
                    .orThrow();
        }
        Commit unknown =
                commitOf(Limits.CHANGES_PER_COMMIT, i -> new DropTable(new TableName(LONG_NAME, LONG_NAME + i), 1));
        for (int round = 0; round < 128; round++) {
            assertRefused(client.submit(unknown).join(), ErrorCode.UNKNOWN_TABLE);
        }
    }

    private static AcquireClaim claim(TableName table, LaneSet lanes) {
        return new AcquireClaim(table, "rows", ClaimKind.WRITE, lanes, LONG_TEXT, Limits.TTL_MS, false);
    }

    /** Sends requests until the catalog has no room for more. */
    private static void fill(FedcatClient client, IntFunction<Request<?>> requests) {
        for (int first = 0; first < 10_000; first += 20) {
            List<CompletableFuture<? extends Outcome<?>>> outcomes = new ArrayList<>();
            IntStream.range(first, first + 20).forEach(i -> outcomes.add(client.submit(requests.apply(i))));
            for (CompletableFuture<? extends Outcome<?>> outcome : outcomes) {
                if (outcome.join() instanceof Outcome.Refused<?> refused) {
                    assertThat(refused.code()).as(refused.message()).isEqualTo(ErrorCode.OVER_BUDGET);
                    CompletableFuture.allOf(outcomes.toArray(CompletableFuture<?>[]::new))
                            .join();
                    return;
                }
            }
        }
        throw new AssertionError("nothing was refused");
    }

    /** Small requests for large tables: each of their logs repeats every long name. */
    private static Commit wideTables(int first, int tables, int columns) {
        List<ColumnSpec> longNames = IntStream.range(0, columns)
                .mapToObj(i -> new ColumnSpec("c".repeat(120) + i, LONG, i == 0))
                .toList();
        return commitOf(
                tables, i -> new CreateTable(new TableName("wide", "t" + (first + i)), longNames, logsAt("/s")));
    }

    private static List<SourceSpec> logsAt(String location) {
        return IntStream.range(0, Limits.SOURCES_PER_TABLE)
                .mapToObj(i -> SourceSpec.log("s" + i, location + i, 1))
                .toList();
    }

    private static Commit commitOf(int changes, IntFunction<Change> change) {
        return Commit.of("ana", IntStream.range(0, changes).mapToObj(change).toArray(Change[]::new));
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
