package io.fedcat.catalog.budget;

import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Charges that have not been added up. The older ones lie in arrays, since the collector is slow to follow a long chain. */
final class Charges {
    static final Charges NONE = new Charges("", 0, null, 0, null);

    private static final int IN_BLOCK = 256;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Block(
            String[] owners, long[] bytes, @Nullable Block earlier) {}

    private final String owner;
    private final long bytes;
    private final @Nullable Charges earlier;
    private final int count;
    private final @Nullable Block blocks;

    private Charges(String owner, long bytes, @Nullable Charges earlier, int count, @Nullable Block blocks) {
        this.owner = owner;
        this.bytes = bytes;
        this.earlier = earlier;
        this.count = count;
        this.blocks = blocks;
    }

    int count() {
        return count;
    }

    @SuppressWarnings("ReferenceEquality") // Joining two charges only saves room, and is not worth reading a name.
    Charges plus(String nextOwner, long nextBytes) {
        if (count == 0 || nextOwner == owner) {
            return new Charges(nextOwner, bytes + nextBytes, earlier, Math.max(1, count), blocks);
        }
        return count % IN_BLOCK == 0
                ? new Charges(nextOwner, nextBytes, null, count + 1, asBlock())
                : new Charges(nextOwner, nextBytes, this, count + 1, blocks);
    }

    void forEach(ObjLongConsumer<String> visitor) {
        for (Charges each = this; each != null; each = each.earlier) {
            visitor.accept(each.owner, each.bytes);
        }
        for (Block block = blocks; block != null; block = block.earlier) {
            for (int i = 0; i < IN_BLOCK; i++) {
                visitor.accept(block.owners[i], block.bytes[i]);
            }
        }
    }

    private Block asBlock() {
        Block block = new Block(new String[IN_BLOCK], new long[IN_BLOCK], blocks);
        int next = 0;
        for (Charges each = this; each != null; each = each.earlier) {
            block.owners[next] = each.owner;
            block.bytes[next++] = each.bytes;
        }
        return block;
    }
}
