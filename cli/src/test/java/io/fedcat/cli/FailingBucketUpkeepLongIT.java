package io.fedcat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.fedcat.cli.FaultyBucket.Fault;
import io.fedcat.cli.support.ExitCode;
import io.fedcat.client.ClientOptions;
import io.fedcat.engines.rest.IcebergRestServer;
import io.fedcat.engines.rest.Listener;
import io.fedcat.stores.StoreSettings;
import io.fedcat.stores.Stores;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The sweep of {@link FailingBucketLongIT}, for what operators run, and for the front. */
class FailingBucketUpkeepLongIT extends OnAFaultyBucket {
    private final String name = "t" + UUID.randomUUID().toString().replace("-", "");
    private final String table = "shop." + name;

    private interface Check<T> {
        void of(T result, int request) throws Exception;
    }

    @Test
    void aStaleVersionHintIsNeverBelieved() throws Exception {
        create("[]");
        try (FileIO io = bucketAsItsOwner()) {
            String current = IcebergTables.partitionedByPort(
                    Files.createTempDirectory(dir, "owner"), "s3://lake/" + name + "/owner", io);
            String first = new ObjectMapper()
                    .readTree(bytesOf(io, current))
                    .at("/metadata-log/1/metadata-file")
                    .asText();
            String home = current.substring(0, current.lastIndexOf("/metadata/"));
            String metadata = home.substring("s3://lake/".length()) + "/metadata/";
            bucket.put(metadata + "v1.metadata.json", bytesOf(io, first));
            bucket.put(metadata + "version-hint.text", "1".getBytes(UTF_8));
            String attach = "table attach-iceberg %s %s --map id=number".formatted(table, home);
            assertThat(run(attach).err()).contains("is later than");

            sweep(
                    Fault.ERROR,
                    () -> run(attach),
                    (run, request) -> assertThat(run.exitCode())
                            .as("after request %s: %s", request, run)
                            .isNotZero());
        }
    }

