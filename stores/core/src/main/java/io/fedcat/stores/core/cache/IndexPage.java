package io.fedcat.stores.core.cache;

import io.fedcat.model.codec.ByteWriter;
import io.fedcat.stores.cached.CacheCodec;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** An immutable part of an {@link Index}. Its chunks' revisions count for nothing, since each index has its own {@link LaneRevisions}. */
record IndexPage(String name, List<Chunk> chunks) {
    static final int CHUNKS = 256;

    private static final int FORMAT = 1;

    static IndexPage write(CacheDirectory directory, long version, List<Chunk> chunks) {
        ByteWriter out = new ByteWriter().number(FORMAT);
        CacheCodec.writeChunks(out, chunks);
        return new IndexPage(directory.writePage(version, CacheCodec.sealed(out)), List.copyOf(chunks));
    }

    /** It has no chunks if it is gone or damaged. */
    static IndexPage read(CacheDirectory directory, String name) {
        return new IndexPage(
                name,
                CacheCodec.opened(directory.readPage(name), FORMAT)
                        .map(in -> CacheCodec.readChunks(in, directory))
                        .orElse(List.of()));
    }

    /** Which of its chunks, at these revisions, are among some that are given by their files' names. */
    BitSet chunksIn(Map<String, Chunk> others, LaneRevisions revisions) {
        BitSet same = new BitSet();
        for (int i = 0; i < chunks.size(); i++) {
            Chunk other = others.get(chunks.get(i).file().name());
            same.set(
                    i,
                    other != null && revisions.givenTo(chunks.get(i)).ranges().equals(other.ranges()));
        }
        return same;
    }
}
