package io.fedcat.stores.iceberg;

import io.fedcat.model.claim.FileToken;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.stores.dead.DeadFiles;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.iceberg.bounded.HeapBudget;
import io.fedcat.stores.iceberg.bounded.TooLargeException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Dead files lie among the metadata, as {@code tTOKEN-RANDOM.crc32c-SUM.dead}. The catalog holds only their names. */
record IcebergDeadFiles(SupportsPrefixOperations io, Layout layout, LongConsumer admit, LongSupplier keptBelow)
        implements DeadFiles {
    private static final String ENDING = ".dead";

    @Override
    public DeadFile write(long token, DeadSet origins) {
        return write(token, origins, "");
    }

    @Override
    public DeadFile writeScreened(long token, DeadSet origins) {
        return write(token, origins, DeadFile.SCREENED);
    }

    private DeadFile write(long token, DeadSet origins, String kind) {
        admit.accept(token);
        byte[] bytes = origins.encode();
        String path = layout.newMetadataFile(token, kind + suffixOf(bytes));
        try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
            out.write(bytes);
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not write " + path, e);
        }
        DeadFile file = new DeadFile(Layout.nameOf(path), origins.size());
        read(file);
        return file;
    }

    @Override
    public DeadSet read(DeadFile file) {
        DeadSet origins = read(pathOf(file));
        if (origins.size() != file.origins()) {
            throw new MissingDataException(
                    "expected %s origins in %s; found %s".formatted(file.origins(), pathOf(file), origins.size()));
        }
        return origins;
    }

    private DeadSet read(String path) {
        try (InputStream in = io.newInputFile(path).newStream()) {
            byte[] bytes = new HeapBudget(path).readAll(in);
            if (!path.endsWith(suffixOf(bytes))) {
                throw new IOException("it does not match its checksum");
            }
            return DeadSet.decode(bytes);
        } catch (TooLargeException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw new MissingDataException(
                    "could not read %s, which says which rows were deleted. Restore it from a copy. If there is none: fedcat backup export TABLE DIR"
                            .formatted(path),
                    e);
        }
    }

    @Override
    public List<DeadFile> lost(Edits edits) {
        return lost(edits, new DataFileCensus(io, layout));
    }

    List<DeadFile> lost(Edits edits, DataFileCensus census) {
        return edits.dead().stream().filter(file -> !census.has(pathOf(file))).toList();
    }

    @Override
    public DeadSet kept() {
        long below = keptBelow.getAsLong();
        return below == 0
                ? DeadSet.NONE
                : new DataFileCensus(io, layout)
                        .namesIn(layout.metadataDirectory()).stream()
                                .filter(name -> name.endsWith(ENDING)
                                        && FileToken.of(name).orElse(below) < below)
                                .map(name -> readIfWhole(layout.metadataDirectory() + name))
                                .reduce(DeadSet.NONE, DeadSet::plus);
    }

    /** A writer that was killed may have left a part of a file. No commit can have named that. */
    private DeadSet readIfWhole(String path) {
        return path.endsWith(suffixOf(MetadataChecksum.ofFile(io, path))) ? read(path) : DeadSet.NONE;
    }

    String pathOf(DeadFile file) {
        return layout.metadataDirectory() + Layout.nameOf(file.path());
    }

    private static String suffixOf(byte[] bytes) {
        return suffixOf(MetadataChecksum.of(bytes));
    }

    private static String suffixOf(int checksum) {
        return ".crc32c-" + HexFormat.of().toHexDigits(checksum) + ENDING;
    }
}
