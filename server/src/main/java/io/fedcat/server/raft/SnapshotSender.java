package io.fedcat.server.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RaftClientService;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.util.Endpoint;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** The leader that offers a snapshot, as the follower that copies it sees it. One thread fetches, and any may cancel. */
final class SnapshotSender {
    /** The code by which a follower says that the leader's snapshot is bad. The library would take EIO for the follower's own disk. */
    static final RaftError DAMAGED = RaftError.EBADNODE;

    private static final int TIMEOUT_MS = 10_000;
    private static final int TRIES = 3;
    private static final long RETRY_PAUSE_MS = 1000;

    /** So many pieces are asked for at once, but only over a link that has been quick for a while, or they would time out together. */
    private static final int MOST_UNDER_WAY = Runtime.getRuntime().maxMemory() < (1 << 30) ? 1 : 4;

    private static final long QUICK_NANOS = MILLISECONDS.toNanos(100);
    private static final int LEAST_QUICK_PIECES = 8;

    private record Asked(
            GetFileRequest request,
            CompletableFuture<Status> answered,
            RpcResponseClosureAdapter<GetFileResponse> reply) {}

    /** Ends an attempt to copy, through no fault of this node's disk. */
    static final class Failure extends Exception {
        private static final long serialVersionUID = 1;

        final RaftError code;

        Failure(RaftError code, String message) {
            super(message);
            this.code = code;
        }
    }

    private final RaftClientService network;
    private final Endpoint endpoint;
    private final long readerId;

    private int quickPieces;
    private volatile boolean cancelled;
    private volatile CompletableFuture<Status> awaited = new CompletableFuture<>();

    /** @param uri as the library writes it, {@code remote://host:port/readerId} */
    SnapshotSender(String uri, RaftClientService network) {
        int colon = uri.lastIndexOf(':');
        int slash = uri.lastIndexOf('/');
        this.network = network;
        this.endpoint = new Endpoint(
                uri.substring(Snapshot.REMOTE_SNAPSHOT_URI_SCHEME.length(), colon),
                Integer.parseInt(uri.substring(colon + 1, slash)));
        this.readerId = Long.parseLong(uri.substring(slash + 1));
    }

    String name() {
        return PeerIds.name(endpoint);
    }

    /** @throws IOException only from {@code out} */
    void fetch(String file, OutputStream out) throws Failure, IOException {
        Deque<Asked> underWay = new ArrayDeque<>();
        long offset = 0;
        GetFileResponse piece;
        do {
            int wanted = offset > 0 && quickPieces >= LEAST_QUICK_PIECES ? MOST_UNDER_WAY : 1;
            while (underWay.size() < wanted) {
                underWay.add(ask(GetFileRequest.newBuilder()
                        .setReaderId(readerId)
                        .setFilename(file)
                        .setOffset(offset + (long) underWay.size() * RaftNode.BYTES_PER_MESSAGE)
                        .setCount(RaftNode.BYTES_PER_MESSAGE)
                        .setReadPartly(true)
                        .build()));
            }
            long beganNanos = System.nanoTime();
            piece = awaitPiece(underWay.remove());
            boolean full = piece.getData().size() == RaftNode.BYTES_PER_MESSAGE;
            quickPieces = System.nanoTime() - beganNanos > QUICK_NANOS ? 0 : quickPieces + (full ? 1 : 0);
            if (!full) {
                underWay.clear();
            }
            piece.getData().writeTo(out);
            offset += piece.getData().size();
        } while (!piece.getEof());
    }

    /** It only ends the wait for the network. An interrupt would close whatever file the fetching thread is using. */
    void cancel() {
        cancelled = true;
        awaited.complete(Status.OK());
    }

    void requireNotCancelled() throws Failure {
        if (cancelled) {
            throw new Failure(RaftError.ECANCELED, "another leader or a newer snapshot has taken its place");
        }
    }

    /** It tries again after a lost message, since the next attempt would begin the file anew. */
    private GetFileResponse awaitPiece(Asked first) throws Failure {
        GetFileRequest request = first.request;
        for (int tries = 1; ; tries++) {
            Asked asked = tries == 1 ? first : ask(request);
            Status status = await(asked.answered);
            if (status.isOk()) {
                return asked.reply.getResponse();
            }
            if (status.getRaftError() == RaftError.EIO) {
                throw new Failure(DAMAGED, "it cannot read its file " + request.getFilename());
            }
            // ENOENT says that the leader has withdrawn this offer.
            if (tries == TRIES || status.getRaftError() == RaftError.ENOENT) {
                throw new Failure(RaftError.EHOSTDOWN, status.toString());
            }
            await(new CompletableFuture<Status>().completeOnTimeout(status, RETRY_PAUSE_MS, MILLISECONDS));
        }
    }

    private Asked ask(GetFileRequest request) {
        CompletableFuture<Status> answered = new CompletableFuture<>();
        RpcResponseClosureAdapter<GetFileResponse> reply = new RpcResponseClosureAdapter<>() {
            @Override
            public void run(Status status) {
                answered.complete(status);
            }
        };
        network.getFile(endpoint, request, TIMEOUT_MS, reply);
        return new Asked(request, answered, reply);
    }

    private Status await(CompletableFuture<Status> event) throws Failure {
        awaited = event;
        requireNotCancelled();
        Status status = event.join();
        requireNotCancelled();
        return status;
    }
}
