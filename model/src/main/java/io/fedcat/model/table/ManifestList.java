package io.fedcat.model.table;

import io.fedcat.model.codec.GrowingList;
import io.fedcat.model.codec.MemorySum;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list of manifests that is cheap to add to, as each hand-off does. It is stored in chunks that successive
 * values share, each with the hashes of its paths, so that looking for a path seldom has to read one.
 */
public final class ManifestList extends AbstractList<Manifest> implements GrowingList<Manifest>, RandomAccess {
    private static final ManifestList EMPTY = new ManifestList(new Chunk[0], 0, 0);
    private static final int CHUNK = 64;

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Chunk(Manifest[] items, int[] hashes, long[] sums) {
        static final Chunk NONE = new Chunk(new Manifest[0], new int[0], new long[0]);

        Chunk plus(Manifest added) {
            Chunk more = new Chunk(
                    Arrays.copyOf(items, items.length + 1),
                    Arrays.copyOf(hashes, items.length + 1),
                    Arrays.copyOf(sums, items.length + 1));
            more.items[items.length] = added;
            more.hashes[items.length] = added.path().hashCode();
            more.sums[items.length] = sumOf(added);
            return more;
        }

        private static long sumOf(Manifest manifest) {
            return MemorySum.add(MemorySum.add(manifest.rows(), manifest.schemaId()), manifest.path());
        }
    }

    /** Every chunk but the last is full. */
    private final Chunk[] chunks;

    private final int size;
    private final long lengthOfPaths;

    private ManifestList(Chunk[] chunks, int size, long lengthOfPaths) {
        this.chunks = chunks;
        this.size = size;
        this.lengthOfPaths = lengthOfPaths;
    }

    public static ManifestList of(List<Manifest> manifests) {
        if (manifests instanceof ManifestList list) {
            return list;
        }
        ManifestList list = EMPTY;
        for (Manifest manifest : manifests) {
            list = list.plus(manifest);
        }
        return list;
    }

    /** The characters of all the paths. A list of this class is not read for it. */
    public static long lengthOfPaths(List<Manifest> manifests) {
        return manifests instanceof ManifestList list
                ? list.lengthOfPaths
                : manifests.stream()
                        .mapToLong(manifest -> manifest.path().length())
                        .sum();
    }

    public ManifestList plus(Manifest added) {
        int last = size / CHUNK;
        Chunk[] more = Arrays.copyOf(chunks, last + 1);
        more[last] = (size % CHUNK == 0 ? Chunk.NONE : chunks[last]).plus(added);
        return new ManifestList(more, size + 1, lengthOfPaths + added.path().length());
    }

    public boolean hasPath(String path) {
        int hash = path.hashCode();
        for (Chunk chunk : chunks) {
            for (int i = 0; i < chunk.hashes.length; i++) {
                if (chunk.hashes[i] == hash && chunk.items[i].path().equals(path)) {
                    return true;
                }
            }
        }
        return false;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // A chunk that is shared need not be read.
    public int sameAtStart(GrowingList<Manifest> list) {
        ManifestList other = of(list);
        int both = Math.min(size, other.size);
        int same = 0;
        while (same + CHUNK <= both && chunks[same / CHUNK] == other.chunks[same / CHUNK]) {
            same += CHUNK;
        }
        while (same < both && Objects.equals(unchecked(same), other.unchecked(same))) {
            same++;
        }
        return same;
    }

    @Override
    public Manifest get(int index) {
        Manifest manifest = unchecked(index);
        MemorySum.require(chunks[index / CHUNK].sums[index % CHUNK], Chunk.sumOf(manifest), "a manifest");
        return manifest;
    }

    private Manifest unchecked(int index) {
        return chunks[Objects.checkIndex(index, size) / CHUNK].items[index % CHUNK];
    }

    @Override
    public int size() {
        return size;
    }
}
