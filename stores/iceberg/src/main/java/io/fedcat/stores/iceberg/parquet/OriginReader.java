package io.fedcat.stores.iceberg.parquet;

import io.fedcat.stores.DataFile;
import io.fedcat.stores.dead.OriginRuns;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.apache.iceberg.io.FileIO;
import org.apache.parquet.format.RowGroup;

/** Reads the origins of one of fedcat's files, and nothing else. They are a few of each thousand bytes, and a query may be waiting for them. */
public final class OriginReader {
    private static final List<FileField> FIELDS = FileField.withOrigin(List.of());
    private static final List<Leaf> LEAVES = Leaf.of(FIELDS);

    private OriginReader() {}

    /** @param disk opens local files. A remote one's origins are first fetched into one, with many requests at once. */
    public static OriginRuns read(FileIO io, FileIO disk, DataFile file) {
        try (LocalCopies copies = new LocalCopies(io)) {
            if (LocalCopies.isUsedInPlace(file.path())) {
                return decode(io, file);
            }
            Path copy = copies.draftFor(file.path());
            LocalCopies.copy(io.newInputFile(file.path(), file.bytes()), FIELDS, copy);
            return decode(disk, new DataFile(copy.toString(), file.rows(), file.bytes(), Map.of()));
        } catch (IOException | RuntimeException e) {
            throw e instanceof StoreException known
                    ? known
                    : new MissingDataException("could not read the origins of " + file.path(), e);
        }
    }

    private static OriginRuns decode(FileIO io, DataFile file) throws IOException {
        Optional<OwnFile> opened = OwnFile.open(io, file, FIELDS);
        try (OwnFile own = opened.orElse(null)) {
            if (own == null || !own.hasFirstLeaves(LEAVES.size())) {
                return OriginRuns.of(ParquetReader.open(io, file, FIELDS));
            }
            OriginRuns.Builder runs = new OriginRuns.Builder();
            for (RowGroup group : own.groups()) {

                addGroup(
                        runs,
                        group.getNum_rows(),
                        leaf -> ChunkDecoder.ofOwn(LEAVES.get(leaf), own.chunkOf(group, leaf), file.path()));
            }
            return runs.build();
        }
    }

    private static void addGroup(OriginRuns.Builder runs, long rows, IntFunction<ChunkDecoder> decoderOf)
            throws IOException {
        ChunkDecoder sources = decoderOf.apply(0);
        ChunkDecoder lanes = decoderOf.apply(1);
        ChunkDecoder positions = decoderOf.apply(2);
        String source = "";
        for (long row = 0; row < rows; row++) {
            if (!sources.advance() || !lanes.advance() || !positions.advance()) {
                throw new IOException("a row has no origin");
            }
            source = sources.text(source);
            runs.add(source, (int) lanes.number(), positions.number());
        }
    }
}
