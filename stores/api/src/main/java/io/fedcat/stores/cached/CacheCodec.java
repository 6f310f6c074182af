package io.fedcat.stores.cached;

import io.fedcat.data.row.Values;
import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.model.schema.ColumnType;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The parts of which the cache's lists of files are made. */
public final class CacheCodec {
    private CacheCodec() {}

    /** What follows the number of the format, if that is one of these and the checksum is right. */
    public static Optional<ByteReader> opened(byte[] bytes, int... formats) {
        int length = bytes.length - Integer.BYTES;
        if (length <= 0 || ByteBuffer.wrap(bytes).getInt(length) != checksum(bytes, length)) {
            return Optional.empty();
        }
        ByteReader in = new ByteReader(bytes, 0, length);
        long format = in.number();
        return IntStream.of(formats).anyMatch(known -> known == format) ? Optional.of(in) : Optional.empty();
    }

    /** The bytes, and then their checksum. */
    public static byte[] sealed(ByteWriter out) {
        out.raw(ByteBuffer.allocate(Integer.BYTES)
                .putInt(checksum(out.array(), out.size()))
                .array());
        return out.toArray();
    }

    public static void writeChunks(ByteWriter out, List<Chunk> chunks) {
        List<ChunkSchema> schemas =
                chunks.stream().map(Chunk::schema).distinct().toList();
        out.list(schemas, CacheCodec::writeSchema).list(chunks, (same, chunk) -> {
            writeFile(same, chunk.file());
            same.number(schemas.indexOf(chunk.schema())).list(chunk.ranges(), CacheCodec::writeRange);
        });
    }

    public static List<Chunk> readChunks(ByteReader in, CacheDirectory directory) {
        List<ChunkSchema> schemas = in.list(CacheCodec::readSchema);
        return in.list(
                same -> new Chunk(readFile(same, directory), same.oneOf(schemas), same.list(CacheCodec::readRange)));
    }

    /** A list with any {@link Sieve} has another format, since a reader that knew none would misread it. */
    public static boolean haveSieves(List<Chunk> chunks) {
        return !chunks.stream().allMatch(chunk -> chunk.sieve().isAll());
    }

    /** Ends a list of these chunks with their sieves and their omissions. */
    public static void writeEnd(ByteWriter out, List<Chunk> chunks) {
        out.list(
                chunks.stream().filter(chunk -> !chunk.sieve().isAll()).toList(),
                (same, chunk) -> chunk.sieve().write(out.text(chunk.file().name())));
        out.list(
                chunks.stream()
                        .map(Chunk::file)
                        .filter(file -> !file.omissions().equals(Omissions.NONE))
                        .toList(),
                (same, file) -> file.omissions().write(out.text(file.name())));
    }

    /** Gives each chunk what the end of its list has for it. A list that ends before the omissions says nothing of them. */
    public static List<Chunk> readEnd(ByteReader in, List<Chunk> chunks) {
        Map<String, Sieve> sieves = readByFile(in, Sieve::read);
        Omissions unlisted = in.remaining() > 0 ? Omissions.NONE : Omissions.UNKNOWN;
        Map<String, Omissions> omissions = readByFile(in, Omissions::read);
        return chunks.stream()
                .map(chunk -> new Chunk(
                                chunk.file(),
                                chunk.schema(),
                                chunk.ranges(),
                                chunk.positions(),
                                sieves.getOrDefault(chunk.file().name(), Sieve.ALL))
                        .omitting(omissions.getOrDefault(chunk.file().name(), unlisted)))
                .toList();
    }

    private static <T> Map<String, T> readByFile(ByteReader in, Function<ByteReader, T> value) {
        Map<String, T> values = new HashMap<>();
        if (in.remaining() > 0) {
            in.list(same -> Map.entry(in.text(), value.apply(in)))
                    .forEach(file -> values.put(file.getKey(), file.getValue()));
        }
        return values;
    }

    public static void writeSchema(ByteWriter out, ChunkSchema schema) {
        out.text(schema.source()).text(schema.store()).number(schema.schemaId());
        out.list(
                new TreeMap<>(schema.columns()).entrySet(),
                (same, column) -> writeColumn(same, column.getKey(), column.getValue()));
    }

    static void writeColumn(ByteWriter out, int id, ChunkSchema.Mapped column) {
        out.number(id)
                .text(column.type().toString())
                .text(column.field())
                .number(column.since())
                .text(column.fileField());
    }

    public static ChunkSchema readSchema(ByteReader in) {
        return new ChunkSchema(
                in.text(),
                in.text(),
                in.number(),
                readMap(
                        in,
                        same -> new ChunkSchema.Mapped(
                                ColumnType.parse(same.text()), same.text(), same.number(), same.text())));
    }

    public static void writeFile(ByteWriter out, CachedFile file) {
        out.text(file.name()).number(file.rows()).number(file.bytes());
        out.list(file.metrics().entrySet(), (same, field) -> {
            same.number(field.getKey()).number(field.getValue().nulls());
            writeBound(same, field.getValue().lower());
            writeBound(same, field.getValue().upper());
        });
    }

    public static CachedFile readFile(ByteReader in, CacheDirectory directory) {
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

    public static void writeRange(ByteWriter out, LaneRange range) {
        out.number(range.lane()).number(range.from()).number(range.to()).number(range.revision());
    }

    public static LaneRange readRange(ByteReader in) {
        return new LaneRange(in.upTo(Integer.MAX_VALUE), in.number(), in.number(), in.number());
    }

    public static <T> Map<Integer, T> readMap(ByteReader in, Function<ByteReader, T> value) {
        return in.list(same -> Map.entry(same.upTo(Integer.MAX_VALUE), value.apply(same))).stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }
}
