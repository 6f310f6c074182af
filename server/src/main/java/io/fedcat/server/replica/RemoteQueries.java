package io.fedcat.server.replica;

import io.fedcat.catalog.access.Rights;
import io.fedcat.model.cluster.Member;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.error.CatalogException;
import io.fedcat.model.error.Problem;
import io.fedcat.server.peer.Network;
import io.fedcat.server.query.Payload;
import io.fedcat.server.query.Query;
import io.fedcat.server.query.QueryRunner;
import io.fedcat.server.read.ReadBarrier;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A read replica's way to answer queries: it passes each to a voter's {@link Feed#answerQuery}, with the asker's credential. */
public final class RemoteQueries implements QueryRunner {
    private final Network peers;
    private final Supplier<List<Member>> voters;
    private final ReadBarrier barrier;
    private volatile @Nullable Member lastAnswered;

    /** @param voters the voters that may be asked, the best first */
    public RemoteQueries(Network peers, Supplier<List<Member>> voters, ReadBarrier barrier) {
        this.peers = peers;
        this.voters = voters;
        this.barrier = barrier;
    }

    @Override
    public Payload run(Query query, Rights asker, String authorization) {
        byte[] request = query.write(
                        new ByteWriter().number(barrier.fresh().index()).text(authorization))
                .toArray();
        List<Member> candidates = new ArrayList<>(voters.get());
        Member preferred = lastAnswered;
        if (candidates.remove(preferred)) {
            candidates.add(0, preferred);
        }
        HedgedQuery.Answer answer;
        try {
            answer = new HedgedQuery(peers, candidates, request).ask().join();
        } catch (CompletionException e) {
            throw new CatalogException(Problem.of(e));
        }
        lastAnswered = answer.voter();
        return out -> {
            try (InputStream in = answer.open(peers)) {
                in.transferTo(out);
            }
        };
    }
}
