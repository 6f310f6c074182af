package io.fedcat.server;

import io.fedcat.catalog.Catalog;
import io.fedcat.model.access.Identity;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeConfig;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.RecordBackup;
import io.fedcat.model.request.RequestId;
import io.fedcat.model.request.Submission;
import io.fedcat.server.backup.AutomaticBackups;
import io.fedcat.server.http.ThisNode;
import io.fedcat.server.state.ReplicatedCatalog;
import io.fedcat.server.write.EncodedOutcome;
import io.fedcat.server.write.Forwarder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A voter, as its backups see it. */
record BackingVoter(
        NodeConfig config,
        ThisNode node,
        ReplicatedCatalog machine,
        Supplier<CompletableFuture<Catalog>> confirmedCatalog,
        Forwarder forwarder,
        Supplier<List<Member>> voters)
        implements AutomaticBackups.Voter {
    private static final long PATIENCE_SECONDS = 10;

    static List<String> urlsOf(NodeConfig config, List<Member> voters) {
        return voters.stream()
                .map(voter ->
                        voter.url(config.security() == null ? "http" : "https").toString())
                .toList();
    }

    @Override
    public List<String> voterUrls() {
        return urlsOf(config, voters.get());
    }

    @Override
    public Catalog applied() {
        return machine.catalog();
    }

    @Override
    public Catalog confirmed() {
        node.requireServing();
        return await(confirmedCatalog.get());
    }

    @Override
    public void save(RecordBackup request) {
        Identity sender = config.security() == null ? Identity.ANYONE : Identity.OPERATOR;
        Submission submission = Submission.of(RequestId.random(applied().clock().clockMs()), request);
        EncodedOutcome outcome = await(forwarder.submit(sender, "", submission, Runnable::run));
        if (outcome.httpStatus() != 200) {
            throw ErrorCode.UNAVAILABLE.exception(
                    "expected the backup to be recorded; found %s", new String(outcome.json(), StandardCharsets.UTF_8));
        }
    }

    @Override
    public double reluctance() {
        List<Member> all = voters.get();
        return machine.leadership() != null || all.isEmpty()
                ? 1
                : (double) Math.max(0, all.indexOf(config.member())) / all.size();
    }

    private static <T> T await(CompletableFuture<T> call) {
        return call.copy().orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    }
}
