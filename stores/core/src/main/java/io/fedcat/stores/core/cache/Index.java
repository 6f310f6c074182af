package io.fedcat.stores.core.cache;

import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.stores.cached.CacheCodec;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.Chunk;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One writer's list of the chunks that are worth reading. It is an immutable file, and readers take the newest. A long list keeps most of
 * its chunks in {@link IndexPage}s, which later indexes share, so that it is written and read at a cost that depends on what has changed.
 *
 * @param chunks all of them, those of the pages too
 */
record Index(String name, List<Chunk> chunks, List<IndexPage> pages) {
    static final Index NONE = new Index("", List.of(), List.of());

    private static final int FORMAT = 1;

    /** From format level 12 on. */
    private static final int WITH_PAGES = 2;

    /** Is added to either, from format level 13 on. */
    private static final int WITH_SIEVES = 2;

    /** Each writer may have one index that it has not finished writing. */
    private static final int MAX_TRIED = 8;

    /** @param known is returned without reading it again if it is still the newest */
    static Index newest(CacheDirectory directory, Index known) {
        return directory.listIndexes().stream()
                .limit(MAX_TRIED)
                .flatMap(name -> name.equals(known.name) ? Stream.of(known) : read(directory, name, known).stream())
                .findFirst()
                .orElse(NONE);
    }

    /**
     * Empty if the index is unfinished, damaged or of another format. A page that is gone or damaged has no chunks.
     *
     * @param known its pages are not read again
     */
    static Optional<Index> read(CacheDirectory directory, String name, Index known) {
        byte[] bytes = directory.readIndex(name);
        return CacheCodec.opened(bytes, FORMAT, FORMAT + WITH_SIEVES)
                .map(in -> new Index(name, CacheCodec.readEnd(in, CacheCodec.readChunks(in, directory)), List.of()))
                .or(() -> CacheCodec.opened(bytes, WITH_PAGES, WITH_PAGES + WITH_SIEVES)
                        .map(in -> readWithPages(in, directory, name, known)));
    }

    /** @param mayPage whether readers know pages. It is asked only if the list is long. */
    static Index write(
            CacheDirectory directory, long version, List<Chunk> chunks, Index earlier, BooleanSupplier mayPage) {
        int sieves = CacheCodec.haveSieves(chunks) ? WITH_SIEVES : 0;
        if (chunks.size() < 2 * IndexPage.CHUNKS || (earlier.pages.isEmpty() && !mayPage.getAsBoolean())) {
            ByteWriter out = new ByteWriter().number(FORMAT + sieves);
            CacheCodec.writeChunks(out, chunks);
            CacheCodec.writeEnd(out, chunks);
            return new Index(directory.writeIndex(version, CacheCodec.sealed(out)), chunks, List.of());
        }
        LaneRevisions revisions = LaneRevisions.of(chunks);
        NavigableMap<String, Chunk> unpaged = new TreeMap<>();
        chunks.forEach(chunk -> unpaged.put(chunk.file().name(), chunk));
        List<IndexPage> pages = new ArrayList<>();
        List<BitSet> alive = new ArrayList<>();
        for (IndexPage page : earlier.pages) {
            BitSet same = page.chunksIn(unpaged, revisions);
            if (2 * same.cardinality() >= IndexPage.CHUNKS) {
                pages.add(page);
                alive.add(same);
                same.stream()
                        .forEach(i -> unpaged.remove(page.chunks().get(i).file().name()));
            }
        }
        // The newest files are soon merged or corrected, so a page's worth of them stays out.
        List<Chunk> oldestFirst =
                unpaged.values().stream().filter(revisions::holdFor).toList();
        for (int first = 0; first + 2 * IndexPage.CHUNKS <= oldestFirst.size(); first += IndexPage.CHUNKS) {
            List<Chunk> some = oldestFirst.subList(first, first + IndexPage.CHUNKS);
            IndexPage page = IndexPage.write(directory, version, some);
            pages.add(page);
            alive.add(page.chunksIn(unpaged, revisions));
            some.forEach(chunk -> unpaged.remove(chunk.file().name()));
        }
        ByteWriter out = new ByteWriter().number(WITH_PAGES + sieves);
        CacheCodec.writeChunks(out, List.copyOf(unpaged.values()));
        revisions.write(out);
        out.list(pages, (same, page) -> same.text(page.name()));
        alive.forEach(bits -> out.bytes(bits.toByteArray()));
        CacheCodec.writeEnd(out, chunks);
        return new Index(directory.writeIndex(version, CacheCodec.sealed(out)), chunks, pages);
    }

    /** Those of its chunks and its pages, which lie among the cached files. */
    Set<String> fileNames() {
        return Stream.concat(
                        chunks.stream().map(chunk -> chunk.file().name()),
                        pages.stream().map(IndexPage::name))
                .collect(Collectors.toSet());
    }

    private static Index readWithPages(ByteReader in, CacheDirectory directory, String name, Index known) {
        List<Chunk> chunks = new ArrayList<>(CacheCodec.readChunks(in, directory));
        LaneRevisions revisions = LaneRevisions.read(in);
        Map<String, IndexPage> read = known.pages.stream().collect(Collectors.toMap(IndexPage::name, page -> page));
        List<IndexPage> pages = in.list(ByteReader::text).parallelStream()
                .map(page -> read.containsKey(page) ? read.get(page) : IndexPage.read(directory, page))
                .toList();
        for (IndexPage page : pages) {
            BitSet.valueOf(in.bytes()).stream()
                    .filter(i -> i < page.chunks().size())
                    .forEach(i -> chunks.add(revisions.givenTo(page.chunks().get(i))));
        }
        return new Index(name, CacheCodec.readEnd(in, chunks), pages);
    }
}
