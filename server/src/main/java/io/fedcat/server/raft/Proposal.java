package io.fedcat.server.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.request.Submission;
import io.fedcat.server.state.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Travels with an entry on the leader, so that its requests need not be parsed again and its proposer hears the result. */
record Proposal(List<Submission> parsed, Runnable onApplied, CompletableFuture<List<Result>> results)
        implements Closure {
    /** The library calls this when it gives up on the entry, which a later leader may still commit. */
    @Override
    public void run(Status status) {
        // It calls itself busy during a hand-over too, but then the next leader will have room.
        boolean full = status.getRaftError() == RaftError.EBUSY
                && !status.getErrorMsg().contains("transferring");
        results.completeExceptionally((full ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE)
                .exception("the leader could not finish the request: %s", status.getErrorMsg()));
    }
}
