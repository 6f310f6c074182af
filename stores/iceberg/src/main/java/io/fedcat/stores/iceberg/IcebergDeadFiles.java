package io.fedcat.stores.iceberg;

import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.stores.dead.DeadFiles;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.error.MissingDataException;
import io.fedcat.stores.error.StoreException;
import io.fedcat.stores.iceberg.bounded.HeapBudget;
import io.fedcat.stores.iceberg.bounded.TooLargeException;
import io.fedcat.stores.key.Graves;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Dead files lie among the metadata, as {@code tTOKEN-RANDOM.crc32c-SUM.dead}. Those of graves end in {@code .COUNT.crc32c-SUM.graves}. The catalog holds only their names. */
record IcebergDeadFiles(SupportsPrefixOperations io, Layout layout, LongConsumer admit) implements DeadFiles {
    private static final String ENDING = ".dead";
    private static final String GRAVES = ".graves";
    private static final Pattern COUNT_OF_GRAVES = Pattern.compile("\\.(\\d{1,9})\\.crc32c-");

    private interface Decoder<T> {
        T decode(byte[] bytes) throws IOException;
    }

    @Override
    public DeadFile write(long token, DeadSet origins) {
        return write(token, origins, "");
    }

    @Override
    public DeadFile writeScreened(long token, DeadSet origins) {
        return write(token, origins, DeadFile.SCREENED);
    }

    private DeadFile write(long token, DeadSet origins, String kind) {
        DeadFile file = new DeadFile(write(token, kind, origins.encode(), ENDING), origins.size());
        read(file);
        return file;
    }

    @Override
    public String writeGraves(long token, Graves graves) {
        String name = write(token, "." + graves.size(), graves.encode(), GRAVES);
        readGraves(new DeadFile(name, 0));
        return name;
    }

    @Override
    public Graves readGraves(DeadFile file) {
        return read(pathOf(file), GRAVES, Graves::decode);
    }

    @Override
    public long countGraves(DeadFile file) {
        Matcher count = COUNT_OF_GRAVES.matcher(file.path());
        return count.find() ? Long.parseLong(count.group(1)) : 0;
    }

    private String write(long token, String infix, byte[] bytes, String ending) {
        admit.accept(token);
        String path = layout.newMetadataFile(token, infix + suffixOf(MetadataChecksum.of(bytes), ending));
        try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
            out.write(bytes);
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not write " + path, e);
        }
        return Layout.nameOf(path);
    }

    @Override
    public DeadSet read(DeadFile file) {
        if (file.holdsGraves()) {
            readGraves(file);
            return DeadSet.NONE;
        }
        DeadSet origins = read(pathOf(file));
        if (origins.size() != file.origins()) {
            throw new MissingDataException(
                    "expected %s origins in %s; found %s".formatted(file.origins(), pathOf(file), origins.size()));
        }
        return origins;
    }

    DeadSet read(String path) {
        return read(path, ENDING, DeadSet::decode);
    }

    private <T> T read(String path, String ending, Decoder<T> decoder) {
        try (InputStream in = io.newInputFile(path).newStream()) {
            byte[] bytes = new HeapBudget(path).readAll(in);
            if (!path.endsWith(suffixOf(MetadataChecksum.of(bytes), ending))) {
                throw new IOException("it does not match its checksum");
            }
            return decoder.decode(bytes);
        } catch (TooLargeException e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw MissingDataException.unlessDenied(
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

    static boolean holdsOrigins(String name) {
        return name.endsWith(ENDING);
    }

    String pathOf(DeadFile file) {
        return layout.metadataDirectory() + Layout.nameOf(file.path());
    }

    private static String suffixOf(int checksum, String ending) {
        return ".crc32c-" + HexFormat.of().toHexDigits(checksum) + ending;
    }
}
