package io.fedcat.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fedcat.client.transport.Call;
import io.fedcat.client.transport.Query;
import io.fedcat.client.transport.Reply;
import io.fedcat.client.transport.Transport;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.cluster.NodeList;
import io.fedcat.model.cluster.NodeStatus;
import io.fedcat.model.cluster.Voters;
import io.fedcat.model.report.Clock;
import io.fedcat.model.report.RestoreList;
import io.fedcat.model.table.CatalogTag;
import io.fedcat.model.table.TableName;
import io.vertx.core.http.HttpMethod;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Looks at and changes the cluster itself. Calls that take a URL go to that node alone. */
public final class ClusterAdmin {
    /** A new voter catches up before it is added, which may mean copying a snapshot. */
    private static final Duration SLOW = Duration.ofMinutes(2);

    private final Transport caller;
    private final @Nullable Path authority;

    ClusterAdmin(Transport caller, @Nullable Path authority) {
        this.authority = authority;
        this.caller = caller;
    }

    public CompletableFuture<Voters> voters() {
        return caller.get(new Query("/v1/voters"), Voters.class);
    }

    /** Makes a running node a voter, once it has caught up. Adding a voter again changes nothing. */
    public CompletableFuture<Voters> addVoter(Member member) {
        return changeVoters(HttpMethod.PUT, member.toString());
    }

    /** Removes a voter, which may be down. Removing it again changes nothing. */
    public CompletableFuture<Voters> removeVoter(String name) {
        return changeVoters(HttpMethod.DELETE, name);
    }

    /**
     * Raises the catalog's format level, for good. It is refused unless every voter and read replica supports that level. Asking
     * again changes nothing.
     */
    public CompletableFuture<Clock> raiseLevel(FormatLevel level) {
        Query raise = new Query("/v1/upgrade").with("level", level.number());
        return caller.json(Call.write(HttpMethod.POST, raise.toString()).taking(Duration.ofSeconds(10)), Clock.class);
    }

    public CompletableFuture<NodeStatus> status(URI node) {
        return caller.json(Call.read(new Query("/v1/node")).onlyAt(node), NodeStatus.class);
    }

    /** What the nodes that this one knows of have just told it. They are not shown the caller's credential. */
    public CompletableFuture<NodeList> nodes(URI node) {
        return caller.json(Call.read(new Query("/v1/nodes")).onlyAt(node), NodeList.class);
    }

    /**
     * Tells a waiting node that the disks that it can reach hold everything that was ever saved. If that is untrue,
     * saved commits are lost.
     */
    public CompletableFuture<NodeStatus> vouch(URI node) {
        return caller.json(Call.write(HttpMethod.POST, "/v1/node/vouch").onlyAt(node), NodeStatus.class);
    }

    /** Makes a node write a snapshot now. Its log is truncated up to the snapshot before that one. */
    public CompletableFuture<NodeStatus> snapshot(URI node) {
        return caller.json(
                Call.write(HttpMethod.POST, "/v1/node/snapshot").onlyAt(node).taking(SLOW), NodeStatus.class);
    }

    /** The bytes of a backup that holds every commit saved before this call. */
    public CompletableFuture<byte[]> backup() {
        return caller.call(Call.read(new Query("/v1/backup")).taking(SLOW)).thenApply(Reply::bodyIfOk);
    }

    /** Likewise, but of any size: it replaces a file's contents as it arrives. The file is not synced, and a failure leaves a part in it. */
    public CompletableFuture<Void> backup(Path file) {
        return BackupDownload.fromAnyNode(caller, file, SLOW, 0);
    }

    /** The restores so far, and the first quarantined tables, or those that follow one. */
    public CompletableFuture<RestoreList> restores(@Nullable TableName after) {
        return caller.get(new Query("/v1/restores").with("after", after), RestoreList.class);
    }

    /** Whether a node of a catalog that this one was restored from answers at a URL. It blocks for some seconds at most. */
    public boolean runsEarlierCatalog(URI node, CatalogTag own) {
        return TagProbe.at(node, own, authority).filter(own::isLaterRestoreOf).isPresent();
    }

    /** A copy may be left with a silent node. It names this listing, so that it cannot undo a later change. */
    private CompletableFuture<Voters> changeVoters(HttpMethod method, String voter) {
        return voters().thenCompose(listing -> {
            Query change = new Query("/v1/voters/" + URLEncoder.encode(voter, UTF_8)).with("as_of", listing.asOf());
            return caller.json(Call.write(method, change.toString()).taking(SLOW), Voters.class);
        });
    }
}
