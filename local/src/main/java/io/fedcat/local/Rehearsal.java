package io.fedcat.local;

import io.fedcat.client.ClientOptions;
import io.fedcat.client.Credentials;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.net.Port;
import io.fedcat.model.change.ColumnSpec;
import io.fedcat.model.change.CreateTable;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.change.Publish;
import io.fedcat.model.change.SourceSpec;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.Json;
import io.fedcat.model.request.AcquireClaim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.schema.ColumnType;
import io.fedcat.model.table.TableName;
import io.fedcat.server.ServerMain;
import io.fedcat.server.election.ClassPreloader;
import io.fedcat.server.runtime.ConfigFile;
import io.fedcat.server.storage.DataDirectory;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Runs two voters on loopback for a moment, so that the JVM can record the classes that a node loads. Loading them is most
 * of a node's start. {@code bin/fedcat} runs this once, with an empty directory as the argument, and deletes that afterwards.
 */
public final class Rehearsal {
    private static final String NAME = "rehearsal";
    private static final TableName TABLE = new TableName(NAME, NAME);

    private Rehearsal() {}

    public static void main(String[] arguments) {
        try {
            serve(Path.of(arguments[0]));
            ClassPreloader.rehearse();
        } catch (IOException | InterruptedException | RuntimeException e) {
            e.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
        // The voters have nobody to hand over to, and no client to send away.
        Runtime.getRuntime().halt(0);
    }

    /** They run in this process until it halts. Returns their URLs. */
    public static List<URI> startVoters(Path directory, String... names) throws IOException, InterruptedException {
        List<Member> voters = Stream.of(names).map(Rehearsal::member).toList();
        String cluster = NAME + "-" + UUID.randomUUID();
        for (Member voter : voters) {
            Path file = Files.write(
                    directory.resolve(voter.name() + ".yaml"),
                    Json.write(Map.of(
                            "cluster", cluster,
                            "member", voter,
                            "peers", voters,
                            "data_dir", directory.resolve(voter.name()).toString(),
                            "witness_dir", directory.toString())));
            DataDirectory.found(ConfigFile.read(file));
            ServerMain.start(file);
        }
        return voters.stream().map(voter -> voter.url("http")).toList();
    }

    private static void serve(Path directory) throws IOException, InterruptedException {
        List<URI> urls = startVoters(directory, "a", "b");
        try (FedcatClient client =
                FedcatClient.connect(new ClientOptions(urls, Duration.ofSeconds(20), true, 1, "", Credentials.NONE))) {
            write(client);
            client.cut(TABLE).join();
            client.cluster().snapshot(urls.get(0)).join();
        }
    }

    private static void write(FedcatClient client) {
        CreateTable table = new CreateTable(
                TABLE,
                List.of(new ColumnSpec("id", ColumnType.parse("long"), true)),
                List.of(SourceSpec.log("log", "/" + NAME, 1)));
        client.submit(Commit.of(NAME, table)).join().orThrow();
        long token = client.submit(new AcquireClaim(TABLE, "log", ClaimKind.WRITE, LaneSet.NONE, NAME, 60_000, false))
                .join()
                .orThrow()
                .claim()
                .token();
        client.submit(Commit.of(NAME, new Publish(TABLE, "log", token, 0, List.of(LaneRange.of(0, 0, 1)))))
                .join()
                .orThrow();
    }

    private static Member member(String name) {
        return Member.parse("%s@%s:%s:%s"
                .formatted(
                        name,
                        Port.HOST,
                        Port.reserveAny().number(),
                        Port.reserveAny().number()));
    }
}
