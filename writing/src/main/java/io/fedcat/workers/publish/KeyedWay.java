package io.fedcat.workers.publish;

import io.fedcat.model.error.ErrorCode;
import io.fedcat.model.table.Table;
import io.fedcat.stores.core.cache.Block;
import io.fedcat.workers.turn.Turn;

/** Publishes a keyed table's log by its {@link Resolver}, which outlasts the claim. One process resolves all lanes, so it asks for no help. */
record KeyedWay(Resolver resolver, Turn turn, Screening screening, Block block) implements Way {
    @Override
    public Progress publish(Table table, Growth growth, boolean withSegments) {
        Resolver.Round round = resolver.publish(turn, screening, table, block, withSegments, growth.tail());
        boolean hasMore = round.left() > 0 && resolver.obstacle().isEmpty();
        boolean isOvertaken = round.refusal()
                .filter(refusal -> refusal.code() == ErrorCode.SCHEMA_CHANGED)
                .isPresent();
        Result result = isOvertaken ? Result.OVERTAKEN : Progress.resultOf(Commits.isSaved(round.refusal()));
        return new Progress(result, round.ranges(), hasMore, hasMore);
    }
}
