package io.fedcat.acceptance.cluster;

import static io.fedcat.acceptance.support.Checks.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import io.fedcat.acceptance.support.Call;
import io.fedcat.acceptance.support.Events;
import io.fedcat.acceptance.support.Http;
import io.fedcat.acceptance.support.Testbed;
import io.fedcat.client.FedcatClient;
import io.fedcat.local.LocalCluster;
import io.fedcat.local.LocalNode;
import io.fedcat.model.access.Identity;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.report.TableList;
import io.fedcat.model.request.Commit;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.model.table.TableName;
import io.fedcat.server.state.AttributedRequest;
import io.fedcat.server.state.Entries;
import io.fedcat.server.storage.SegmentLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's "An entry that cannot be applied", carried out by running the command in each node's log. */
class UnappliableEntryIT {
    private static final Pattern COMMAND = Pattern.compile("(printf .*) \\(see ");
    private static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

    @RegisterExtension
    final Testbed testbed = new Testbed();

    @TempDir
    Path directory;

    @Test
    void onlyTheRequestsAtFaultAreLostAndTheirRetriesAreRefused() throws Exception {
        LocalCluster cluster = testbed.cluster(builder -> builder.replicas(1));
        List<LocalNode> voters = cluster.nodes().subList(0, 3);
        FedcatClient client = testbed.client(cluster);
        Events.create(client, TableName.parse("t.earlier"), 1);
        long clockMs = client.clock().join().clockMs();
        AttributedRequest unreadable = create(clockMs, "test", "t.unreadable");
        AttributedRequest throwing = create(clockMs, PlantedBug.AUTHOR, "t.throwing");
        List<AttributedRequest> batch =
                List.of(create(clockMs, "test", "t.first"), unreadable, throwing, create(clockMs, "test", "t.last"));
        byte[] bytes = unreadable.submission().bytes();
        bytes[bytes.length - 1] = '!';

        voters.forEach(LocalNode::kill);
        appendToEveryLog(voters, Entries.submit(clockMs, batch));
        Map<String, String> withBug = PlantedBug.environment(directory);
        voters.forEach(voter -> voter.runUnder(List.of(), withBug));
        startUntilHalted(voters);
        for (LocalNode voter : voters) {
            runRemedy(voter);
        }
        // One voter gets a release without the bug, and at first an incomplete list, so it applies what the others
        // skip.
        LocalNode upgraded = voters.get(0);
        Path skipList = upgraded.dataDir().resolve("skip-list");
        Files.write(skipList, Files.readAllLines(skipList).subList(0, 1));
        upgraded.runUnder(List.of(), Map.of());
        voters.forEach(LocalNode::start);
        eventually("the voter that differs has stopped").until(() -> !upgraded.isRunning());
        assertThat(Files.readString(upgraded.logFile())).contains("has diverged");
        runRemedy(upgraded);
        cluster.start();

        for (LocalNode node : cluster.nodes()) {
            assertThat(tablesOf(node)).containsExactly("earlier", "first", "last");
        }
        assertThat(Files.readString(cluster.replicas().get(0).logFile())).doesNotContain("cannot be applied");
        Outcome<?> retry = client.submit(
                        throwing.submission().id(), throwing.submission().request())
                .join();
        assertThat(retry)
                .isInstanceOfSatisfying(
                        Outcome.Refused.class,
                        refused -> assertThat(refused.code()).isEqualTo(ErrorCode.INTERNAL));
        Events.create(client, TableName.parse("t.later"), 1);
    }

    /** A voter may learn only from another that the entry is committed, so those that halt too early are started again. */
    private void startUntilHalted(List<LocalNode> voters) {
        voters.forEach(testbed::mayStop);
        eventually("every voter has halted at the entry").until(() -> {
            if (voters.stream().allMatch(UnappliableEntryIT::hasHalted)) {
                return true;
            }
            voters.stream().filter(voter -> !voter.isRunning()).forEach(LocalNode::start);
            return false;
        });
        voters.forEach(LocalNode::kill);
    }

    private static boolean hasHalted(LocalNode voter) {
        try {
            return COMMAND.matcher(Files.readString(voter.logFile())).find();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void runRemedy(LocalNode voter) throws IOException, InterruptedException {
        String log = Files.readString(voter.logFile());
        assertThat(log).containsPattern("entry \\d+ of the log cannot be applied");
        Matcher command = COMMAND.matcher(log);
        assertThat(command.find()).isTrue();
        assertThat(new ProcessBuilder("sh", "-c", command.group(1)).start().waitFor())
                .isZero();
    }

    /** As a leader would that had a bug in what it logs. The logs are first made equally long. */
    private static void appendToEveryLog(List<LocalNode> voters, byte[] data) throws IOException {
        List<SegmentLog> logs = new ArrayList<>();
        for (LocalNode voter : voters) {
            logs.add(new SegmentLog(voter.dataDir().resolve("log"), Integer.MAX_VALUE));
        }
        SegmentLog longest = logs.stream()
                .max(Comparator.comparingLong(SegmentLog::nextIndex))
                .orElseThrow();
        long index = longest.nextIndex();
        LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
        entry.setId(new LogId(
                index, CODEC.decoder().decode(longest.read(index - 1)).getId().getTerm()));
        entry.setData(ByteBuffer.wrap(data));
        entry.setChecksum(entry.checksum());
        for (SegmentLog log : logs) {
            while (log.nextIndex() < index) {
                log.append(List.of(requireNonNull(longest.read(log.nextIndex()))));
            }
            log.append(List.of(CODEC.encoder().encode(entry)));
        }
        for (SegmentLog log : logs) {
            log.close();
        }
    }

    private static AttributedRequest create(long clockMs, String author, String table) {
        Commit commit = Commit.of(author, Events.definition(TableName.parse(table), 1));
        return new AttributedRequest(Identity.ANYONE, Submission.of(RequestId.random(clockMs), commit));
    }

    private static Stream<String> tablesOf(LocalNode node) {
        return new Http(node)
                .ask(Call.get("/v1/tables")).as(TableList.class).tables().stream()
                        .map(table -> table.name().name());
    }
}
