package io.fedcat.catalog;

import io.fedcat.model.change.Change;
import io.fedcat.model.change.HandOff;
import io.fedcat.model.change.Publish;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.request.Commit;
import io.fedcat.model.table.LaneVector;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.SourceKind;
import io.fedcat.model.table.Table;
import io.fedcat.model.table.TableName;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads what some commits are about to, so that it is in the processor's cache when they apply. In a large catalog a commit follows
 * some thirty references to memory that is not, each after the one before. Java cannot ask for them ahead. But a processor waits for
 * a dozen at once if none depends on another, so each loop here takes one short step for all the commits.
 */
final class Prefetch {
    /** What more would read has left the nearest caches again by its turn. */
    private static final int AT_ONCE = 24;

    private Prefetch() {}

    /** @return a number without meaning, which depends on all that was read, so that the compiler keeps the reading */
    static long before(int next, List<Command> commands, State state) {
        return next % AT_ONCE == 0 ? of(state, commands.subList(next, Math.min(commands.size(), next + AT_ONCE))) : 0;
    }

    private static long of(State state, List<Command> commands) {
        if (commands.size() < 2) {
            return 0;
        }
        List<TableName> published = new ArrayList<>(commands.size());
        List<TableName> others = new ArrayList<>(commands.size());
        long[] tokens = new long[commands.size()];
        int count = 0;
        for (Command command : commands) {
            if (!(command instanceof Command.Submit submit && submit.request() instanceof Commit commit)) {
                continue;
            }
            // Not by the interface that they share. Threads that test one class for two interfaces slow each other.
            Change first = commit.changes().get(0);
            if (first instanceof Publish publish) {
                published.add(publish.table());
                tokens[count++] = publish.token();
            } else if (first instanceof HandOff handOff) {
                others.add(handOff.table());
                tokens[count++] = handOff.token();
            }
        }
        return ofClaims(state.claims().liveAmong(tokens, count))
                + state.tables().prefetchEnds(published, others::add)
                + ofTables(state.tables().unpackedAmong(others));
    }

    private static long ofClaims(List<Claim> claims) {
        long sum = 0;
        for (Claim claim : claims) {
            sum += claim.table().name().length() + claim.lanes().runs().size();
        }
        for (Claim claim : claims) {
            sum += claim.lanes().isEmpty() ? 0 : claim.lanes().runs().get(0).last();
        }
        return sum;
    }

    private static long ofTables(List<Table> tables) {
        long sum = 0;
        for (Table table : tables) {
            sum += table.schema().id() + table.sources().size();
        }
        List<Source> sources = new ArrayList<>(2 * tables.size());
        for (Table table : tables) {
            for (int i = 0; i < table.sources().size(); i++) {
                sources.add(table.sources().get(i));
            }
        }
        List<LaneVector> vectors = new ArrayList<>(2 * tables.size());
        for (Source source : sources) {
            if (source.kind() == SourceKind.LOG) {
                vectors.add(source.lanes().start());
                vectors.add(source.lanes().end());
            }
        }
        for (LaneVector vector : vectors) {
            sum += vector.size() == 0 ? 0 : vector.get(0) + vector.get(vector.size() - 1);
        }
        return sum;
    }
}
