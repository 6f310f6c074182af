package io.fedcat.stores.core.cache;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.stores.cached.CacheCodec;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import java.util.List;
import java.util.Map;

/**
 * The small file that says what one write did to a row store. It is written once the store has staged the revision, and before the commit,
 * under the revision's number. A lane stages each number only once, so a cut leads to no head of an abandoned write.
 *
 * @param steps by lane
 * @param segments the new rows, and the files that replace those with corrected rows, or else a patch
 */
record RevisionHead(Map<Integer, Step> steps, List<Chunk> segments) {
    static final RevisionHead NONE = new RevisionHead(Map.of(), List.of());

    private static final int FORMAT = 2;

    /** From format level 13 on. */
    private static final int WITH_PATCH = 3;

    /**
     * @param base the revision that the lane had before
     * @param corrected the positions whose rows were changed or deleted, in order
     */
    record Step(long base, List<Long> corrected) {}

    static String nameOf(String source, long revision) {
        return "rows-" + revision + "-" + source;
    }

    /** {@link #NONE} if there is no such head, or it is unfinished, damaged or of another format. */
    static RevisionHead read(CacheDirectory directory, String name, byte[] content) {
        return CacheCodec.opened(content, FORMAT, WITH_PATCH)
                .filter(in -> in.text().equals(name))
                .map(in -> new RevisionHead(
                        CacheCodec.readMap(in, same -> new Step(in.number(), in.list(ByteReader::number))),
                        CacheCodec.readEnd(in, CacheCodec.readChunks(in, directory))))
                .orElse(NONE);
    }

    void write(CacheDirectory directory, String name) {
        ByteWriter out = new ByteWriter()
                .number(CacheCodec.haveSieves(segments) ? WITH_PATCH : FORMAT)
                .text(name);
        out.list(
                steps.entrySet(),
                (same, lane) -> out.number(lane.getKey())
                        .number(lane.getValue().base)
                        .list(lane.getValue().corrected, ByteWriter::number));
        CacheCodec.writeChunks(out, segments);
        CacheCodec.writeEnd(out, segments);
        directory.writeHead(name, CacheCodec.sealed(out));
    }
}
