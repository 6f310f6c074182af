package io.fedcat.stores.core.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.table.Source;
import io.fedcat.model.table.Table;
import io.fedcat.stores.cached.CacheCodec;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.LaneRanges;
import java.util.List;
import java.util.Map;

/** Writes an index that says whatever a test likes. */
public final class FalseIndex {
    private FalseIndex() {}

    /** It deletes the heads, which would tell readers the truth. */
    public static void write(CacheDirectory cache, Table table, String source, Map<CachedFile, List<LaneRange>> files) {
        cache.deleteHeads(cache.listHeads());
        ChunkSchema schema = ChunkSchema.of(table, table.source(source), TableCache.requireHome(table));
        Index.write(
                cache,
                table.changedAt(),
                files.entrySet().stream()
                        .map(file -> new Chunk(file.getKey(), schema, file.getValue()))
                        .toList(),
                Index.NONE,
                () -> false);
    }

    /** Lists the files of another cut's cover as if nothing had been corrected since. */
    public static void raise(CacheDirectory cache, Table table, Cover cover) {
        cache.deleteHeads(cache.listHeads());
        cache.listIndexes().forEach(cache::deleteIndex);
        List<Chunk> chunks = cover.pieces().stream()
                .map(piece -> {
                    Source source = table.source(piece.source());
                    return new Chunk(
                            piece.file(),
                            ChunkSchema.of(table, source, TableCache.requireHome(table)),
                            LaneRanges.shownBy(source).take(piece.ranges()),
                            piece.sieve());
                })
                .toList();
        Index.write(cache, table.changedAt(), chunks, Index.NONE, () -> false);
    }

    /** Lists and registers a cut's files truly, as a renderer does that has nothing to merge. */
    public static void register(TableCache cache, Table table) {
        Cover cover = cache.available(table);
        raise(cache.directory(table), table, cover);
        cache.signed().register(table, cover.pieces().size(), () -> true);
    }

    /** Writes the newest index again, as a writer does that keeps no omissions. */
    public static void withoutItsEnd(CacheDirectory cache, Table table) {
        ByteWriter out = new ByteWriter().number(1);
        CacheCodec.writeChunks(out, Index.newest(cache, Index.NONE).chunks());
        cache.writeIndex(table.changedAt() + 1, CacheCodec.sealed(out));
    }
}
