package io.fedcat.catalog.claims;

import io.fedcat.model.claim.Claim;
import io.fedcat.model.codec.MemorySum;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Claims by token, in an immutable tree in which four bits of the token choose each branch. Expiries stand beside the claims, so a
 * renewal leaves the collector no object of its own. A claim that this gives has the expiry with which it was added.
 */
final class ClaimTree {
    private static final int BITS = 4;
    private static final int WAYS = 1 << BITS;
    private static final long NEVER = Long.MAX_VALUE;

    static final ClaimTree EMPTY = new ClaimTree(Node.empty(), 0);

    private final Node root;

    /** How many bits of a token lie below those that the root looks at. */
    private final int rootShift;

    /**
     * @param ways nodes, or claims at the lowest level
     * @param dueMs for a claim its expiry, and for a node a time before which none of its claims expires
     * @param sums for a claim, the checksum of its expiry, and above that its own
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Node(@Nullable Object[] ways, long[] dueMs, long[] sums) {
        static Node empty() {
            long[] dueMs = new long[WAYS];
            Arrays.fill(dueMs, NEVER);
            return new Node(new Object[WAYS], dueMs, new long[WAYS]);
        }

        Node copy() {
            return new Node(ways.clone(), dueMs.clone(), sums);
        }

        long checkedExpiryOf(Claim claim, int way) {
            MemorySum.require(sums[way], sumOf(claim, dueMs[way]), "a claim");
            return dueMs[way];
        }

        long firstDueMs() {
            long first = NEVER;
            for (long each : dueMs) {
                first = Math.min(first, each);
            }
            return first;
        }
    }

    private ClaimTree(Node root, int rootShift) {
        this.root = root;
        this.rootShift = rootShift;
    }

    /** @param repeated is told of a claim whose token an earlier one has */
    static ClaimTree of(List<Claim> claims, Consumer<Claim> repeated) {
        ClaimTree tree = new ClaimTree(Node.empty(), 0);
        for (Claim claim : claims) {
            if (tree.get(claim.token()) != null) {
                repeated.accept(claim);
            }
            tree = tree.reaching(claim.token());
            put(tree.root, tree.rootShift, claim, false);
        }
        return tree;
    }

    @Nullable
    Claim get(long token) {
        Node lowest = lowestFor(token);
        return lowest == null ? null : (Claim) lowest.ways[wayOf(token, 0)];
    }

    /** Of a claim that it has. */
    long expiryOf(long token) {
        Node lowest = lowestFor(token);
        int way = wayOf(token, 0);
        return lowest != null && lowest.ways[way] instanceof Claim claim ? lowest.checkedExpiryOf(claim, way) : NEVER;
    }

    /** Those that it has. It takes each step for all the tokens before the next, so the processor waits for many places at once. */
    List<Claim> getAll(long[] tokens, int count) {
        @Nullable Object[] nodes = new Object[count];
        for (int i = 0; i < count; i++) {
            nodes[i] = reaches(tokens[i]) ? root : null;
        }
        for (int shift = rootShift; shift >= 0; shift -= BITS) {
            for (int i = 0; i < count; i++) {
                nodes[i] = nodes[i] instanceof Node node ? node.ways[wayOf(tokens[i], shift)] : null;
            }
        }
        List<Claim> claims = new ArrayList<>(count);
        for (Object found : nodes) {
            if (found instanceof Claim claim) {
                claims.add(claim);
            }
        }
        return claims;
    }

    ClaimTree plus(Claim claim) {
        ClaimTree tall = reaching(claim.token());
        return new ClaimTree(put(tall.root, tall.rootShift, claim, true), tall.rootShift);
    }

    /** @param token of a claim that it has */
    ClaimTree minus(long token) {
        return new ClaimTree(without(root, rootShift, token), rootShift);
    }

    /** Gives those of these claims that it has their full lifetime again. That never brings an expiry forward. */
    ClaimTree renewed(List<Long> tokens, long clockMs) {
        long[] sorted = new long[tokens.size()];
        int count = 0;
        for (long token : tokens) {
            if (reaches(token)) {
                sorted[count++] = token;
            }
        }
        Arrays.sort(sorted, 0, count);
        return new ClaimTree(renewedBelow(root, rootShift, sorted, 0, count, clockMs), rootShift);
    }

    boolean mayHaveExpiredBy(long clockMs) {
        return root.firstDueMs() <= clockMs;
    }

    ClaimTree withoutExpired(long clockMs, Consumer<Claim> ended) {
        return new ClaimTree(unexpired(root, clockMs, ended), rootShift);
    }

    /** Gives each claim with its expiry, in the order of their tokens. */
    void forEach(ObjLongConsumer<Claim> visitor) {
        visit(root, visitor);
    }

    /** Likewise, but it reads no claim, which makes it ten times quicker. */
    void forEachExpiry(Claims.ExpiryVisitor visitor) throws IOException {
        visitExpiries(root, rootShift, 0, visitor);
    }

