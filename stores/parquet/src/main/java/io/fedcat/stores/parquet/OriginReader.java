package io.fedcat.stores.parquet;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.file.DataFile;
import io.fedcat.data.util.Slices;
import io.fedcat.stores.dead.OriginRuns;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.io.FileIO;
import org.apache.parquet.format.RowGroup;

/** Reads the origins of one of fedcat's files, and nothing else. They are a few of each thousand bytes, and a query may be waiting for them. */
public final class OriginReader {
    private static final List<FileField> FIELDS = FileField.withOrigin(List.of());
    private static final List<Leaf> LEAVES = Leaf.of(FIELDS);

    /** Decoding one takes 6 MiB. */
    private static final long GROUPS_AT_ONCE =
            Math.max(1, Math.min(8, Runtime.getRuntime().maxMemory() >> 28));

    private static final int ROWS_PER_LOOK = 128;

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
                    : MissingDataException.unlessOutOfReach("could not read the origins of " + file.path(), e);
        }
    }

    private static OriginRuns decode(FileIO io, DataFile file) {
        Optional<OwnFile> opened = OwnFile.open(io, file, FIELDS);
        try (OwnFile own = opened.orElse(null)) {
            if (own == null || !own.hasFirstLeaves(LEAVES.size())) {
                return OriginRuns.of(ParquetReader.open(io, file, FIELDS));
            }
            OriginRuns.Builder runs = new OriginRuns.Builder();
            for (List<RowGroup> some : Slices.of(own.groups(), group -> 1, GROUPS_AT_ONCE)) {
                some.stream().map(group -> Group.read(own, group, file.path())).toList().parallelStream()
                        .map(Group::decode)
                        .forEachOrdered(runs::addAll);
            }
            return runs.build();
        }
    }

    /** @param soleSource that of all its rows, if its statistics show one */
    private record Group(
            long rows, Optional<String> soleSource, ChunkDecoder sources, ChunkDecoder lanes, ChunkDecoder positions) {
        static Group read(OwnFile own, RowGroup group, String path) {
            EncodedChunk sources = own.chunkOf(group, 0);
            return new Group(
                    group.getNum_rows(),
                    Optional.ofNullable(sources.description().getStatistics())
                            .filter(bounds -> bounds.isSetMin_value()
                                    && Arrays.equals(bounds.getMin_value(), bounds.getMax_value()))
                            .map(bounds -> new String(bounds.getMin_value(), StandardCharsets.UTF_8)),
                    ChunkDecoder.ofOwn(LEAVES.get(0), sources, path),
                    ChunkDecoder.ofOwn(LEAVES.get(1), own.chunkOf(group, 1), path),
                    ChunkDecoder.ofOwn(LEAVES.get(2), own.chunkOf(group, 2), path));
        }

        private int restOfRun(long rowsLeft) {
            // Without this, lanes that take turns would have the same positions looked at again and again.
            return lanes.rowsInSteps(0, 1) == 0
                    ? 0
                    : lanes.rowsInSteps(0, positions.rowsInSteps(1, (int) Math.min(rowsLeft, ROWS_PER_LOOK)));
        }

        OriginRuns.Builder decode() {
            OriginRuns.Builder runs = new OriginRuns.Builder();
            String source = soleSource.orElse("");
            boolean isMixed = soleSource.isEmpty();
            try {
                for (long row = 0; row < rows; row++) {
                    if ((isMixed && !sources.advance()) || !lanes.advance() || !positions.advance()) {
                        throw new IOException("a row has no origin");
                    }
                    source = isMixed ? sources.text(source) : source;
                    int more = isMixed ? 0 : restOfRun(rows - row - 1);
                    runs.add(source, (int) lanes.number(), positions.number());
                    runs.continueBy(more);
                    lanes.skip(more);
                    positions.skip(more);
                    row += more;
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return runs;
        }
    }
}