    @Test
    void noRowIsMovedIntoAnotherOwnersTable() throws Exception {
        create("[{name: log, kind: log, location: '%s', lanes: 1}, %s]".formatted(dir.resolve(name), files()));
        run("ingest " + table, csvOf(1)).text();
        run("publisher --once " + table).text();
        bucket.put(name + "/metadata/v1.metadata.json", new byte[1]);
        String move = "mover --once --from log --to files --leave 0s " + table;
        run(move).assertFailed(ExitCode.FAILED, "remove_orphan_files");

        for (int request = 1; request <= 3; request++) {
            bucket.fail(name, request, Fault.ERROR);
            Run run = run(move);
            bucket.heal(name);
            assertThat(run.exitCode()).as("after request %s: %s", request, run).isNotZero();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLoadThatIsRunAgainAddsItsRowOnce(Fault fault) throws Exception {
        boolean wasMet = true;
        for (int request = 1; wasMet; request++) {
            FailingBucketUpkeepLongIT fresh = new FailingBucketUpkeepLongIT();
            fresh.createWithRow();
            Path second = csvOf(2);
            bucket.fail(fresh.name, request, fault);
            Run run = run("load " + fresh.table, second);
            wasMet = bucket.heal(fresh.name);
            if (run.exitCode() != 0) {
                requireNoClaimOfLoss(run, fault, request);
                run("load " + fresh.table, second).text();
            }
            assertThat(fresh.ids()).as("after request %s", request).containsExactly("1", "2");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aSalvageGivesNothingUp(Fault fault) throws Exception {
        createWithRow();
        sweep(fault, () -> run("salvage --accept-loss " + table), (run, request) -> {
            if (run.exitCode() != 0) {
                requireNoClaimOfLoss(run, fault, request);
            }
        });
        assertThat(ids()).containsExactly("1");
    }

    @ParameterizedTest
    @EnumSource
    void aKeptRowIsNeitherLeftOutOfAnExportNorDiscardedUnseen(Fault fault) throws Exception {
        createWithRow();
        Runnable putBack = bucket.hideFirst(name + "/", "/data/");
        run("load " + table, csvOf(2)).text();
        run("salvage --accept-loss " + table).text();
        putBack.run();

        sweep(fault, this::export, (run, request) -> {
            if (run.exitCode() == 0) {
                assertThat(run.answer().get("missing").asInt())
                        .as("after request %s: %s", request, run)
                        .isOne();
            } else {
                assertThat(run.err()).contains("could not").doesNotContain("fedcat salvage", "\tat ");
            }
        });
        sweep(fault, () -> run("backup discard --yes " + table), (run, request) -> {
            assertThat(run.exitCode()).as("after request %s: %s", request, run).isNotZero();
            assertThat(run.err()).doesNotContain("fedcat salvage", "\tat ");
        });
        assertThat(export().json().get("missing").asInt()).isOne();
    }

    /** The catalog retains the version that has the row, so its file stays. A purge makes too many requests to fail each. */
    @ParameterizedTest
    @EnumSource
    void aPurgeDoesNotTakeAFileThatItCannotReadForErased(Fault fault) throws Exception {
        createWithRow();
        run("load " + table, csvOf(2)).text();
        run("sql --local", "DELETE FROM %s WHERE id = 1".formatted(table)).text();
        assertThat(run("purge " + table).err()).contains("the purge is not complete");

        sweep(fault, 17, () -> run("purge " + table), (run, request) -> {
            assertThat(run.exitCode()).as("after request %s: %s", request, run).isNotZero();
            assertThat(run.out() + run.err()).doesNotContain("Erased", "salvage", "damaged", "\tat ");
        });
        assertThat(ids()).containsExactly("2");
    }

    @ParameterizedTest
    @EnumSource
    void aFrontServesEveryRowOrFailsAsAServer(Fault fault) throws Exception {
        createWithRow();
        sweep(fault, this::loadFromANewFront, (reply, request) -> {
            if (reply.statusCode() == 200) {
                assertThat(reply.body()).contains("\"total-records\":\"1\"");
            } else {
                assertThat(reply.statusCode()).isGreaterThanOrEqualTo(500);
                requireNoClaimOfLoss(new Run(1, "", reply.body()), fault, request);
            }
        });
    }

    private <T> void sweep(Fault fault, Callable<T> command, Check<T> check) throws Exception {
        sweep(fault, 1, command, check);
    }

    private <T> void sweep(Fault fault, int step, Callable<T> command, Check<T> check) throws Exception {
        int request = 0;
        boolean wasMet = true;
        while (wasMet) {
            request += step;
            bucket.fail(name, request, fault);
            T result = command.call();
            wasMet = bucket.heal(name);
            check.of(result, request);
        }
        assertThat(request).isGreaterThan(2 * step);
    }

    private HttpResponse<String> loadFromANewFront() throws IOException, InterruptedException {
        try (Stores stores = new Stores(StoreSettings.ofThisProcess());
                IcebergRestServer front = new IcebergRestServer(
                        ClientOptions.parse(cluster.catalogUrl()), stores, new Listener("127.0.0.1", 0, null, false))) {
            URI url = URI.create(front.url() + "/v1/namespaces/shop/tables/" + name);
            return HttpClient.newHttpClient()
                    .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    private Run export() throws IOException {
        return run("backup export --json " + table, Files.createTempDirectory(dir, "export"));
    }

    private List<String> ids() {
        return run("sql --local --csv", "SELECT id FROM %s ORDER BY id".formatted(table))
                .text()
                .lines()
                .skip(1)
                .toList();
    }

    private void createWithRow() throws IOException {
        create("[" + files() + "]");
        run("load " + table, csvOf(1)).text();
    }

    private String files() {
        return "{name: files, kind: files, location: 's3://lake/%s/files'}".formatted(name);
    }

    private void create(String sources) throws IOException {
        String definition = "{table: %s, columns: [{name: id, type: long}], sources: %s}".formatted(table, sources);
        run("table create -f", Files.writeString(dir.resolve(name + ".yaml"), definition))
                .text();
    }

    private static Path csvOf(int id) throws IOException {
        return Files.writeString(Files.createTempFile(dir, "rows", ".csv"), "id\n" + id + "\n");
    }

    private static byte[] bytesOf(FileIO io, String path) throws IOException {
        try (InputStream in = io.newInputFile(path).newStream()) {
            return in.readAllBytes();
        }
    }
}
