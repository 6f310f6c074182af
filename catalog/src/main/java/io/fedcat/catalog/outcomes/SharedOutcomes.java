package io.fedcat.catalog.outcomes;

import static java.util.Objects.requireNonNull;

import io.fedcat.catalog.collections.PackedMap;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.request.Outcome;
import io.fedcat.model.request.RequestId;
import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import org.pcollections.TreePSet;

/**
 * The outcomes of one class of requests, in one {@link OutcomeStore} for each principal. The stores share one budget of
 * memory. When it is spent, the largest store forgets its oldest cohort, so a principal's flood shortens the memory of
 * that principal alone.
 *
 * @param stores by principal. The order decides between stores of equal size, in the same way on every replica
 * @param owners by the end of a cohort, the principals that have such a cohort
 * @param footprint the sum of the stores' footprints
 * @param forgottenBelowMs ids are forgotten by age for all principals together. Otherwise an old request would apply again
 *     when another principal retried it
 * @param evicted the ids that the budget pushed out, which no other principal may use either
 */
record SharedOutcomes(
        TreePMap<String, OutcomeStore> stores,
        TreePMap<Long, TreePSet<String>> owners,
        long footprint,
        long forgottenBelowMs,
        EvictedIds evicted) {

    /** The hashes of evicted ids get this part of the budget, on top of it. It holds about twice as many ids as the budget, or as many whole digests. */
    private static final int EVICTED_SHARE = 8;

    static SharedOutcomes forgottenBelow(long clockMs) {
        return new SharedOutcomes(TreePMap.empty(), TreePMap.empty(), 0, clockMs, EvictedIds.NONE);
    }

    /** The answer that follows from the principal's own requests and from what is forgotten, or null if neither gives one. */
    @Nullable
    Answer answerById(Attempt attempt, long clockMs) {
        RequestId id = attempt.id();
        OutcomeStore store = id.bornMs() < forgottenBelowMs
                ? OutcomeStore.forgottenBelow(forgottenBelowMs)
                : storeOf(attempt.principal());
        Answer own = store.answerById(attempt, clockMs);
        return own == null && evicted.mayContain(attempt) && storeWith(attempt) == null
                ? OutcomeStore.forgotten(id)
                : own;
    }

    OutcomeStore storeOf(String principal) {
        OutcomeStore store = stores.get(principal);
        return store == null ? OutcomeStore.forgottenBelow(forgottenBelowMs) : store;
    }

    /** The store that remembers a use of the id which counts against this attempt, whichever principal made it. */
    @Nullable
    OutcomeStore storeWith(Attempt attempt) {
        TreePSet<String> principals = owners.isEmpty() ? null : owners.get(OutcomeStore.cohortEnd(attempt.id()));
        if (principals != null) {
            for (String principal : principals) {
                OutcomeStore store = storeOf(principal);
                if (principal.equals(attempt.principal())
                        ? store.contains(attempt.id())
                        : store.bars(attempt, principal)) {
                    return store;
                }
            }
        }
        return null;
    }

    SharedOutcomes remember(Attempt attempt, Outcome<?> outcome, long clockMs, long mostBytes, FormatLevel level) {
        String principal = attempt.principal();
        OutcomeStore before = storeOf(principal);
        OutcomeStore after = before.plus(attempt, outcome);
        SharedOutcomes kept = with(principal, after);
        if (after.cohortCount() > before.cohortCount()) {
            kept = kept.withOwner(OutcomeStore.cohortEnd(attempt.id()), principal);
        }
        while (kept.footprint > mostBytes) {
            kept = kept.evictOldestOf(kept.largest(), level);
        }
        return kept.with(kept.evicted.within(mostBytes / EVICTED_SHARE, clockMs));
    }

    SharedOutcomes forgetOld(long clockMs) {
        SharedOutcomes kept = with(evicted.within(Long.MAX_VALUE, clockMs));
        while (!kept.owners.isEmpty() && OutcomeStore.isOld(kept.owners.firstKey(), clockMs)) {
            long belowMs = Math.max(kept.forgottenBelowMs, kept.owners.firstKey());
            kept = kept.forgetOldestOf(kept.owners.firstEntry().getValue().first());
            kept = new SharedOutcomes(kept.stores, kept.owners, kept.footprint, belowMs, kept.evicted);
        }
        return kept.owners.size() == owners.size() ? kept : kept.withoutSpentStores(clockMs);
    }

    private String largest() {
        return stores.entrySet().stream()
                .max(Comparator.comparingLong(each -> each.getValue().footprint()))
                .orElseThrow()
                .getKey();
    }

    private SharedOutcomes evictOldestOf(String principal, FormatLevel level) {
        return forgetOldestOf(principal).with(storeOf(principal).evictOldestInto(evicted, level));
    }

    private SharedOutcomes forgetOldestOf(String principal) {
        OutcomeStore smaller = storeOf(principal).forgetOldest();
        long cohortEnd = smaller.forgottenBelowMs();
        TreePSet<String> others = requireNonNull(owners.get(cohortEnd)).minus(principal);
        return new SharedOutcomes(
                        stores,
                        others.isEmpty() ? owners.minus(cohortEnd) : owners.plus(cohortEnd, others),
                        footprint,
                        forgottenBelowMs,
                        evicted)
                .with(principal, smaller);
    }

    /** An empty store stays until what it forgot is old. Dropping it sooner would make other principals' recent ids look forgotten. */
    private SharedOutcomes withoutSpentStores(long clockMs) {
        TreePMap<String, OutcomeStore> kept = stores;
        long belowMs = forgottenBelowMs;
        for (Map.Entry<String, OutcomeStore> each : stores.entrySet()) {
            OutcomeStore store = each.getValue();
            if (store.cohortEnds().isEmpty() && OutcomeStore.isOld(store.forgottenBelowMs(), clockMs)) {
                kept = kept.minus(each.getKey());
                belowMs = Math.max(belowMs, store.forgottenBelowMs());
            }
        }
        return new SharedOutcomes(kept, owners, footprint, belowMs, evicted);
    }

    private SharedOutcomes with(String principal, OutcomeStore store) {
        long growth = store.footprint() - storeOf(principal).footprint();
        return new SharedOutcomes(stores.plus(principal, store), owners, footprint + growth, forgottenBelowMs, evicted);
    }

    private SharedOutcomes with(EvictedIds ids) {
        return ids.equals(evicted) ? this : new SharedOutcomes(stores, owners, footprint, forgottenBelowMs, ids);
    }

    private SharedOutcomes withOwner(long cohortEnd, String principal) {
        TreePSet<String> principals = owners.getOrDefault(cohortEnd, TreePSet.empty());
        return principals.contains(principal)
                ? this
                : new SharedOutcomes(
                        stores,
                        owners.plus(cohortEnd, principals.plus(principal)),
                        footprint,
                        forgottenBelowMs,
                        evicted);
    }

    void write(FrameWriter out, BiConsumer<ByteWriter, PackedMap> encoder) throws IOException {
        out.item().number(forgottenBelowMs);
        out.items(stores.keySet(), ByteWriter::text);
        for (OutcomeStore store : stores.values()) {
            store.write(out, encoder);
        }
        evicted.write(out);
    }

    static SharedOutcomes read(FrameReader in, Function<ByteReader, PackedMap> decoder) throws IOException {
        SharedOutcomes read = forgottenBelow(in.item().number());
        for (String principal : in.items(ByteReader::text)) {
            OutcomeStore store = OutcomeStore.read(in, decoder);
            read = read.with(principal, store);
            for (long cohortEnd : store.cohortEnds()) {
                read = read.withOwner(cohortEnd, principal);
            }
        }
        return read.with(EvictedIds.read(in));
    }
}
