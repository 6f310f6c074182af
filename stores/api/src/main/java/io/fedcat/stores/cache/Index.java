package io.fedcat.stores.cache;

import io.fedcat.model.codec.ByteWriter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One writer's list of the chunks that are worth reading. It is an immutable file, and readers take the newest. */
record Index(String name, List<Chunk> chunks) {
    static final Index NONE = new Index("", List.of());

    private static final int FORMAT = 1;

    /** Each writer may have one index that it has not finished writing. */
    private static final int MAX_TRIED = 8;

    /** @param known is returned without reading it again if it is still the newest */
    static Index newest(CacheDirectory directory, Index known) {
        return directory.listIndexes().stream()
                .limit(MAX_TRIED)
                .flatMap(name -> name.equals(known.name) ? Stream.of(known) : read(directory, name).stream())
                .findFirst()
                .orElse(NONE);
    }

    /** Empty if the index is unfinished, damaged or of another format. */
    static Optional<Index> read(CacheDirectory directory, String name) {
        return CacheCodec.opened(directory.readIndex(name), FORMAT).map(in -> {
            List<ChunkSchema> schemas = in.list(CacheCodec::readSchema);
            return new Index(
                    name,
                    in.list(same -> new Chunk(
                            CacheCodec.readFile(same, directory),
                            same.oneOf(schemas),
                            same.list(CacheCodec::readRange))));
        });
    }

    static Index write(CacheDirectory directory, long version, List<Chunk> chunks) {
        List<ChunkSchema> schemas =
                chunks.stream().map(Chunk::schema).distinct().toList();
        ByteWriter out = new ByteWriter().number(FORMAT).list(schemas, CacheCodec::writeSchema);
        out.list(chunks, (same, chunk) -> {
            CacheCodec.writeFile(same, chunk.file());
            same.number(schemas.indexOf(chunk.schema())).list(chunk.ranges(), CacheCodec::writeRange);
        });
        return new Index(directory.writeIndex(version, CacheCodec.sealed(out)), chunks);
    }

    Set<String> fileNames() {
        return chunks.stream().map(chunk -> chunk.file().name()).collect(Collectors.toSet());
    }
}
