package io.fedcat.workers.pool;

import io.fedcat.client.FedcatClient;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Notices between two long listings that a pool has lost its claims. One that dies loses them all, so a few tell of the others. */
final class Sentry {
    private static final int MAX_POOLS_PER_LOOK = 32;

    /** A dead pool's claims expire over a second or two. When so many are gone, few are left, and those are found later. */
    private static final int SAMPLE = 16;

    private final FedcatClient client;
    private final Directory directory;
    private final String self;

    Sentry(FedcatClient client, Directory directory, String self) {
        this.client = client;
        this.directory = directory;
        this.self = self;
    }

    /** Gives the pools that seem to be gone. */
    List<String> look() {
        List<String> others = new ArrayList<>(directory.pools());
        others.remove(self);
        Collections.shuffle(others);
        List<String> asked = others.subList(0, Math.min(others.size(), MAX_POOLS_PER_LOOK));
        return haveLostAll(haveLostAll(asked, 1), SAMPLE);
    }

    private List<String> haveLostAll(List<String> pools, int tables) {
        List<List<CompletableFuture<Boolean>>> answers = pools.stream()
                .map(pool -> ThreadLocalRandom.current()
                        .ints(tables, 0, directory.heldBy(pool).size())
                        .distinct()
                        .mapToObj(index -> hasLost(pool, directory.heldBy(pool).get(index).name))
                        .toList())
                .toList();
        List<String> gone = new ArrayList<>();
        for (int i = 0; i < pools.size(); i++) {
            if (answers.get(i).stream().allMatch(CompletableFuture::join)) {
                gone.add(pools.get(i));
            }
        }
        return gone;
    }

    /** A catalog that is too busy to answer needs no more claims. */
    private CompletableFuture<Boolean> hasLost(String pool, TableName table) {
        return client.claims(table)
                .handle((found, failure) -> failure != null
                        ? Cuts.isDropped(failure)
                        : found.claims().stream()
                                .noneMatch(claim -> claim.kind() == ClaimKind.POOL
                                        && claim.holder().equals(pool)
                                        && PoolClaims.isOwners(claim)));
    }
}
