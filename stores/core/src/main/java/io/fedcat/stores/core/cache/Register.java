package io.fedcat.stores.core.cache;

import io.fedcat.model.change.LaneRange;
import io.fedcat.model.codec.ByteReader;
import io.fedcat.model.codec.ByteWriter;
import io.fedcat.stores.cached.CacheCodec;
import io.fedcat.stores.cached.CacheDirectory;
import io.fedcat.stores.cached.CachedFile;
import io.fedcat.stores.cached.ChunkSchema;
import io.fedcat.stores.cached.Omissions;
import io.fedcat.stores.cached.Positions;
import io.fedcat.stores.cached.Sieve;
import io.fedcat.stores.cached.Voucher;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A renderer's signed list of what it has learned of a large cache's files. It spares a new process the opening of each, and a count
 * of each one's rows in the row store. All that it says stays true, so an old one does no harm.
 */
final class Register {
    private static final int FORMAT = 1;

    private Register() {}

    static void write(CacheDirectory directory, long version, List<OpenedFile> files) {
        List<ChunkSchema> schemas = files.stream()
                .flatMap(file -> file.signed().voucher().columns().stream())
                .distinct()
                .toList();
        ByteWriter out = new ByteWriter().number(FORMAT).list(schemas, CacheCodec::writeSchema);
        directory.writeRegister(
                version,
                out.list(files, (same, file) -> write(out, file, schemas)).toArray());
    }

    /** It is empty unless a worker has signed one of this format. */
    static List<OpenedFile> read(CacheDirectory directory) {
        ByteReader in = new ByteReader(directory.readRegister());
        if (in.remaining() == 0 || in.number() != FORMAT) {
            return List.of();
        }
        List<ChunkSchema> schemas = in.list(CacheCodec::readSchema);
        return in.list(same -> read(in, directory, schemas));
    }

    private static void write(ByteWriter out, OpenedFile file, List<ChunkSchema> schemas) {
        Voucher voucher = file.signed().voucher();
        CacheCodec.writeFile(out, file.signed().file());
        out.text(file.signed().file().digest())
                .text(voucher.schema())
                .flag(voucher.columns().isPresent());
        voucher.columns().ifPresent(columns -> out.number(schemas.indexOf(columns)));
        voucher.sieve().write(out.list(voucher.ranges(), CacheCodec::writeRange));
        voucher.staged().write(out);
        voucher.omissions().write(out).list(List.copyOf(file.outdated().entrySet()), (same, range) -> {
            CacheCodec.writeRange(out, range.getKey());
            CacheCodec.writeRange(out, range.getValue().range());
            range.getValue().positions().write(out);
        });
    }

    private static OpenedFile read(ByteReader in, CacheDirectory directory, List<ChunkSchema> schemas) {
        CachedFile file = CacheCodec.readFile(in, directory).withDigest(in.text());
        Voucher voucher = new Voucher(
                in.text(),
                in.flag() ? Optional.of(in.oneOf(schemas)) : Optional.empty(),
                in.list(CacheCodec::readRange),
                Sieve.read(in),
                Voucher.Staged.read(in),
                Omissions.read(in));
        Map<LaneRange, VouchedRows.Outdated> outdated = new ConcurrentHashMap<>();
        in.list(same -> Map.entry(
                        CacheCodec.readRange(in),
                        new VouchedRows.Outdated(CacheCodec.readRange(in), Positions.read(in))))
                .forEach(range -> outdated.put(range.getKey(), range.getValue()));
        return new OpenedFile(new CacheDirectory.Signed(file.omitting(voucher.omissions()), voucher), outdated);
    }
}
