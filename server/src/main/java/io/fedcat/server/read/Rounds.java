package io.fedcat.server.read;

import io.fedcat.server.state.Checkpoint;
import java.util.concurrent.CompletableFuture;

/** How a node learns which catalog it must answer from. Voters and read replicas run their rounds differently. */
public interface Rounds {
    /**
     * Begins a round, on the peer loop.
     *
     * @param troubled whether the round before this one failed, or is overdue
     * @param reads about how many have come since the round before
     * @return the checkpoint of a revealed entry, beyond which nothing had been acknowledged or served when the round began
     */
    CompletableFuture<Checkpoint> begin(boolean troubled, long reads);
}
