package io.fedcat.catalog.budget;

import io.fedcat.catalog.collections.HashTrie;
import io.fedcat.catalog.snapshot.FrameReader;
import io.fedcat.catalog.snapshot.FrameWriter;
import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What each namespace, or each principal, is charged, usually in bytes, and the sum.
 *
 * <p>Every commit adds to several of these, but while a budget has room only their sums are read. So a charge is merely chained
 * to the value before, and the charges are added up once there are many, or somebody asks for a share.
 */
public final class Shares {
    public static final Shares NONE = new Shares(HashTrie.empty(), 0);

    private static final int LONGEST_CHAIN = 1024;
    private static final int LONGEST_CHAIN_UNTIL_TICK = 1 << 17;

    private final long total;
    private final HashTrie<String, Long> beforeChain;
    private final Charges chain;

    /** Threads may race to set it, since each would find the same, and a trie's fields are final. */
    private @Nullable HashTrie<String, Long> addedUp;

    private Shares(HashTrie<String, Long> addedUp, long total) {
        this(total, addedUp, Charges.NONE);
        this.addedUp = addedUp;
    }

    private Shares(long total, HashTrie<String, Long> beforeChain, Charges chain) {
        this.beforeChain = beforeChain;
        this.total = total;
        this.chain = chain;
    }

    /** What a text takes at most, since a character may take two bytes. */
    public static long bytesOf(String text) {
        return 2L * text.length();
    }

    public long total() {
        return total;
    }

    /** @param bytes negative for a refund */
    public Shares plus(String namespace, long bytes) {
        return plus(namespace, bytes, LONGEST_CHAIN);
    }

    /** Likewise, for counts that the next tick most likely drops unread. */
    Shares plusUntilTick(String namespace, long bytes) {
        return plus(namespace, bytes, LONGEST_CHAIN_UNTIL_TICK);
    }

    private Shares plus(String namespace, long bytes, int longestChain) {
        if (bytes == 0) {
            return this;
        }
        return addedUp != null || chain.count() >= longestChain
                ? new Shares(total + bytes, addedUp(), Charges.NONE.plus(namespace, bytes))
                : new Shares(total + bytes, beforeChain, chain.plus(namespace, bytes));
    }

    public Use useBy(String namespace) {
        return new Use(total, Objects.requireNonNullElse(addedUp().get(namespace), 0L));
    }

    /** It reads them all. */
    public NavigableMap<String, Long> byNamespace() {
        NavigableMap<String, Long> all = new TreeMap<>();
        addedUp().forEach(all::put);
        return all;
    }

    /** Who has the largest share. Of equals, it is the first by name. */
    public String largest() {
        String[] largest = {""};
        long[] most = {Long.MIN_VALUE};
        addedUp().forEach((namespace, share) -> {
            if (share > most[0] || (share == most[0] && namespace.compareTo(largest[0]) < 0)) {
                most[0] = share;
                largest[0] = namespace;
            }
        });
        return largest[0];
    }

    private HashTrie<String, Long> addedUp() {
        HashTrie<String, Long> known = addedUp;
        if (known != null) {
            return known;
        }
        HashTrie.Editor<String, Long> shares = beforeChain.edit();
        chain.forEach((owner, bytes) -> {
            long sum = Objects.requireNonNullElse(shares.get(owner), 0L) + bytes;
            shares.set(owner, sum == 0 ? null : sum);
        });
        known = shares.build();
        addedUp = known;
        return known;
    }

    public void write(FrameWriter out) throws IOException {
        out.items(
                byNamespace().entrySet(),
                (item, share) -> item.text(share.getKey()).number(share.getValue()));
    }

    public static Shares read(FrameReader in) throws IOException {
        Shares read = NONE;
        for (Map.Entry<String, Long> share : in.items(item -> Map.entry(item.text(), item.number()))) {
            read = read.plus(share.getKey(), share.getValue());
        }
        return read;
    }

    /** The same proportions, with a sum of at most so much. */
    Shares scaledDownTo(long most) {
        if (total <= most) {
            return this;
        } else if (most <= 0) {
            return NONE;
        }
        double factor = (double) most / total;
        HashTrie.Editor<String, Long> scaled = HashTrie.<String, Long>empty().edit();
        long[] sum = {0};
        addedUp().forEach((namespace, share) -> {
            long smaller = (long) (factor * share);
            scaled.set(namespace, smaller == 0 ? null : smaller);
            sum[0] += smaller;
        });
        return new Shares(scaled.build(), sum[0]);
    }
}
