package io.fedcat.stores.core.cache;

import io.fedcat.model.Limits;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.stores.cached.CacheCodec;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import io.fedcat.stores.cached.ChunkSchema;
import java.util.List;
import java.util.Optional;

/**
 * The small file that lists a {@link Block}'s latest segments. A publisher writes it before each publish, under a name that follows from
 * the ends which it is about to publish. So a reader gets from its cut to the files with one request, and lists nothing.
 */
final class Head {
    private static final int FORMAT = 1;

    private Head() {}

    /** @param segments in the order of their positions */
    static void write(CacheDirectory directory, String name, List<Chunk> segments) {
        List<ChunkSchema> schemas =
                segments.stream().map(Chunk::schema).distinct().toList();
        int lanes = 0;
        for (Chunk segment : segments) {
            for (LaneRange range : segment.ranges()) {
                lanes = Math.max(lanes, range.lane() + 1);
            }
        }
        long[] reached = new long[lanes];
        ByteWriter out = new ByteWriter().number(FORMAT).text(name).number(reached.length);
        out.list(schemas, CacheCodec::writeSchema).list(segments, (same, segment) -> {
            CacheCodec.writeFile(out, segment.file());
            out.number(schemas.indexOf(segment.schema())).list(segment.ranges(), (again, range) -> {
                out.number(range.lane())
                        .signed(range.from() - reached[range.lane()])
                        .number(range.length());
                reached[range.lane()] = range.to();
            });
        });
        CacheCodec.writeEnd(out, segments);
        directory.writeHead(name, CacheCodec.sealed(out));
    }

    /** Empty if there is no such head, or it is unfinished, damaged or of another format. */
    static Optional<List<Chunk>> read(CacheDirectory directory, String name, byte[] content) {
        return CacheCodec.opened(content, FORMAT)
                .filter(in -> in.text().equals(name))
                .map(in -> {
                    long[] reached = new long[in.upTo(Limits.LANES_PER_SOURCE)];
                    List<ChunkSchema> schemas = in.list(CacheCodec::readSchema);
                    return CacheCodec.readEnd(
                            in,
                            in.list(same -> new Chunk(
                                    CacheCodec.readFile(in, directory),
                                    in.oneOf(schemas),
                                    in.list(again -> readRange(in, reached)))));
                });
    }

    private static LaneRange readRange(ByteReader in, long[] reached) {
        int lane = in.upTo(reached.length - 1);
        long from = reached[lane] + in.signed();
        reached[lane] = from + in.number();
        return LaneRange.of(lane, from, reached[lane]);
    }
}