    private static void visitExpiries(Node node, int shift, long firstToken, Claims.ExpiryVisitor visitor)
            throws IOException {
        for (int way = 0; way < WAYS; way++) {
            Object next = node.ways[way];
            long token = firstToken + ((long) way << shift);
            if (next != null && shift > 0) {
                visitExpiries((Node) next, shift - BITS, token, visitor);
            } else if (next != null) {
                MemorySum.require(Integer.toUnsignedLong((int) node.sums[way]), sumOf(node.dueMs[way]), "a claim");
                visitor.visit(token, node.dueMs[way]);
            }
        }
    }

    private boolean reaches(long token) {
        return token >= 0 && token >>> rootShift < WAYS;
    }

    private ClaimTree reaching(long token) {
        if (token >>> rootShift < WAYS && token >>> rootShift >= 0) {
            return this;
        }
        Node above = Node.empty();
        link(above, 0, root);
        return new ClaimTree(above, rootShift + BITS).reaching(token);
    }

    private @Nullable Node lowestFor(long token) {
        Node node = reaches(token) ? root : null;
        for (int shift = rootShift; shift > 0 && node != null; shift -= BITS) {
            node = (Node) node.ways[wayOf(token, shift)];
        }
        return node;
    }

    private static Node put(@Nullable Node node, int shift, Claim claim, boolean shared) {
        Node changed = node == null ? Node.empty() : shared ? node.copy() : node;
        int way = wayOf(claim.token(), shift);
        changed.ways[way] = shift == 0 ? claim : put((Node) changed.ways[way], shift - BITS, claim, shared);
        changed.dueMs[way] = Math.min(changed.dueMs[way], claim.expiresAtMs());
        if (shift > 0) {
            return changed;
        }
        long[] sums = shared ? changed.sums.clone() : changed.sums;
        sums[way] = sumOf(claim, changed.dueMs[way]);
        return new Node(changed.ways, changed.dueMs, sums);
    }

    private static long sumOf(Claim claim, long expiresAtMs) {
        long sum = MemorySum.add(claim.token() ^ claim.ttlMs(), claim.lanes().hashCode());
        sum = MemorySum.add(
                MemorySum.add(sum, claim.table().namespace()), claim.table().name());
        sum = MemorySum.add(MemorySum.add(MemorySum.add(sum, claim.source()), claim.holder()), claim.principal());
        return (long) Long.hashCode(sum) << Integer.SIZE | sumOf(expiresAtMs);
    }

    private static long sumOf(long expiresAtMs) {
        return Integer.toUnsignedLong(Long.hashCode(expiresAtMs));
    }

    private static Node without(Node node, int shift, long token) {
        Node changed = node.copy();
        int way = wayOf(token, shift);
        link(changed, way, node.ways[way] instanceof Node below ? without(below, shift - BITS, token) : null);
        return changed;
    }

    private static Node renewedBelow(Node node, int shift, long[] tokens, int from, int to, long clockMs) {
        Node changed = shift == 0
                ? new Node(node.ways, node.dueMs.clone(), node.sums.clone())
                : new Node(node.ways.clone(), node.dueMs, node.sums);
        for (int first = from, next = from; first < to; first = next) {
            int way = wayOf(tokens[first], shift);
            while (next < to && wayOf(tokens[next], shift) == way) {
                next++;
            }
            if (node.ways[way] instanceof Claim claim) {
                changed.dueMs[way] = clockMs + claim.ttlMs();
                changed.sums[way] ^= sumOf(node.dueMs[way] ^ changed.dueMs[way]);
            } else if (node.ways[way] instanceof Node below) {
                changed.ways[way] = renewedBelow(below, shift - BITS, tokens, first, next, clockMs);
            }
        }
        return changed;
    }

    private static Node unexpired(Node node, long clockMs, Consumer<Claim> ended) {
        Node changed = node.copy();
        for (int way = 0; way < WAYS; way++) {
            Object due = node.dueMs[way] <= clockMs ? node.ways[way] : null;
            if (due instanceof Node below) {
                link(changed, way, unexpired(below, clockMs, ended));
            } else if (due instanceof Claim claim) {
                var unused = node.checkedExpiryOf(claim, way);
                ended.accept(claim);
                link(changed, way, null);
            }
        }
        return changed;
    }

    /** A node without claims goes, since tokens never come back. */
    private static void link(Node parent, int way, @Nullable Node child) {
        parent.dueMs[way] = child == null ? NEVER : child.firstDueMs();
        parent.ways[way] = parent.dueMs[way] == NEVER ? null : child;
    }

    private static void visit(Node node, ObjLongConsumer<Claim> visitor) {
        for (int way = 0; way < WAYS; way++) {
            if (node.ways[way] instanceof Node below) {
                visit(below, visitor);
            } else if (node.ways[way] instanceof Claim claim) {
                visitor.accept(claim, node.checkedExpiryOf(claim, way));
            }
        }
    }

    private static int wayOf(long token, int shift) {
        return (int) (token >>> shift) & (WAYS - 1);
    }
}
