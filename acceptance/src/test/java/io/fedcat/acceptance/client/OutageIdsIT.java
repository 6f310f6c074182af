package io.fedcat.acceptance.client;

import static io.fedcat.acceptance.support.Checks.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.model.Headers;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A commit that begins while the catalog clock cannot be read is retried like any other, and applies once. */
class OutageIdsIT {
    @RegisterExtension
    final Testbed testbed = new Testbed();

    @Test
    void aCommitThatANewClientBeginsInAnOutageIsSavedByItsRetry(@TempDir Path directory) throws IOException {
        // A restored catalog has forgotten all early ids, as one does that has run for a quarter of an hour.
        Path backup = Files.write(
                directory.resolve("backup"),
                testbed.client(testbed.cluster(1)).cluster().backup().join());
        LocalCluster cluster = testbed.cluster(builder -> builder.nodes(1).restoring(backup));
        Commit commit = Commit.of("ana", Events.definition(Events.NAME, 1));
        cluster.node(0).kill();
        FedcatClient client = testbed.client(cluster.clientOptions().withTimeout(Duration.ofSeconds(2)));

        RequestId id = ((Outcome.Unknown<?>) client.submit(commit).join()).id();
        assertThat(client.submit(id, commit).join())
                .isInstanceOfSatisfying(
                        Outcome.Unknown.class,
                        unknown -> assertThat(unknown.forgotten()).isFalse());
        cluster.start();

        // Were anybody else able to send it, it could apply under two ids.
        assertThat(testbed.client(cluster).submit(id, commit).join())
                .isInstanceOfSatisfying(
                        Outcome.Unknown.class,
                        unknown -> assertThat(unknown.forgotten()).isTrue());
        Call raw = Call.post(commit).with(Headers.REQUEST_ID, id.toString());
        assertThat(new Http(cluster.node(0)).send(raw).join().status()).isEqualTo(400);

        eventually("it is saved")
                .untilAsserted(
                        () -> assertThat(client.submit(id, commit).join()).isInstanceOf(Outcome.Saved.class));
        long version = testbed.client(cluster).cut(Events.NAME).join().table().changedAt();
        eventually("a retry gets the same outcome")
                .untilAsserted(() -> assertThat(
                                client.submit(id, commit).join().orThrow().version())
                        .isEqualTo(version));
    }
}
