package io.fedcat.stores.iceberg.upkeep;

import io.fedcat.data.error.MissingDataException;
import io.fedcat.data.error.NoPermissionException;
import io.fedcat.data.error.OutOfReachException;
import io.fedcat.data.error.StoreException;
import io.fedcat.data.row.Key;
import io.fedcat.model.FormatLevel;
import io.fedcat.model.table.DeadFile;
import io.fedcat.model.table.Edits;
import io.fedcat.stores.Early;
import io.fedcat.stores.dead.DeadFiles;
import io.fedcat.stores.dead.DeadSet;
import io.fedcat.stores.iceberg.io.Layout;
import io.fedcat.stores.key.Grave;
import io.fedcat.stores.key.Graves;
import io.fedcat.stores.key.KeyMemory;
import io.fedcat.stores.location.Location;
import io.fedcat.stores.parquet.bounded.HeapBudget;
import io.fedcat.stores.parquet.bounded.TooLargeException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** Dead files lie among the metadata, as {@code tTOKEN-RANDOM.crc32c-SUM.dead}. Those of graves end in {@code .oID-ID.COUNT.crc32c-SUM.graves}, with the ids of their order's columns unless an earlier release wrote them at format level 13. The catalog holds only their names. No row is known to be alive without them, so each has a twin, {@code twins/NAME.twin}, unless an earlier release wrote it. */
public record IcebergDeadFiles(SupportsPrefixOperations io, Layout layout, LongConsumer admit) implements DeadFiles {
    private static final String ENDING = ".dead";
    static final String TWIN = ".twin";
    private static final String GRAVES = DeadFile.GRAVES;
    private static final Pattern COUNT_OF_GRAVES = Pattern.compile("\\.(\\d{1,9})\\.crc32c-");

    private static final Pattern ORDER_OF_GRAVES =
            Pattern.compile("\\.o((?:\\d{1,9}-){0,3}\\d{1,9})?\\.\\d+\\.crc32c-");

    /** Two threads may use it at once. */
    private interface Contents {
        void writeTo(OutputStream out) throws IOException;
    }

    private interface Decoder<T> {
        /** It reads to the end. */
        T decode(CheckedInputStream in) throws IOException;
    }

    @Override
    public DeadFile write(long token, DeadSet origins) {
        return write(token, origins, "");
    }

    @Override
    public DeadFile writeScreened(long token, DeadSet origins) {
        return write(token, origins, DeadFile.SCREENED);
    }

    @Override
    public DeadFile writePlaced(long token, DeadSet origins) {
        return write(token, origins, DeadFile.PLACED);
    }

    private DeadFile write(long token, DeadSet origins, String kind) {
        byte[] bytes = origins.encode();
        DeadFile file = new DeadFile(write(token, kind, out -> out.write(bytes), ENDING), origins.size());
        read(file);
        return file;
    }

    @Override
    public String writeGraves(long token, Graves graves, List<Integer> orderBy, FormatLevel level) {
        boolean inFirstFormat = !level.has(FormatLevel.LEVEL_14);
        String order = orderBy.stream().map(String::valueOf).collect(Collectors.joining("-", ".o", ""));
        String name = write(token, order + "." + graves.size(), out -> graves.write(out, inFirstFormat), GRAVES);
        read(new DeadFile(name, 0));
        return name;
    }

    @Override
    public void readGraves(DeadFile file, int orderColumns, BiConsumer<Key, Grave> action) {
        // The graves are passed on before their checksum is seen, so a sound copy is chosen first.
        String sound = readEither(pathOf(file), copy -> checking(pathOf(file), GRAVES, copy));
        read(sound, in -> {
            Graves.read(in, orderColumns, action);
            requireChecksum(pathOf(file), GRAVES, in);
            return file;
        });
    }

    @Override
    public Optional<List<Integer>> orderOfGraves(DeadFile file) {
        return ORDER_OF_GRAVES
                .matcher(file.path())
                .results()
                .findAny()
                .map(order -> Stream.ofNullable(order.group(1))
                        .flatMap(ids -> Stream.of(ids.split("-", -1)))
                        .map(Integer::valueOf)
                        .toList());
    }

    @Override
    public long countGraves(DeadFile file) {
        Matcher count = COUNT_OF_GRAVES.matcher(file.path());
        return count.find() ? Long.parseLong(count.group(1)) : 0;
    }

    private String write(long token, String infix, Contents contents, String ending) {
        admit.accept(token);
        String path = layout.newMetadataFile(token, infix + suffixOf(checksumOf(contents), ending));
        String twin = layout.newTwin(Layout.nameOf(path) + TWIN);
        new Early(!new Location(path).isLocal()).both(() -> write(path, contents), () -> write(twin, contents));
        return Layout.nameOf(path);
    }

    private void write(String path, Contents contents) {
        try (OutputStream out = io.newOutputFile(path).createOrOverwrite()) {
            contents.writeTo(out);
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not write " + path, e);
        }
    }

