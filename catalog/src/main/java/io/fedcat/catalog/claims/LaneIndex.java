package io.fedcat.catalog.claims;

import io.fedcat.catalog.collections.HashTrie;
import io.fedcat.model.claim.Claim;
import io.fedcat.model.claim.ClaimKind;
import io.fedcat.model.claim.LaneSet;
import io.fedcat.model.table.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Which claim covers which lanes. It has an entry for each run of lanes, and runs of one kind never overlap. Each table has
 * a small tree of its own, because one tree for all would compare eighteen table names in every look-up.
 *
 * @param byTable a table with one claim of one run has just that claim, as most in a large catalog do
 * @param size the number of runs in all tables
 */
record LaneIndex(HashTrie<TableName, Object> byTable, int size) {
    static final LaneIndex EMPTY = new LaneIndex(HashTrie.empty(), 0);

    /** A file store has no lanes, and is claimed as if it had one. */
    private static final List<LaneSet.Run> WHOLE_STORE = LaneSet.first(1).runs();

    record Start(String source, ClaimKind kind, int lane) implements Comparable<Start> {
        private static final Comparator<Start> ORDER =
                Comparator.comparing(Start::source).thenComparing(Start::kind).thenComparingInt(Start::lane);

        static Start of(Claim claim, int lane) {
            return new Start(claim.source(), claim.kind(), lane);
        }

        @Override
        public int compareTo(Start other) {
            return ORDER.compare(this, other);
        }
    }

    record Cover(int lastLane, long token) {}

    /** The tokens of the claims that share a lane with this one, and its kind. */
    SortedSet<Long> rivalsOf(Claim claim) {
        SortedSet<Long> rivals = new TreeSet<>();
        TreePMap<Start, Cover> runs = runsOn(claim.table());
        Start laneZero = Start.of(claim, 0);
        for (LaneSet.Run run : runsOf(claim)) {
            Map.Entry<Start, Cover> entry = runs.floorEntry(Start.of(claim, run.last()));
            while (entry != null
                    && entry.getKey().compareTo(laneZero) >= 0
                    && entry.getValue().lastLane >= run.first()) {
                rivals.add(entry.getValue().token);
                entry = runs.lowerEntry(entry.getKey());
            }
        }
        return rivals;
    }

    /** The token of the claim that has a run with this start. */
    @Nullable
    Long tokenAt(TableName table, Start start) {
        Object runs = byTable.get(table);
        Cover cover = runs instanceof Claim only && only.kind() != start.kind
                ? null
                : treeOf(runs).get(start);
        return cover == null ? null : cover.token;
    }

    SortedSet<Long> tokensOn(TableName table) {
        SortedSet<Long> tokens = new TreeSet<>();
        runsOn(table).values().forEach(cover -> tokens.add(cover.token));
        return tokens;
    }

    static LaneIndex of(List<Claim> claims) {
        HashTrie.Editor<TableName, Object> byTable = EMPTY.byTable.edit();
        int size = 0;
        for (Claim claim : claims) {
            byTable.set(claim.table(), with(claim, byTable.get(claim.table())));
            size += runsOf(claim).size();
        }
        return new LaneIndex(byTable.build(), size);
    }

    LaneIndex plus(Claim claim) {
        return new LaneIndex(
                byTable.plus(claim.table(), with(claim, byTable.get(claim.table()))),
                size + runsOf(claim).size());
    }

    private static Object with(Claim claim, @Nullable Object others) {
        return others == null && runsOf(claim).size() == 1 ? claim : withRunsOf(claim, treeOf(others));
    }

    @SuppressWarnings("unchecked") // See byTable.
    private static TreePMap<Start, Cover> treeOf(@Nullable Object runs) {
        if (runs instanceof Claim only) {
            return withRunsOf(only, TreePMap.empty());
        }
        return runs == null ? TreePMap.empty() : (TreePMap<Start, Cover>) runs;
    }

    private static TreePMap<Start, Cover> withRunsOf(Claim claim, TreePMap<Start, Cover> runs) {
        TreePMap<Start, Cover> more = runs;
        for (LaneSet.Run run : runsOf(claim)) {
            more = more.plus(Start.of(claim, run.first()), new Cover(run.last(), claim.token()));
        }
        return more;
    }

    LaneIndex minus(Claim claim) {
        TreePMap<Start, Cover> fewer = runsOn(claim.table());
        for (LaneSet.Run run : runsOf(claim)) {
            fewer = fewer.minus(Start.of(claim, run.first()));
        }
        return new LaneIndex(
                fewer.isEmpty() ? byTable.minus(claim.table()) : byTable.plus(claim.table(), fewer),
                size - runsOf(claim).size());
    }

    private TreePMap<Start, Cover> runsOn(TableName table) {
        return treeOf(byTable.get(table));
    }

    private static List<LaneSet.Run> runsOf(Claim claim) {
        return claim.lanes().isEmpty() ? WHOLE_STORE : claim.lanes().runs();
    }
}
