package io.fedcat.stores.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.schema.ScalarType;
import io.fedcat.stores.row.Values;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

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
        return opened(directory.readIndex(name), FORMAT).map(in -> {
            List<ChunkSchema> schemas = in.list(Index::readSchema);
            return new Index(
                    name,
                    in.list(same ->
                            new Chunk(readFile(same, directory), same.oneOf(schemas), same.list(Index::readRange))));
        });
    }

    /** What follows the number of the format, if that is this one and the checksum is right. */
    static Optional<ByteReader> opened(byte[] bytes, int format) {
        int length = bytes.length - Integer.BYTES;
        if (length <= 0 || ByteBuffer.wrap(bytes).getInt(length) != checksum(bytes, length)) {
            return Optional.empty();
        }
        ByteReader in = new ByteReader(bytes, 0, length);
        return in.number() == format ? Optional.of(in) : Optional.empty();
    }

    /** The bytes, and then their checksum. */
    static byte[] sealed(ByteWriter out) {
        out.raw(ByteBuffer.allocate(Integer.BYTES)
                .putInt(checksum(out.array(), out.size()))
                .array());
        return out.toArray();
    }

    static Index write(CacheDirectory directory, long version, List<Chunk> chunks) {
        List<ChunkSchema> schemas =
                chunks.stream().map(Chunk::schema).distinct().toList();
        ByteWriter out = new ByteWriter().number(FORMAT).list(schemas, Index::writeSchema);
        out.list(chunks, (same, chunk) -> {
            writeFile(same, chunk.file());
            same.number(schemas.indexOf(chunk.schema())).list(chunk.ranges(), Index::writeRange);
        });
        return new Index(directory.writeIndex(version, sealed(out)), chunks);
    }

    Set<String> fileNames() {
        return chunks.stream().map(chunk -> chunk.file().name()).collect(Collectors.toSet());
    }

    private static void writeSchema(ByteWriter out, ChunkSchema schema) {
        out.text(schema.source()).text(schema.store()).number(schema.schemaId());
        out.list(schema.columns().entrySet(), (same, column) -> {
            ChunkSchema.Mapped mapped = column.getValue();
            same.number(column.getKey())
                    .text(mapped.type().toString())
                    .text(mapped.field())
                    .number(mapped.since())
                    .text(mapped.fileField());
        });
    }

    private static ChunkSchema readSchema(ByteReader in) {
        return new ChunkSchema(
                in.text(),
                in.text(),
                in.number(),
                readMap(
                        in,
                        same -> new ChunkSchema.Mapped(
                                ScalarType.parse(same.text()), same.text(), same.number(), same.text())));
    }

    private static void writeFile(ByteWriter out, CachedFile file) {
        out.text(file.name()).number(file.rows()).number(file.bytes());
        out.list(file.metrics().entrySet(), (same, field) -> {
            same.number(field.getKey()).number(field.getValue().nulls());
            writeBound(same, field.getValue().lower());
            writeBound(same, field.getValue().upper());
        });
    }

    private static CachedFile readFile(ByteReader in, CacheDirectory directory) {
        return new CachedFile(
                directory.pathOf(in.text()),
                in.number(),
                in.number(),
                readMap(in, same -> new CachedFile.FieldMetrics(same.number(), readBound(same), readBound(same))));
    }

    private static void writeBound(ByteWriter out, @Nullable ByteBuffer bound) {
        out.flag(bound != null);
        if (bound != null) {
            out.bytes(Values.bytes(bound));
        }
    }

    private static @Nullable ByteBuffer readBound(ByteReader in) {
        return in.flag() ? ByteBuffer.wrap(in.bytes()) : null;
    }

    private static void writeRange(ByteWriter out, LaneRange range) {
        out.number(range.lane()).number(range.from()).number(range.to()).number(range.revision());
    }

    private static LaneRange readRange(ByteReader in) {
        return new LaneRange(in.upTo(Integer.MAX_VALUE), in.number(), in.number(), in.number());
    }

    private static <T> Map<Integer, T> readMap(ByteReader in, Function<ByteReader, T> value) {
        return in.list(same -> Map.entry(same.upTo(Integer.MAX_VALUE), value.apply(same))).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