    @Override
    public DeadSet read(DeadFile file) {
        if (file.holdsGraves()) {
            readGraves(file, -1, (key, grave) -> {});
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
        return readEither(path, copy -> in -> {
            byte[] bytes = new HeapBudget(path).readAll(in);
            requireChecksum(path, ENDING, in);
            return DeadSet.decode(bytes);
        });
    }

    private static void requireChecksum(String path, String ending, CheckedInputStream read) throws IOException {
        if (!path.endsWith(suffixOf((int) read.getChecksum().getValue(), ending))) {
            throw new IOException("it does not match its checksum");
        }
    }

    private static int checksumOf(Contents contents) {
        try (CheckedOutputStream out = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C())) {
            contents.writeTo(out);
            return (int) out.getChecksum().getValue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private <T> T readEither(String path, Function<String, Decoder<T>> decoderOfCopy) {
        try {
            return read(path, decoderOfCopy.apply(path));
        } catch (NoPermissionException ofBothCopies) {
            throw ofBothCopies;
        } catch (MissingDataException | OutOfReachException first) {

            try {
                return read(twinOf(path), decoderOfCopy.apply(twinOf(path)));
            } catch (MissingDataException second) {
                // It is lost only if both copies are.
                first.addSuppressed(second);
                throw first;
            }
        }
    }

    public String twinOf(String path) {
        return layout.twins() + Layout.nameOf(path) + TWIN;
    }

    private <T> T read(String path, Decoder<T> decoder) {
        try (CheckedInputStream in =
                new CheckedInputStream(io.newInputFile(path).newStream(), new CRC32C())) {
            return decoder.decode(in);
        } catch (TooLargeException | KeyMemory.NoRoomForKeys e) {
            throw e;
        } catch (IOException | RuntimeException e) {
            // Each FileIO has exceptions of its own.
            throw MissingDataException.unlessOutOfReach(
                    "could not read %s, which says which rows were deleted. Restore it from a copy. If there is none: fedcat backup export TABLE DIR"
                            .formatted(path),
                    e);
        }
    }

    @Override
    public List<DeadFile> lost(Edits edits) {
        return lost(edits, new DataFileCensus(io, layout));
    }

    public List<DeadFile> lost(Edits edits, DataFileCensus census) {
        return edits.dead().stream()
                .filter(file -> !census.has(pathOf(file)) && !census.has(twinOf(file.path())))
                .toList();
    }

    @Override
    public void mend(long asOf, Edits edits, Predicate<DeadFile> isDue) {
        DataFileCensus census = new DataFileCensus(io, layout);
        for (DeadFile file : edits.dead()) {
            String first = pathOf(file);
            String twin = twinOf(first);
            long ofFirst = census.lengthsIn(layout.metadataDirectory()).getOrDefault(Layout.nameOf(first), -1L);
            long ofTwin = census.lengthsIn(layout.twins()).getOrDefault(Layout.nameOf(twin), -1L);
            if (ofFirst == ofTwin && (ofFirst < 0 || !isDue.test(file))) {
                continue;
            }
            // A copy that matches its checksum is never replaced, so two collectors cannot delete both.
            if (!isSound(file, first)) {
                read(twin, checking(first, endingOf(file), twin));
                admit.accept(asOf);
                copy(twin, first, ofFirst >= 0);
            } else if (!isSound(file, twin)) {
                admit.accept(asOf);
                copy(first, layout.newTwin(Layout.nameOf(twin)), ofTwin >= 0);
            }
        }
    }

    @Override
    public List<String> damagedCopies(Edits edits) {
        return edits.dead().stream()
                .flatMap(file -> Stream.of(pathOf(file), twinOf(file.path())).filter(copy -> !isSound(file, copy)))
                .filter(copy -> io.newInputFile(copy).exists())
                .toList();
    }

    private boolean isSound(DeadFile file, String copy) {
        try {
            read(copy, checking(pathOf(file), endingOf(file), copy));
            return true;
        } catch (MissingDataException goneOrDamaged) {
            return false;
        }
    }

    private static String endingOf(DeadFile file) {
        return file.holdsGraves() ? GRAVES : ENDING;
    }

    private void copy(String from, String to, boolean replaces) {
        try (InputStream in = io.newInputFile(from).newStream()) {
            if (replaces) {
                io.deleteFile(to);
            }
            try (OutputStream out = io.newOutputFile(to).create()) {
                in.transferTo(out);
            }
        } catch (IOException | RuntimeException e) {
            throw new StoreException("could not write %s again, of which only one copy is left".formatted(to), e);
        }
    }

    /** It gives the path of the copy that it has checked. */
    private static Decoder<String> checking(String path, String ending, String copy) {
        return in -> {
            in.transferTo(OutputStream.nullOutputStream());
            requireChecksum(path, ending, in);
            return copy;
        };
    }

    static boolean holdsOrigins(String name) {
        return name.endsWith(ENDING);
    }

    public String pathOf(DeadFile file) {
        return layout.metadataDirectory() + Layout.nameOf(file.path());
    }

    private static String suffixOf(int checksum, String ending) {
        return ".crc32c-" + HexFormat.of().toHexDigits(checksum) + ending;
    }
}
